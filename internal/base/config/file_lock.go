package config

import (
	"errors"
	"os"

	"github.com/gofrs/flock"
)

// lockReplaceableFile waits for an exclusive lock on the file at path, which the holder of that lock may replace.
func lockReplaceableFile(path string) (*flock.Flock, error) {
	for {
		lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
		if err := lock.Lock(); err != nil {
			return nil, err
		}
		locked, lockedErr := lock.Stat()
		current, currentErr := os.Stat(path)
		err := errors.Join(lockedErr, currentErr)
		if err == nil && os.SameFile(locked, current) {
			return lock, nil
		}
		if err := errors.Join(err, lock.Close()); err != nil {
			return nil, err
		}
	}
}
