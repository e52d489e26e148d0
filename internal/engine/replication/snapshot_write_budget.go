package replication

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/health"
)

const (
	// A shard may write initialSnapshotWriteBytes at once during a snapshot, and maxSnapshotWriteBytes by its end.
	// The rest of maxReplicaLogBytes is for entries that need no credit, and for the installation.
	initialSnapshotWriteBytes = maxReplicaLogBytes / 4
	maxSnapshotWriteBytes     = maxReplicaLogBytes / 4 * 3
	// excessBytesPerCreditByte is the least rate of writes once a snapshot exceeds its estimated size.
	excessBytesPerCreditByte = 1024
	// maxSnapshotIdleTicks without progress end the limit on writes, until the transfer continues.
	maxSnapshotIdleTicks = 10
)

// snapshotWriteBudget ties a shard's writes to the progress of a snapshot, so that
// the entries after it are still in memory when it is installed, whatever its size.
type snapshotWriteBudget struct {
	log *memoryLog
	// startOffset is the size of all entries through the snapshot's index, including log.discardedBytes.
	startOffset int
	startTick   int
	sentBytes   int64
	creditBytes float64
}

func newSnapshotWriteBudget(log *replicaLog, startTick int) snapshotWriteBudget {
	memory := &log.memory
	return snapshotWriteBudget{
		log: memory, creditBytes: initialSnapshotWriteBytes, startTick: startTick,
		startOffset: memory.discardedBytes + memory.sizeBytes - sumEntryBytes(memory.getEntriesAfter(log.applied.Index)),
	}
}

func (b *snapshotWriteBudget) getWrittenBytes() int {
	return b.log.discardedBytes + b.log.sizeBytes - b.startOffset
}

// recordProgress grants the share of the unused budget that pieceBytes is of the unsent rows. estimatedBytes may be too low.
func (b *snapshotWriteBudget) recordProgress(pieceBytes int, estimatedBytes int64) {
	unusedBytes := float64(maxSnapshotWriteBytes - b.getWrittenBytes())
	share := float64(pieceBytes) / float64(max(estimatedBytes-b.sentBytes, b.sentBytes/8, int64(pieceBytes)))
	previous := b.creditBytes
	b.creditBytes = min(previous+share*(unusedBytes-previous), unusedBytes)
	if b.sentBytes += int64(pieceBytes); b.sentBytes > estimatedBytes {
		b.creditBytes = max(b.creditBytes, min(previous, 0)+float64(pieceBytes)/excessBytesPerCreditByte)
	}
}

// reserveCredit carries no deficit over from the writes during a pause of the transfer.
func (b *snapshotWriteBudget) reserveCredit(byteCount int) {
	b.creditBytes = max(b.creditBytes, 0) - float64(byteCount)
}

// isExhausted is false once the entries after the snapshot have left the memory, because waiting then gains nothing.
func (b *snapshotWriteBudget) isExhausted() bool {
	return b.log != nil && b.creditBytes < 0 && b.getWrittenBytes() <= maxReplicaLogBytes
}

// wouldOverrun reports whether a transfer to an avoided node, which limits no writes, would be wasted like the last one.
// That ends once the writes of an equally long interval fit the budget, or the shard needs node for a quorum.
func (s *snapshotSender) wouldOverrun(node model.NodeID) bool {
	if !s.hasOverrun || s.followers.get(node).health != health.Avoided {
		return false
	}
	if s.writeWindow.getWrittenBytes() > maxSnapshotWriteBytes {
		s.writeWindow = newSnapshotWriteBudget(s.log, s.env.tickCount)
	}
	return s.env.tickCount < s.writeWindow.startTick+s.lastDurationTicks &&
		s.followers.hasQuorum(s.log.membership.Voters, func(f *follower) bool { return f.node != node && f.hasIntactCopy() && !f.isBehindLog })
}

// findWriteLimit ignores a transfer to an avoided node, which the shard leaves behind. It also ignores one that has paused, unless a pause may have wasted the previous one.
func (s *snapshotSender) findWriteLimit() credit.Limit {
	for _, transfer := range s.transfers {
		node := transfer.receiver.node
		isBinding := s.hasOverrun || transfer.idleTicks <= maxSnapshotIdleTicks
		if transfer.budget.isExhausted() && isBinding && s.followers.get(node).health != health.Avoided {
			return credit.Limit{Node: node, Resource: credit.ResourceFollowerLag}
		}
	}
	return credit.Limit{}
}
