package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

const (
	// maxLazyProposalDelay is how long a command that nobody waits for may wait for an entry to share.
	maxLazyProposalDelay = 50 * time.Millisecond
	// Deadlines are multiples of lazyProposalInterval, so that the entries of all shards share packets and syncs.
	lazyProposalInterval = 10 * time.Millisecond
	// A commit behind an unapplied entry waits for up to commitDelayFactor times the loop's typical queue delay, if that is
	// at least minBacklogDelay. Fewer and larger entries then shorten those queues. See journal/cost-of-a-commit.md.
	commitDelayFactor = 4
	minBacklogDelay   = 500 * time.Microsecond
	maxCommitDelay    = 20 * time.Millisecond
	// maxBatchBytes is the size at which buffered commands are proposed before the flush.
	maxBatchBytes = 256 << 10
)

// proposer batches a table's commands into Raft entries, in order.
type proposer struct {
	env   *environment
	group replication.Group

	batch []byte
	next  nextVersionState
	// endedTokens are added to the next entry.
	endedTokens stored.TokensBody
	// isAwaited is set if a reply waits for a command in batch, and isUrgent if the abort of a victim does.
	isAwaited, isUrgent bool
	isLastEntryUrgent   bool
	// hasAwaitedCommit is set instead of isAwaited for a commit or a prepare that may wait until commitDeadline.
	hasAwaitedCommit   bool
	commitDeadline     time.Duration
	timer, commitTimer *timers.Timer
	deadline           time.Duration // of batch
	// unappliedBytes is the size of the entries that have been proposed but not applied.
	unappliedBytes int
	// unappliedEntries has those entries. With batch, they continue a stream in which appliedBytes precede them.
	unappliedEntries [][]byte
	appliedBytes     int
	// progressTime is when the first of unappliedEntries became the first.
	progressTime time.Duration
}

// propose buffers a command for this iteration's entry. body may be nil.
func (p *proposer) propose(kind stored.Kind, txn model.TxnID, body codec.Value) {
	switch context := p.env.context; {
	case kind != stored.Commit && kind != stored.Prepare, context.TypicalDelay < minBacklogDelay:
		p.isAwaited = true
	case !p.hasAwaitedCommit:
		p.hasAwaitedCommit, p.commitDeadline = true, context.Now()+min(commitDelayFactor*context.TypicalDelay, maxCommitDelay)
	}
	p.proposeLazily(kind, txn, body)
}

// endCommitDelay puts the buffered commits and prepares into this iteration's entry.
func (p *proposer) endCommitDelay() { p.isAwaited = true }

// proposeLazily buffers a command for the next entry, which comes within maxLazyProposalDelay.
func (p *proposer) proposeLazily(kind stored.Kind, txn model.TxnID, body codec.Value) {
	if len(p.batch) == 0 {
		p.deadline = (p.env.context.Now() + maxLazyProposalDelay).Truncate(lazyProposalInterval)
	}
	p.batch = stored.AppendCommand(p.batch, &p.env.buffers.codec, kind, txn, body)
	p.env.markDirty()
	if len(p.batch) >= maxBatchBytes {
		p.proposeBatch()
	}
}

// expediteBatch replicates the buffered commands without any batching delay, or for a bulk message with this iteration's entry.
func (p *proposer) expediteBatch() {
	isBulk := p.env.context.IsDeliveringBulk
	p.isAwaited = true
	// Large entries of bulk fences are few, and each delays many victims.
	p.isUrgent = p.isUrgent || !isBulk || len(p.batch) >= replication.MinBurstEntryBytes
	p.env.context.NeedsEarlyFlush = p.env.context.NeedsEarlyFlush || !isBulk
}

// expediteUnappliedEntries proposes the buffered commands, and makes the last entry an urgent one, whose acknowledgment
// covers the others. Theirs could wait for a second behind the other Raft messages of an overloaded loop.
func (p *proposer) expediteUnappliedEntries() {
	if len(p.batch) == 0 && len(p.unappliedEntries) > 0 && !p.isLastEntryUrgent {
		p.batch = p.env.buffers.appendClockBound(p.batch, p.env.context.NextTimestamp())
	}
	p.isUrgent = true
	p.proposeBatch()
}

// flush ends an iteration.
func (p *proposer) flush() {
	delay, commitDelay := p.deadline-p.env.context.Now(), p.commitDeadline-p.env.context.Now()
	switch {
	case p.isAwaited, delay <= 0, p.hasAwaitedCommit && (commitDelay <= 0 || len(p.unappliedEntries) == 0):
		p.proposeBatch()
	case p.hasAwaitedCommit && !p.commitTimer.IsPending():
		p.commitTimer = p.env.context.Schedule(commitDelay, p.env.markDirty)
	case len(p.batch) > 0 && !p.timer.IsPending():
		p.timer = p.env.context.Schedule(delay, p.flush)
	}
}

func (p *proposer) proposeBatch() {
	if len(p.batch) > 0 {
		p.batch = p.next.appendProposal(p.batch, p.env)
		p.batch = p.env.buffers.appendClockBound(p.appendEndedTokens(p.batch), p.env.context.NextTimestamp())
	}
	if entry := p.takeBatch(); len(entry) > 0 && p.env.isCurrent {
		if len(p.unappliedEntries) == 0 {
			p.progressTime = p.env.context.Now()
		}
		p.unappliedBytes += len(entry)
		p.unappliedEntries = append(p.unappliedEntries, entry)
		p.group.Propose(entry)
		if p.isLastEntryUrgent = p.isUrgent; p.isUrgent {
			p.group.ExpediteProposals()
		}
	}
	p.isAwaited, p.isUrgent, p.hasAwaitedCommit = false, false, false
	p.commitTimer.Stop()
}

// takeBatch empties batch and returns its content. A buffer of maxBatchBytes or more is not reused, and so needs no copy.
func (p *proposer) takeBatch() (entry []byte) {
	if len(p.batch) >= maxBatchBytes {
		entry, p.batch = p.batch, nil
	} else {
		entry, p.batch = bufferpool.Clone(p.batch), p.batch[:0]
	}
	return entry
}

// finishEntry reports that one of the proposed entries has been applied.
func (p *proposer) finishEntry(entry []byte) {
	p.unappliedBytes -= len(entry)
	p.appliedBytes += len(entry)
	p.unappliedEntries = slices.Delete(p.unappliedEntries, 0, 1)
	p.progressTime = p.env.context.Now()
	p.env.markDirty()
}

// isStalled reports whether no proposed entry has been applied for so long that calls to a silent shard would have failed.
func (p *proposer) isStalled() bool {
	return len(p.unappliedEntries) > 0 && p.env.context.Now()-p.progressTime > p.env.cluster.Timers.Unavailable
}

// getNextOffset returns the position of the next command in the stream of all entries.
func (p *proposer) getNextOffset() int { return p.appliedBytes + p.unappliedBytes + len(p.batch) }

// findBody returns the body of the unapplied command at offset.
func (p *proposer) findBody(offset int) []byte {
	offset -= p.appliedBytes
	if offset >= p.unappliedBytes {
		return stored.GetBody(p.batch, offset-p.unappliedBytes)
	}
	index := 0
	for ; offset >= len(p.unappliedEntries[index]); index++ {
		offset -= len(p.unappliedEntries[index])
	}
	return stored.GetBody(p.unappliedEntries[index], offset)
}

func (b *buffers) appendClockBound(batch []byte, bound model.Timestamp) []byte {
	return stored.AppendCommand(batch, &b.codec, stored.AdvanceClock, model.TxnID{Sequence: uint64(bound)}, nil)
}
