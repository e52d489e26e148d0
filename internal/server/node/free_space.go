package node

import "github.com/shirou/gopsutil/v4/disk"

// minFreeBytes is the size of one row at its limit. File systems refuse writes slightly before they report 0 bytes.
const minFreeBytes = 1 << 20

// isVolumeFull reports whether the file system of the entry name is out of blocks or inodes. An idle node has no
// failed write that would show it. If the file system cannot be queried, only failed writes count.
func (d *dataDirectory) isVolumeFull(name string) bool {
	usage, err := disk.Usage(d.getPath(name))
	return err == nil && (usage.Total > 0 && usage.Free < minFreeBytes || usage.InodesTotal > 0 && usage.InodesFree == 0)
}
