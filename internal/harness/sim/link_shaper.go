package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/timers"
)

// linkShaper is one direction of a node's network interface. The connections with data to send get equal shares of it.
type linkShaper struct {
	world          *world
	bytesPerSecond int64 // 0 is unlimited
	// sharedQueue, unless it is nil, replaces the equal shares, as in a rate limiter with a large buffer.
	sharedQueue *flow
	activeFlows []*flow
	updateTime  time.Duration
	timer       *timers.Timer
	busyTime    time.Duration // since the start
}

// flow is the queue of one connection in a linkShaper.
type flow struct {
	transmissions []transmission
}

type transmission struct {
	// remainingTime is how long the rest would take with the whole bandwidth.
	remainingTime time.Duration
	done          func()
}

// transmit calls done when byteCount bytes have passed, after all earlier ones of queue.
func (s *linkShaper) transmit(queue *flow, byteCount int, done func()) {
	if s == nil || s.bytesPerSecond == 0 {
		done()
		return
	}
	queue = cmp.Or(s.sharedQueue, queue)
	duration := computeTransferTime(int64(byteCount), s.bytesPerSecond)
	queue.transmissions = append(queue.transmissions, transmission{duration, done})
	if len(queue.transmissions) == 1 {
		s.updateProgress()
		s.activeFlows = append(s.activeFlows, queue)
		s.scheduleCompletion()
	}
}

func (s *linkShaper) updateProgress() {
	elapsed := s.world.now - s.updateTime
	s.updateTime = s.world.now
	for _, active := range s.activeFlows {
		active.transmissions[0].remainingTime -= elapsed / time.Duration(len(s.activeFlows))
	}
	if len(s.activeFlows) > 0 {
		s.busyTime += elapsed
	}
}

func (s *linkShaper) scheduleCompletion() {
	s.timer.Stop()
	if len(s.activeFlows) == 0 {
		return
	}
	first := slices.MinFunc(s.activeFlows, func(left, right *flow) int {
		return int(left.transmissions[0].remainingTime - right.transmissions[0].remainingTime)
	})
	s.timer = s.world.schedule(max(first.transmissions[0].remainingTime, 0)*time.Duration(len(s.activeFlows)), func() {
		s.updateProgress()
		done := first.transmissions[0].done
		first.transmissions[0], first.transmissions = transmission{}, first.transmissions[1:]
		if len(first.transmissions) == 0 {
			s.activeFlows = deleteElement(s.activeFlows, first)
		}
		s.scheduleCompletion()
		done()
	})
}

// passSharedQueue carries a call or reply of an attempt, which has no shapedConnection. Only a sharedQueue delays it.
func (s *linkShaper) passSharedQueue(message interface{ SizeVT() int }, done func()) {
	if s == nil || s.sharedQueue == nil {
		done()
	} else {
		s.transmit(s.sharedQueue, message.SizeVT(), done)
	}
}

// getShapers returns nil for a node without limits.
func (n *node) getShapers() (ingress, egress *linkShaper) {
	if n.resources == nil {
		return nil, nil
	}
	return &n.resources.ingress, &n.resources.egress
}

// packetOverheadBytes is the size of the TCP, IP and Ethernet headers of each write.
const packetOverheadBytes = 66

// shapedConnection is one direction of a connection. A nil shaper is a machine outside the cluster.
type shapedConnection struct {
	egress, ingress         *linkShaper
	egressFlow, ingressFlow flow
	// queuedBytes have been sent, but have not passed both shapers. They occupy the sender's memory.
	queuedBytes int
}

// send calls done, in the order of the calls, when byteCount bytes have passed both network interfaces.
func (c *shapedConnection) send(byteCount int, done func()) {
	if c.queuedBytes == 0 { // The transport joins the frames that wait in one write.
		byteCount += packetOverheadBytes
	}
	c.queuedBytes += byteCount
	c.egress.transmit(&c.egressFlow, byteCount, func() {
		c.ingress.transmit(&c.ingressFlow, byteCount, func() {
			c.queuedBytes -= byteCount
			done()
		})
	})
}
