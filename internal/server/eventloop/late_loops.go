package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// sharedRepeater shares a scheduler.HeartbeatRepeater between its loop and the goroutine of Group.watchLoops.
type sharedRepeater struct {
	iterationEnd atomic.Int64 // by readQueueClock

	mutex    sync.Mutex
	repeater *scheduler.HeartbeatRepeater
}

func (r *sharedRepeater) recordFrame(node model.NodeID, frame []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.repeater.RecordFrame(node, frame, readQueueClock())
}

func (r *sharedRepeater) repeatHeartbeats(network Network) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.repeater.RepeatHeartbeats(readQueueClock(), time.Duration(r.iterationEnd.Load()), func(node model.NodeID, frame []byte) {
		network.Send(node, wire.LaneControl, frame)
		network.FlushLink(node, wire.LaneControl)
	})
}

// IsLate is scheduler.HeartbeatRepeater.IsLate for this loop. Any goroutine may call it.
func (l *Loop) IsLate() bool {
	return l.heartbeats.repeater.IsLate(readQueueClock() - time.Duration(l.heartbeats.iterationEnd.Load()))
}

// watchLoops repeats the heartbeats of late loops, and updates the busyPacer, until the group stops.
func (g *Group) watchLoops() {
	ticker := time.NewTicker(g.Loops[0].heartbeats.repeater.GetInterval())
	defer ticker.Stop()
	for {
		select {
		case <-g.stopping:
			return
		case <-ticker.C:
		}
		g.pacer.updateInterval(readQueueClock(), len(g.Loops))
		for _, loop := range g.Loops {
			loop.heartbeats.repeatHeartbeats(g.network)
		}
	}
}
