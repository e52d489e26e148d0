package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// maxPingDelay is how long a ping may wait behind calls. A client takes a silent node for failed, and resumes
// its transactions elsewhere, which multiplies the load. A loop that is stalled for longer than Loop.IsLate allows stays silent.
const maxPingDelay = 100 * time.Millisecond

// servingShardCache lets the pings and replies of thousands of clients share one scan of a loop's replicas. That loop owns it.
type servingShardCache struct {
	// shards is replaced and never changed, because placements keep it. version counts those replacements.
	shards  []uint32
	version uint64
	expiry  time.Duration
}

func (c *servingShardCache) refresh(loop Loop) {
	const retention = 10 * time.Millisecond
	now := loop.Coordinator().Context.Now()
	if now < c.expiry {
		return
	}
	var shards []uint32
	for _, shard := range loop.GetServingShards() {
		shards = append(shards, uint32(shard))
	}
	if c.expiry = now + retention; c.version == 0 || !slices.Equal(shards, c.shards) {
		c.shards, c.version = shards, c.version+1
	}
}

// announceNewLeaders adds a placement to a reply, so that a client stops using a node as soon as its leaders have left.
// That costs no further write, and nothing for an idle stream or for one that has never had a placement.
func (s *session) announceNewLeaders() {
	if s.placementVersion == 0 {
		return
	}
	if s.loopState.servingShards.refresh(s.loop); s.placementVersion != s.loopState.servingShards.version {
		s.sendPlacement()
	}
}

// postPing answers a ping in its turn, and also at maxPingDelay if that is earlier.
func (r *receiver) postPing(weight int64) {
	timer := time.AfterFunc(maxPingDelay, r.answerPingUrgently)
	r.loop.Post(func() {
		timer.Stop()
		r.sendPlacement()
		r.postedBytes.Release(weight)
	})
}

// postBacklogs takes the encoded fields of a ping. It ignores them if they exceed the largest valid list.
func (r *receiver) postBacklogs(fields []byte) error {
	const maxFieldBytes = model.MaxBacklogClasses * 2 * model.MaxClassBytes
	if len(fields) == 0 && !r.hasClientBacklog || len(fields) > maxFieldBytes {
		return nil
	}
	ping := new(pb.SessionRequest)
	if err := ping.UnmarshalVT(fields); err != nil {
		return err
	}
	r.hasClientBacklog = len(ping.Backlogs) > 0
	weight := int64(min((len(ping.Backlogs)+1)*callOverheadBytes, maxPostedBytes))
	if err := r.acquirePostedBytes(weight); err != nil {
		return err
	}
	r.loop.Post(func() {
		if r.transactions != nil {
			r.transactions.SetClientBacklogs(ping.Backlogs)
		}
		r.postedBytes.Release(weight)
	})
	return nil
}

// answerPingUrgently may be called from any goroutine.
func (s *session) answerPingUrgently() {
	if s.loop.IsLate() {
		s.outbox.repeatPlacement()
	}
	s.loop.PostUrgent(s.answerPing)
}

func (r *receiver) acquirePostedBytes(weight int64) error {
	if r.postedBytes.TryAcquire(weight) {
		return nil
	}
	return r.waitForCredits(r.postedBytes, weight)
}

// waitForCredits sends a placement every maxPingDelay while it blocks, because a ping may be among the unread requests.
// It calls Acquire only once, which keeps its position in the queue of credits.
func (r *receiver) waitForCredits(credits *semaphore.Weighted, weight int64) error {
	result := make(chan error, 1)
	go func() { result <- credits.Acquire(r.ctx, weight) }()
	for {
		if time.Since(r.lastBacklogNoticeTime) >= maxPingDelay {
			r.lastBacklogNoticeTime = time.Now()
			r.answerPingUrgently()
		}
		select {
		case err := <-result:
			return err
		case <-time.After(maxPingDelay):
		}
	}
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
