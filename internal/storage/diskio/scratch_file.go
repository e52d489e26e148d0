package diskio

import (
	"errors"
	"math/rand/v2"
	"os"
)

// ScratchFile is a file without a name, whose writes measure a disk.
type ScratchFile struct {
	scheduler *Scheduler
	file      *os.File
	// data is random, because a file system may compress zeros.
	data []byte
}

// OpenScratchFile creates a ScratchFile on the disk of directory.
func (s *Scheduler) OpenScratchFile(directory string) (*ScratchFile, error) {
	file, err := os.CreateTemp(directory, ".scratch")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &ScratchFile{scheduler: s, file: file}, nil
}

// WriteDurably writes byteCount bytes, and at least one block. Like a log sync it waits
// for no turn, so its duration is that of the device. Calls must not overlap.
func (f *ScratchFile) WriteDurably(byteCount int) error {
	if byteCount = max(byteCount, BlockBytes); len(f.data) < byteCount {
		f.data = make([]byte, byteCount)
		_, _ = rand.NewChaCha8([32]byte{}).Read(f.data) // It never fails.
	}
	f.scheduler.chargeOther(byteCount, flushOperations)
	_, err := f.file.WriteAt(f.data[:byteCount], 0)
	return errors.Join(err, f.file.Sync())
}

// Close frees the file's space.
func (f *ScratchFile) Close() error { return f.file.Close() }
