package gateway

import (
	"context"
	"sync/atomic"
	"time"
)

// maxPingDelay is how long a ping may wait behind calls. A client takes a silent node for failed, and resumes
// its transactions elsewhere, which multiplies the load. A loop that is stalled for longer than Loop.IsLate allows stays silent.
const maxPingDelay = 100 * time.Millisecond

// postPing answers a ping in its turn, and also at maxPingDelay if that is earlier.
func (r *receiver) postPing(weight int64) {
	timer := time.AfterFunc(maxPingDelay, r.answerPingUrgently)
	r.loop.Post(func() {
		timer.Stop()
		r.answerPing()
		r.postedBytes.Release(weight)
	})
}

// answerPingUrgently may be called from any goroutine.
func (s *session) answerPingUrgently() {
	if s.loop.IsLate() {
		s.outbox.repeatPlacement()
	}
	s.loop.PostUrgent(s.answerPing)
}

// acquirePostedBytes sends a placement every maxPingDelay while it blocks, because a ping may be among the unread requests.
func (r *receiver) acquirePostedBytes(weight int64) error {
	for !r.postedBytes.TryAcquire(weight) {
		if time.Since(r.lastBacklogNoticeTime) >= maxPingDelay {
			r.lastBacklogNoticeTime = time.Now()
			r.answerPingUrgently()
		}
		ctx, cancel := context.WithTimeout(r.ctx, maxPingDelay)
		err := r.postedBytes.Acquire(ctx, weight)
		cancel()
		if err == nil || r.ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// uploadMonitor sends a placement every maxPingDelay while a connection receives large requests
// and sends nothing. On a slow link, the client's ping is behind those requests.
type uploadMonitor struct {
	// pingedSession is the last session with a ping. A client that sends none expects no answer.
	pingedSession   atomic.Pointer[session]
	unansweredBytes atomic.Int64
	// startTime is that of the first of unansweredBytes. It belongs to gRPC's reader.
	startTime time.Time
}

func (m *uploadMonitor) recordRead(byteCount int) {
	const minUploadBytes = 16 << 10
	switch unansweredBytes := m.unansweredBytes.Add(int64(byteCount)); {
	case unansweredBytes == int64(byteCount):
		m.startTime = time.Now()
	case unansweredBytes >= minUploadBytes && time.Since(m.startTime) >= maxPingDelay:
		m.unansweredBytes.Store(0)
		if pinged := m.pingedSession.Load(); pinged != nil {
			pinged.answerPingUrgently()
		}
	}
}

func (m *uploadMonitor) recordWrite() { m.unansweredBytes.Store(0) }
