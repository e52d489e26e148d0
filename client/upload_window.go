package client

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minPacedBytes of keys and values make a snapshot read larger than the messages that refuse it.
	minPacedBytes = 256
	// A window has minUploadBytes, plus the bytes of the calls that were served in the last uploadHorizon.
	// All clients may upload that minimum at once, in front of the nodes' probes.
	minUploadBytes = 1 << 20
	uploadHorizon  = 500 * time.Millisecond
	// minReservedBytes ends the reservations of a class about 50 small commits after one of 1 MiB.
	minReservedBytes = 1 << 10
	// minDeadlineBytes is the least that may be unanswered before a call with a near deadline.
	minDeadlineBytes = minUploadBytes / 4
	// After uploadTimeout a call stops counting, because it may wait for a row whose holder waits for a later call.
	uploadTimeout = 2 * time.Second
	// A commit waits for no lock, but may wait for a shard that has failed.
	commitUploadTimeout = 10 * time.Second
)

// uploadWindows bounds, by class, the keys and values of first calls that have no answer. They cross the link before a node
// can delay or refuse them, so the excess of an overload would take the bandwidth from the admitted calls. The zero value is ready.
type uploadWindows struct {
	mutex   sync.Mutex
	byClass map[string]*uploadWindow
	// commitWindowCount counts the windows whose commitBytes is not 0.
	commitWindowCount atomic.Int32
	// replyWindowCount counts those with hasReplySample.
	replyWindowCount atomic.Int32
}

type uploadWindow struct {
	// freeBytes is minUploadBytes plus servedBytes, less the bytes in use.
	freeBytes int
	// servedBytes counts the calls that were served in the last uploadHorizon.
	servedBytes int
	waiters     list.List // of *upload, oldest first
	// uploadCount counts the uploads that will still change freeBytes.
	uploadCount int
	// commitBytes is the size of the class's last large commit, less a share for each small one since.
	commitBytes int
	// replySize predicts the values in the reply to a first call with a deadline.
	replySize      sizeEstimate
	hasReplySample bool
}

// upload is one call's use of a window.
type upload struct {
	windows   *uploadWindows
	class     string
	byteCount int
	deadline  time.Time // may be zero
	// isReservation makes byteCount the window's commitBytes at the time of the admission.
	isReservation bool
	// waiter is in the window's list until admitted is closed.
	waiter   *list.Element
	admitted chan struct{}
	// expiry fires timeout after the admission.
	timeout time.Duration
	expiry  *time.Timer
}

func (u *upload) returnBytes() { u.adjustWindow(u.byteCount, 0, true) }

func (u *upload) adjustWindow(freeBytes, servedBytes int, isLast bool) {
	u.windows.mutex.Lock()
	defer u.windows.mutex.Unlock()
	window := u.windows.byClass[u.class]
	window.freeBytes, window.servedBytes = window.freeBytes+freeBytes, window.servedBytes+servedBytes
	window.admitWaiters()
	if isLast {
		u.leaveWindow(window)
	}
}

// hasRoom reports whether any byte is free for a call with deadline. A full window takes over uploadHorizon to drain, so
// a call with less than uploadTimeout left gets a proportional share. Otherwise it would use the link and then time out.
func (w *uploadWindow) hasRoom(deadline time.Time) bool {
	if deadline.IsZero() {
		return w.freeBytes > 0
	}
	size := minUploadBytes + w.servedBytes
	share := min(time.Until(deadline).Seconds()/uploadTimeout.Seconds(), 1)
	return size-w.freeBytes < max(int(share*float64(size)), minDeadlineBytes)
}

func (w *uploadWindow) admitWaiters() {
	for w.waiters.Len() > 0 {
		oldest, _ := w.waiters.Front().Value.(*upload)
		if !w.hasRoom(oldest.deadline) {
			return
		}
		w.waiters.Remove(oldest.waiter)
		w.takeBytes(oldest)
		oldest.waiter = nil
		close(oldest.admitted)
	}
}

func (w *uploadWindow) takeBytes(u *upload) {
	if u.isReservation {
		u.byteCount = w.commitBytes
	}
	w.freeBytes -= u.byteCount
}

func (u *upload) leaveWindow(window *uploadWindow) {
	if window.uploadCount--; window.uploadCount == 0 {
		delete(u.windows.byClass, u.class)
		if window.commitBytes > 0 {
			u.windows.commitWindowCount.Add(-1)
		}
		if window.hasReplySample {
			u.windows.replyWindowCount.Add(-1)
		}
	}
}

