package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// commitProgress is the state of a commit, besides that of each participant.
type commitProgress struct {
	// deadline, unless it is 0, is the time of the limit that the commit call has set.
	deadline time.Duration
	// primary is valid while isCommitting, and during a pipelined call.
	primary model.ShardID
	order   orderPoint
	// isStaged means that others may have read the writes of the pending commit. See stageCommit.
	isStaged bool
}

// orderPoint is the instant at which a transaction takes its position in the serial order: it has all its locks,
// and is about to send the first request that lets a shard release one. A snapshot has the transactions that
// passed theirs before the snapshot's own instant.
type orderPoint struct {
	// holdCount is the number of holds that keep the transaction from passing. Without them, two shards of one
	// snapshot could get different answers about it.
	holdCount uint16
	isPassed  bool
}

// tryPass reports whether the transaction may send its commit requests.
func (p *orderPoint) tryPass() bool {
	p.isPassed = p.isPassed || p.holdCount == 0 || seededbug.IsActive(seededbug.NoCommitHold)
	return p.isPassed
}
