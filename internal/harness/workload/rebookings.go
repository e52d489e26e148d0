package workload

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// voyageRate is the number of rebookings per second that an open voyage gets.
	voyageRate = 25
	// voyageOpenTime bounds the backlog that a voyage can collect while its shard is unavailable.
	voyageOpenTime = time.Second
	// voyageReuseDelay is how long after a voyage its rows are used again, so that the store stops growing.
	voyageReuseDelay = time.Minute
	// rebookingThinkTime separates the reads from the write. It makes the share
	// of rebookings that overlap nearly independent of the store's latency.
	rebookingThinkTime = 10 * time.Millisecond
)

// rebookingAccess selects among the legs of one voyage.
var rebookingAccess = accessPattern{rows: zipf{count: 8}, readCount: 3, writeCount: 1, upgradeShare: 0.25}

// addRebookings adds independent transactions that read legs of an open voyage and then write
// one. Those that overlap deadlock by accident. Every second voyage has its legs on different shards.
func addRebookings(g *Generator, share float64) {
	openCount := int(math.Ceil(g.rate * share / voyageRate))
	g.addStream(stream{name: "rebooking", share: share, isPoisson: true, build: func(s *scenario) {
		firstOpen := int(float64(openCount) * s.start.Seconds() / voyageOpenTime.Seconds())
		voyage := (firstOpen + s.random.IntN(openCount)) % (openCount * int(voyageReuseDelay/voyageOpenTime))
		s.slot = s.findPartRow(voyage) // The rebookings of a voyage share its private rows.
		isCrossShard := voyage%2 == 0
		readRows, writtenRows := rebookingAccess.drawRows(s.random)
		for _, row := range readRows {
			s.addLock(s.makePrivateKey(row, isCrossShard), model.Shared)
		}
		s.addSleep(rebookingThinkTime)
		s.addLock(s.makePrivateKey(writtenRows[0], isCrossShard), model.Exclusive)
		s.member.RetryExclusive = true
		s.emitUpdate(0)
	}})
}