// joinWindow needs s.mutex.
func (s *uploadWindows) joinWindow(class string, byteCount int) (*upload, *uploadWindow) {
	if s.byClass == nil {
		s.byClass = map[string]*uploadWindow{}
	}
	window := s.byClass[class]
	if window == nil {
		window = &uploadWindow{freeBytes: minUploadBytes}
		s.byClass[class] = window
	}
	window.uploadCount++
	return &upload{windows: s, class: class, byteCount: byteCount, timeout: uploadTimeout}, window
}

// chargeCommit returns an admitted upload. A holder never waits, but its bytes delay the first calls of its class.
func (s *uploadWindows) chargeCommit(class string, byteCount int) *upload {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u, window := s.joinWindow(class, byteCount)
	if window.commitBytes == 0 {
		s.commitWindowCount.Add(1)
	}
	window.freeBytes, window.commitBytes, u.timeout = window.freeBytes-byteCount, byteCount, commitUploadTimeout
	u.startTimeout()
	return u
}

// recordSmallCommit reduces the reservations of class. They keep its window from becoming idle, so one large commit would otherwise limit it for good.
func (s *uploadWindows) recordSmallCommit(class string) {
	if s.commitWindowCount.Load() == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if window := s.byClass[class]; window != nil && window.commitBytes > 0 {
		if window.commitBytes -= window.commitBytes / sizeDecayDivisor; window.commitBytes < minReservedBytes {
			window.commitBytes = 0
			s.commitWindowCount.Add(-1)
		}
	}
}

// requestReservation is requestUpload for a commit like the recent ones of class. It returns nil unless one of those was large.
func (s *uploadWindows) requestReservation(class string, deadline time.Time) *upload {
	if s.commitWindowCount.Load() == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if window := s.byClass[class]; window == nil || window.commitBytes == 0 {
		return nil
	}
	u, window := s.joinWindow(class, 0)
	u.isReservation, u.timeout = true, reservationTimeout
	window.admitOrQueue(u, deadline)
	return u
}

// requestUpload returns an upload whose admitted is nil if it need not wait.
func (s *uploadWindows) requestUpload(class string, byteCount int, deadline time.Time) *upload {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u, window := s.joinWindow(class, byteCount)
	window.admitOrQueue(u, deadline)
	return u
}

func (w *uploadWindow) admitOrQueue(u *upload, deadline time.Time) {
	if u.deadline = deadline; w.waiters.Len() == 0 && w.hasRoom(deadline) {
		w.takeBytes(u)
	} else {
		u.admitted, u.waiter = make(chan struct{}), w.waiters.PushBack(u)
	}
}

// abandonWait returns false if the upload has been admitted meanwhile.
func (u *upload) abandonWait() bool {
	u.windows.mutex.Lock()
	defer u.windows.mutex.Unlock()
	if u.waiter == nil {
		return false
	}
	window := u.windows.byClass[u.class]
	window.waiters.Remove(u.waiter)
	window.admitWaiters()
	u.leaveWindow(window)
	return true
}

// waitForAdmission returns false if ctx ends first, or if too little time is left until u.deadline.
func (u *upload) waitForAdmission(ctx context.Context) bool {
	if u.admitted != nil {
		var refusal <-chan time.Time
		if remaining := time.Until(u.deadline); !u.deadline.IsZero() {
			refusal = time.After(remaining - min(remaining/2, uploadTimeout))
		}
		select {
		case <-u.admitted:
		case <-ctx.Done():
		case <-refusal:
		}
		if u.abandonWait() {
			return false
		}
	}
	u.startTimeout()
	return true
}

// startTimeout does nothing after its first call.
func (u *upload) startTimeout() {
	if u.expiry == nil {
		u.expiry = time.AfterFunc(u.timeout, u.returnBytes)
	}
}

// release returns the bytes of an admitted upload, unless it has timed out.
func (u *upload) release() {
	if u.expiry.Stop() {
		u.returnBytes()
	}
}

// finishCall takes the result of an admitted call. Only a success or a failed condition shows that the cluster can serve more.
func (u *upload) finishCall(err error) {
	switch {
	case u == nil || !u.expiry.Stop():
	case err == nil || errors.Is(err, ErrConditionFailed):
		u.adjustWindow(2*u.byteCount, u.byteCount, false)
		time.AfterFunc(uploadHorizon, func() { u.adjustWindow(-u.byteCount, -u.byteCount, true) })
	case errors.Is(err, ErrOverloaded): // Its successor would be uploaded at once, and refused too.
		time.AfterFunc(uploadHorizon, u.returnBytes)
	default:
		u.returnBytes()
	}
}
