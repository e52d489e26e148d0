package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/server/node"
)

// archiveDirectoryName is the subdirectory of the cluster's directory that receives the event logs of damaged disks.
const archiveDirectoryName = "archive"

// injectDiskFault restarts one node with an empty, old or corrupt data directory.
// One time in three it kills the node again while it catches up.
func (i *injector) injectDiskFault(ctx context.Context, fault plannedFault) error {
	directory := i.cluster.GetNodeDirectory(fault.nodes[0])
	immediateRestart := plannedFault{kind: Kill, nodes: fault.nodes}
	changeDisk := func() error { return os.RemoveAll(directory) }
	switch fault.kind {
	case CorruptDisk:
		random := rand.New(rand.NewPCG(fault.random.Uint64(), 0))
		changeDisk = func() error { return corruptFiles(directory, random) }
	case OldDisk:
		oldDirectory := directory + ".old"
		if err := i.saveDisk(ctx, immediateRestart, oldDirectory); err != nil {
			return err
		}
		changeDisk = func() error { return errors.Join(os.RemoveAll(directory), os.Rename(oldDirectory, directory)) }
	}
	if err := i.restartWithArchive(ctx, fault, changeDisk); err != nil || fault.random.IntN(3) != 0 {
		return err
	}
	if err := sleepFor(ctx, drawDuration(fault.random, 0, 500*time.Millisecond)); err != nil {
		return err
	}
	return i.injectFault(ctx, immediateRestart)
}

// saveDisk copies the node's data directory during restart, then lets the node run so that the copy becomes old.
func (i *injector) saveDisk(ctx context.Context, restart plannedFault, targetDirectory string) error {
	source := os.DirFS(i.cluster.GetNodeDirectory(restart.nodes[0]))
	if err := i.restartWithArchive(ctx, restart, func() error { return os.CopyFS(targetDirectory, source) }); err != nil {
		return err
	}
	if err := i.waitUntilRecovered(ctx); err != nil {
		return err
	}
	return sleepFor(ctx, i.options.FaultInterval)
}

// restartWithArchive is injectRestart, except that it archives the node's event logs before changeDisk.
func (i *injector) restartWithArchive(ctx context.Context, fault plannedFault, changeDisk func() error) error {
	return i.injectRestart(ctx, fault, func() error {
		archiveDirectory := filepath.Join(i.cluster.Directory, archiveDirectoryName)
		source := filepath.Join(i.cluster.GetNodeDirectory(fault.nodes[0]), node.EventsDirectoryName)
		target := filepath.Join(archiveDirectory, fmt.Sprintf("node%d-%d", fault.nodes[0], time.Now().UnixMicro()))
		if err := errors.Join(os.MkdirAll(archiveDirectory, 0o750), os.Rename(source, target)); err != nil {
			return err
		}
		return changeDisk()
	})
}

// corruptFiles damages random files of the Raft log and the rows.
func corruptFiles(directory string, random *rand.Rand) error {
	var paths []string
	collectPath := func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}
	for _, name := range []string{node.RaftLogDirectoryName, node.RowsDirectoryName, node.RetainedDirectoryName} {
		if err := filepath.Walk(filepath.Join(directory, name), collectPath); err != nil {
			return err
		}
	}
	return corruptRandomFiles(paths, random)
}

// corruptRandomFiles inverts one byte in each of one to three of paths. It selects no empty file, which would leave the fault without an effect.
func corruptRandomFiles(paths []string, random *rand.Rand) error {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() == 0
	})
	for _, path := range shuffleCopy(random, paths)[:min(1+random.IntN(3), len(paths))] {
		if err := corruptFile(path, random); err != nil {
			return err
		}
	}
	return nil
}

// corruptFile inverts one byte that precedes the file's preallocated zeros.
func corruptFile(path string, random *rand.Rand) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[random.IntN(max(len(bytes.TrimRight(content, "\x00")), 1))] ^= 0xff
	return os.WriteFile(path, content, 0o600)
}
