package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// directory accesses whole files of the store by name.
type directory struct {
	fileSystem vfs.FS
	path       string
}

func formatTableName(fileNumber uint64) string { return fmt.Sprintf("%06d.sst", fileNumber) }

func (d directory) getPath(name string) string { return d.fileSystem.PathJoin(d.path, name) }

func (d directory) hasFile(name string) bool {
	_, err := d.fileSystem.Stat(d.getPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// readFile returns the content up to the first error.
func (d directory) readFile(name string) ([]byte, error) {
	file, err := d.fileSystem.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// replaceFile is atomic and durable.
func (d directory) replaceFile(name string, content []byte) error {
	temporaryPath := d.getPath("replacement.tmp")
	file, err := d.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(content)) // Write may modify its argument.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fileSystem.Rename(temporaryPath, d.getPath(name)); err != nil {
		return err
	}
	return d.syncEntries()
}

func (d directory) syncEntries() error {
	file, err := d.fileSystem.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d directory) syncParent() error {
	return directory{fileSystem: d.fileSystem, path: d.fileSystem.PathDir(d.path)}.syncEntries()
}
