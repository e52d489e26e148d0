package coordinator

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// noPrimary is the primary of a transaction without writes.
const noPrimary = model.ShardID(math.MaxUint32)

// commitProgress is the state of a commit, besides that of each participant.
type commitProgress struct {
	// deadline, unless it is 0, is the time of the limit that the commit call has set.
	deadline time.Duration
	// primary is valid while isCommitting, and during a pipelined call.
	primary model.ShardID
	order   orderPoint
	votes   reusedVotes
	// isStaged means that others may have read the writes of the pending commit. See stageCommit.
	isStaged, isStagingForbidden bool
	// stagedDigest is the wire.CommitRequest.CallDigest of that commit.
	stagedDigest uint64
}

// setTimeout sets the deadline, unless timeout is 0.
func (c *commitProgress) setTimeout(timeout, now time.Duration) {
	if timeout > 0 {
		c.deadline = now + timeout
	}
}

// convertDeadline returns wire.CommitRequest.Deadline.
func (c *commitProgress) convertDeadline(context *loop.Context) model.Timestamp {
	if c.deadline == 0 {
		return 0
	}
	return context.NextTimestamp() + model.Timestamp(max(c.deadline-context.Now(), 0))
}

func (c *commitProgress) hasPrimary() bool { return c.primary != noPrimary }

// setPrimary accepts noPrimary.
func (c *commitProgress) setPrimary(shard model.ShardID) { c.primary = shard }

func (c *commitProgress) markStaged(callDigest uint64) { c.isStaged, c.stagedDigest = true, callDigest }

// forbidStaging reports whether a call without callDigest is already staged.
func (c *commitProgress) forbidStaging(callDigest uint64) (hasOtherCall bool) {
	c.isStagingForbidden = true
	return c.isStaged && c.stagedDigest != callDigest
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

func (p *orderPoint) addHold() { p.holdCount++ }

// removeHold reports whether it has removed the last hold.
func (p *orderPoint) removeHold() (isLast bool) {
	p.holdCount--
	return p.holdCount == 0
}
