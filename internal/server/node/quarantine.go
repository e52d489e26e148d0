package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

// moveToQuarantine durably moves files of one directory, in order, to a new directory on their volume, and returns its path.
func (d *dataDirectory) moveToQuarantine(damage error, paths []string) (string, error) {
	name := filepath.Join(QuarantineDirectoryName, time.Now().UTC().Format("20060102T150405.000000Z"))
	target := d.getPath(name)
	err := d.moveFiles(damage, paths, target)
	if errors.Is(err, syscall.EXDEV) {
		// The reason stays in the data directory, where it is evidence for wasDirectoryUsed.
		target = filepath.Join(filepath.Dir(paths[0]), name)
		err = d.moveFiles(damage, paths, target)
	}
	return target, err
}

func (d *dataDirectory) moveFiles(damage error, paths []string, target string) error {
	if err := os.MkdirAll(target, 0o700); err != nil {
		return err
	}
	if err := errors.Join(
		renameio.WriteFile(filepath.Join(target, "reason.txt"), fmt.Appendln(nil, damage), 0o600, renameio.WithTempDir(target)),
		syncDirectories(target, filepath.Dir(target), filepath.Dir(filepath.Dir(target)))); err != nil {
		return err
	}
	for _, path := range paths {
		if err := d.renameFile(path, filepath.Join(target, filepath.Base(path))); err != nil {
			return err
		}
		if err := syncDirectories(target, filepath.Dir(path)); err != nil {
			return err
		}
	}
	return nil
}

// countQuarantines counts the distinct names in all quarantine directories.
func (d *dataDirectory) countQuarantines() int {
	names := map[string]bool{}
	for _, parent := range []string{"", RaftLogDirectoryName, RowsDirectoryName} {
		entries, _ := os.ReadDir(d.getPath(filepath.Join(parent, QuarantineDirectoryName)))
		for _, entry := range entries {
			names[entry.Name()] = true
		}
	}
	return len(names)
}
