package replication

import (
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// An applied entry stays in memory for one to two times settlingTicks, in which a reader that is up to date takes it.
	settlingTicks = 3
	// An append starts at a random size from half of rollingAppendBytes to all of it, which pays for its sync. Evenly loaded
	// replicas would otherwise all append at once. A replica with less waits until the memory or the Raft log is short.
	rollingAppendBytes = 256 << 10
	// The entries that a member lacks wait in memory for up to maxHoldTicks. Later they are stored as copies, because references can expire earlier than its hold.
	maxHoldTicks = 30
)

// rollingRetention moves entries to the retained log early if StateMachine.GetRetainedLogBytes asks for all of them.
// They would be written in any case. In memory they would only fill its budget with cold pages, and keep the Raft log at its limit.
type rollingRetention struct {
	// settledIndex and nextSettledIndex are the applied indexes at the last two multiples of settlingTicks.
	settledIndex, nextSettledIndex uint64
	// backlogBytes is the size of the entries that are due, and still in memory.
	backlogBytes int
	// appendBytes is the backlog at which the next append starts, or 0 before the first tick.
	appendBytes int
	// holdTicks is the number of consecutive ticks in which a member has had a hold.
	holdTicks int
}

// runTick must follow checkpointer.trimMemoryLog.
func (r *rollingRetention) runTick(env *environment, applier *applier) {
	log := applier.log
	isRolling := applier.hasRows && applier.machine.GetRetainedLogBytes() > 0
	if r.holdTicks++; len(log.holds) == 0 {
		r.holdTicks = 0
	}
	allowsReferences := isRolling && r.holdTicks <= maxHoldTicks && applier.replay == nil
	log.retained.AllowReferences(allowsReferences)
	if r.backlogBytes = 0; !isRolling {
		return
	}
	if env.tickCount%settlingTicks == 0 {
		r.settledIndex, r.nextSettledIndex = r.nextSettledIndex, log.applied.Index
	}
	lastIndex := min(r.settledIndex, log.replicatedIndex, log.applied.Index, log.getWrittenIndex())
	for _, hold := range log.holds {
		if allowsReferences {
			lastIndex = min(lastIndex, hold.Index)
		}
	}
	if r.appendBytes == 0 {
		r.appendBytes = 1 + env.context.Random.IntN(rollingAppendBytes)
	}
	if lastIndex <= log.memory.base.Index || log.memory.sizeBytes < r.appendBytes {
		return
	}
	if r.backlogBytes = log.memory.sizeBytes - sumEntryBytes(log.memory.getEntriesAfter(lastIndex)); r.backlogBytes >= r.appendBytes {
		r.appendBytes = rollingAppendBytes - env.context.Random.IntN(rollingAppendBytes/2)
		log.retained.StoreThrough(lastIndex)
	}
}

// computeRetentionDebt is storage.GetDebt for a disk that cannot write the retained logs as fast as their entries arrive.
func (h *Host) computeRetentionDebt() float64 {
	var backlogBytes int64
	for _, r := range h.replicas.open {
		backlogBytes += int64(max(r.retention.backlogBytes-rollingAppendBytes, 0))
	}
	loopBytes := int64(memorybudget.RaftEntries.GetBytes() / h.env.context.LoopCount)
	return storage.ComputeDebt(backlogBytes, loopBytes, 2*loopBytes)
}
