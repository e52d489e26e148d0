package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
)

const (
	// Above 1/congestionDivisor of memorybudget.UnreadReplies, each session with a backlog stops producing more.
	// Reaching the whole budget, which causes evictions, then takes many sessions or very many small replies.
	congestionDivisor = 4
	// gRPC may retain 1/abandonedDivisor of the budget for sessions that have ended.
	abandonedDivisor = 4
	// chargeUnitBytes is the granularity of charges. A session with less never touches the shared counter.
	chargeUnitBytes = 64 << 10
)

// replyBudget bounds the memory of all sessions' unread replies.
type replyBudget struct {
	chargedBytes atomic.Int64
	outboxes     sync.Map // has a key for each *outbox with a positive charge
	// evictionMutex is locked before any outbox's mutex.
	evictionMutex sync.Mutex
}

// usage is a snapshot of the charge of one outbox.
type usage struct {
	outbox    *outbox
	byteCount int
	// progressTime is when the client last read, or when the backlog began.
	progressTime time.Time
	isAbandoned  bool
}

func (b *replyBudget) isCongested() bool {
	return b.chargedBytes.Load() > int64(memorybudget.UnreadReplies.GetBytes()/congestionDivisor)
}

// enforceLimit evicts outboxes until the node is within memorybudget.UnreadReplies. The caller holds no outbox's mutex.
func (b *replyBudget) enforceLimit() {
	if b.chargedBytes.Load() <= int64(memorybudget.UnreadReplies.GetBytes()) {
		return
	}
	b.evictionMutex.Lock()
	defer b.evictionMutex.Unlock()
	for b.chargedBytes.Load() > int64(memorybudget.UnreadReplies.GetBytes()) {
		if victim := selectVictim(b.listCandidates()); victim != nil {
			victim.evict()
		}
	}
}

// listCandidates prefers running sessions, because evicting an abandoned outbox ends all sessions of its connection.
func (b *replyBudget) listCandidates() []usage {
	var running, abandoned []usage
	for key := range b.outboxes.Range {
		if current := key.(*outbox).getUsage(); current.isAbandoned {
			abandoned = append(abandoned, current)
		} else {
			running = append(running, current)
		}
	}
	if sumBytes(abandoned) > memorybudget.UnreadReplies.GetBytes()/abandonedDivisor {
		return abandoned
	}
	return running
}

// selectVictim returns the candidate that has not read for the longest, of those with at least half the mean charge.
func selectVictim(candidates []usage) *outbox {
	var victim usage
	totalBytes := sumBytes(candidates)
	for _, candidate := range candidates {
		isLarge := 2*candidate.byteCount*len(candidates) >= totalBytes
		if isLarge && (victim.outbox == nil || candidate.progressTime.Before(victim.progressTime)) {
			victim = candidate
		}
	}
	return victim.outbox
}

func sumBytes(usages []usage) (byteCount int) {
	for _, current := range usages {
		byteCount += current.byteCount
	}
	return byteCount
}
