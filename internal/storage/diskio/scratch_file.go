package diskio

import (
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

// ScratchFile is a file without a name, whose writes measure a disk.
type ScratchFile struct {
	scheduler *Scheduler
	file      *os.File
	getData   func() []byte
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
	return &ScratchFile{scheduler: s, file: file, getData: sync.OnceValue(generateScratchData)}, nil
}

// WriteDurably writes byteCount bytes, from one block to diskshare.MaxProbeStepBytes.
// Like a log sync it waits for no turn, so its duration is that of the device and its queue.
func (f *ScratchFile) WriteDurably(byteCount int) error {
	byteCount = max(byteCount, BlockBytes)
	f.scheduler.chargeOther(byteCount, flushOperations)
	_, err := f.file.WriteAt(f.getData()[:byteCount], 0)
	return errors.Join(err, f.file.Sync())
}

// ProbeDisk returns the result of a diskshare.Probe for byteCount.
func (f *ScratchFile) ProbeDisk(byteCount int) (time.Duration, error) {
	data := f.getData()
	return f.scheduler.runProbe(byteCount, func(stepBytes int) error {
		_, err := f.file.WriteAt(data[:stepBytes], 0)
		return errors.Join(err, syncData(f.file))
	})
}

// generateScratchData returns random bytes, because a file system may compress zeros.
func generateScratchData() []byte {
	data := make([]byte, diskshare.MaxProbeStepBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

// Close frees the file's space.
func (f *ScratchFile) Close() error { return f.file.Close() }
