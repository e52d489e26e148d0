package diskio

import (
	"context"
	"errors"
	"io"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	// BlockBytes is the alignment that direct I/O requires.
	BlockBytes = 4096
	// ScrubBytesPerSecond is the read rate of one Scrubber while the disk has capacity left.
	ScrubBytesPerSecond = 4 << 20

	// The values are discussed in journal/storage-damage.md.
	scrubWindowBytes = 128 << 10
	// scrubBurstBytes lets a scrub make up for the stall of a disk that is throttled in time slices.
	scrubBurstBytes = ScrubBytesPerSecond / 8
	minScrubPause   = 10 * time.Second
	// scrubPauseRatio is the pause after a pass, relative to the pass's duration.
	scrubPauseRatio = 9
	// maxScrubPeriod shortens the pause of a large store. 1 TB takes 2.8 days at ScrubBytesPerSecond.
	maxScrubPeriod = 6 * 24 * time.Hour
)

// RoundUpToBlock returns the least multiple of BlockBytes that is not below size.
func RoundUpToBlock(size int) int { return (size + BlockBytes - 1) &^ (BlockBytes - 1) }

// AllocateBlocks returns at least size zero bytes, aligned in address and length.
func AllocateBlocks(size int) []byte {
	size = RoundUpToBlock(size)
	buffer := make([]byte, size+BlockBytes)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockBytes) //nolint:gosec // Only reads the address.
	return buffer[padding : padding+size : padding+size]
}

// IsUnreadable reports whether err, from opening or reading a file, means that the data is lost.
// Only the listed system errors do. Any other, such as a rejected argument, an exhausted limit or a denied
// permission, says nothing about the data. An error from no system call is about the file's content.
func IsUnreadable(err error) bool {
	var code syscall.Errno
	if !errors.As(err, &code) {
		return err != nil
	}
	return slices.Contains([]syscall.Errno{
		syscall.ENOENT, syscall.EISDIR, syscall.EIO, syscall.EBADMSG, syscall.EILSEQ, syscall.ENODATA, errFileSystemCorrupt,
	}, code)
}

// Scrubber paces repeated passes over the files of one component. One goroutine uses it.
type Scrubber struct {
	limiter   *rate.Limiter
	scheduler *Scheduler
	class     diskshare.Class
	buffer    []byte
	startTime time.Time
	// isLate makes the pass keep its turns on a saturated disk.
	isLate bool
}

// RunScrubs calls runPass at once and then periodically, until it fails or ctx ends.
// The first pass reads as firstClass, and later ones as diskshare.Maintenance.
func (m *Monitor) RunScrubs(
	ctx context.Context, scheduler *Scheduler, firstClass diskshare.Class, runPass func(context.Context, *Scrubber) error,
) error {
	scrubber := NewScrubber(scheduler)
	for scrubber.class = firstClass; ctx.Err() == nil; scrubber.class = diskshare.Maintenance {
		scrubber.startTime, scrubber.isLate = time.Now(), false
		if err := runPass(ctx, scrubber); err != nil && ctx.Err() == nil {
			return err
		}
		m.mutex.Lock()
		m.stats.ScrubCount++
		m.mutex.Unlock()
		duration := time.Since(scrubber.startTime)
		Sleep(ctx.Done(), max(minScrubPause, min(scrubPauseRatio*duration, maxScrubPeriod-duration)))
	}
	return nil
}

// NewScrubber returns an idle Scrubber.
func NewScrubber(scheduler *Scheduler) *Scrubber {
	return &Scrubber{
		scheduler: scheduler, class: diskshare.Maintenance, startTime: time.Now(),
		limiter: rate.NewLimiter(ScrubBytesPerSecond, scrubBurstBytes), buffer: AllocateBlocks(scrubWindowBytes),
	}
}

// SetProgress reports the verified fraction of the current pass, so that it ends within maxScrubPeriod.
func (s *Scrubber) SetProgress(fraction float64) {
	const toleratedDelay = time.Hour
	s.isLate = time.Since(s.startTime) > toleratedDelay+time.Duration(fraction*float64(maxScrubPeriod))
}

func (s *Scrubber) getClass() diskshare.Class {
	if s.isLate {
		return diskshare.FirstScrub
	}
	return s.class
}

// Sleep returns after duration, or once canceled is closed.
func Sleep(canceled <-chan struct{}, duration time.Duration) (hasElapsed bool) {
	select {
	case <-canceled:
		return false
	case <-time.After(duration):
		return true
	}
}

// ScrubFile is an open file.
type ScrubFile interface {
	io.ReaderAt
	Fd() uintptr
}

// NewReader returns a paced reader that is valid until the next call. It bypasses
// the page cache, which would hide damage on the device and lose its useful content.
func (s *Scrubber) NewReader(ctx context.Context, file ScrubFile) io.ReaderAt {
	EnableDirectIO(file.Fd())
	return &scrubReader{scrubber: s, canceled: ctx.Done(), file: file}
}

type scrubReader struct {
	scrubber *Scrubber
	canceled <-chan struct{}
	file     ScrubFile
	// window is the content at windowOffset.
	window       []byte
	windowOffset int64
}

func (r *scrubReader) ReadAt(data []byte, offset int64) (count int, _ error) {
	for count < len(data) {
		next := offset + int64(count)
		if next < r.windowOffset || next >= r.windowOffset+int64(len(r.window)) {
			if err := r.moveWindow(next); err != nil {
				return count, err
			}
		}
		count += copy(data[count:], r.window[next-r.windowOffset:])
	}
	return count, nil
}

// moveWindow makes the window include offset.
func (r *scrubReader) moveWindow(offset int64) error {
	select {
	case <-r.canceled:
		return context.Canceled
	default:
	}
	r.windowOffset = offset &^ (BlockBytes - 1)
	err := r.scrubber.scheduler.RunPiece(r.canceled, r.scrubber.getClass(), r.readWindow)
	Sleep(r.canceled, r.scrubber.limiter.ReserveN(time.Now(), RoundUpToBlock(len(r.window))).Delay())
	if offset < r.windowOffset+int64(len(r.window)) {
		return nil
	}
	return err
}

func (r *scrubReader) readWindow() (int, error) {
	buffer := r.scrubber.buffer[:min(r.scrubber.scheduler.GetPieceBytes(r.scrubber.getClass()), scrubWindowBytes)]
	count, err := r.file.ReadAt(buffer, r.windowOffset)
	if errors.Is(err, syscall.EINVAL) {
		// Direct I/O rejects an unaligned read. ReadAt issues one after the last, partial block of a file,
		// and a device's blocks may be larger than BlockBytes.
		disableDirectIO(r.file.Fd())
		count, err = r.file.ReadAt(buffer, r.windowOffset)
	}
	r.window = buffer[:count]
	return count, err
}
