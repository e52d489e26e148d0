package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

// OpenReadWrite schedules the writes as Create does.
func (f *scheduledFileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	class, isBackground := f.classes[category]
	return &scheduledFile{File: file, scheduler: f.scheduler, canceled: f.canceled, class: class, isBackground: isBackground}, nil
}
