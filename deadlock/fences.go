package deadlock

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/timers"
)

// A fence whose transaction has released its locks here polls the other shards at these intervals.
// Only an urgent fence with fencePeer starts at the minimum, since the others are many.
const (
	minFencePollInterval = 10 * time.Millisecond
	maxFencePollInterval = 200 * time.Millisecond
)

// fencePollCost is that of a repeated poll in Scheduler.fencePolls. Thousands of fences can wait for one silent shard.
const fencePollCost = 50 * time.Microsecond

// fenceRole says how a fence learns that its transaction holds nothing on any shard.
type fenceRole uint8

const (
	// fencePeer exchanges notices with each of the transaction's shards: one hop, but quadratic in messages.
	fencePeer fenceRole = iota
	// fenceCollector gets a notice from each shard, and answers all of them once it has lifted.
	fenceCollector
	// fenceDependent knows only the collector, and lifts after it.
	fenceDependent
)

// fence keeps a transaction's rows on this shard closed until it holds nothing on any shard.
//
// A fence is never canceled. If its resolution fails, the transaction lives on and the fence
// blocks only what its locks block anyway, so there is no cancel to lose or to reorder.
type fence struct {
	bulkFlag
	// request is the wait for which shards was taken. A later wait holds locks on a superset.
	request uint32
	// shards lists the transaction's shards, or only the collector; see getRole.
	shards      []ShardID
	unconfirmed []ShardID
	isDurable   bool
	pollTimer   *timers.Timer
}

func (f *fence) getRole() fenceRole {
	switch {
	case len(f.shards) == 1:
		return fenceDependent
	case len(f.shards) > maxPeerFences:
		return fenceCollector
	}
	return fencePeer
}

// fenceTable has the fences on this shard, and lifts each when its transaction has released its locks everywhere.
type fenceTable struct {
	env    *environment
	fences flatmap.TxnMap[TxnID, *fence]
}

func (t *fenceTable) restoreFence(victim WaitID, shards []ShardID) {
	t.addFence(victim, shards).isDurable = true
	if !t.env.host.HoldsLocks(victim.Txn) {
		t.reportRelease(victim.Txn)
	}
}

func (t *fenceTable) reportRelease(txn TxnID) {
	f := t.fences.Get(txn)
	if f == nil {
		return
	}
	if f.getRole() != fenceCollector {
		t.sendReleaseNotices(txn, f.shards, noticeAnnouncement, f.bulkFlag)
	}
	if f.getRole() == fencePeer && !f.isBulk {
		t.pollFence(txn, f, minFencePollInterval)
	} else {
		t.pollFence(txn, f, maxFencePollInterval)
	}
	t.confirmRelease(txn, f, t.env.shard)
}

func (t *fenceTable) addFence(victim WaitID, shards []ShardID) *fence {
	f := &fence{request: victim.Request, shards: shards, unconfirmed: slices.Clone(shards)}
	t.fences.Set(victim.Txn, f)
	return f
}

func (t *fenceTable) handleFenceRequest(r *fenceRequest) {
	victim := r.victim.wait
	if !t.env.host.HoldsLocks(victim.Txn) {
		t.env.host.SendToCoordinator(Message{&lockLoss{r.bulkFlag, victim.Txn}})
		return
	}
	reply := &fenceReply{r.bulkFlag, waitLocation{wait: victim, shard: t.env.shard}}
	if f := t.fences.Get(victim.Txn); f != nil && f.request >= victim.Request {
		if f.isDurable {
			t.env.send(r.victim.shard, reply)
		}
		return
	}
	f := t.addFence(victim, r.shards)
	f.bulkFlag = r.bulkFlag
	t.env.host.CommitFence(victim, slices.Clone(r.shards), func() {
		f.isDurable = true
		t.env.send(r.victim.shard, reply)
	})
}

// sendReleaseNotices tells shards that txn holds nothing here. Without a lease
// this shard cannot know that, because a successor may have restored prepared locks.
func (t *fenceTable) sendReleaseNotices(txn TxnID, shards []ShardID, purpose noticePurpose, flag bulkFlag) {
	if !t.hasLease() {
		return
	}
	notice := &releaseNotice{bulkFlag: flag, txn: txn, shard: t.env.shard, purpose: purpose, isFenced: t.fences.Get(txn) != nil}
	for _, shard := range shards {
		if shard != t.env.shard {
			t.env.send(shard, notice)
		}
	}
}

func (t *fenceTable) handleReleaseNotice(n *releaseNotice) {
	f := t.fences.Get(n.txn)
	// A shard with a fence sends its own notice, so it need not answer an announcement.
	needsReply := n.purpose == noticeQuery || n.purpose == noticeAnnouncement && f == nil
	if needsReply && !t.env.host.HoldsLocks(n.txn) {
		t.sendReleaseNotices(n.txn, []ShardID{n.shard}, noticeReply, n.bulkFlag)
	}
	// A victim's collector had a durable fence before the decision, so it has none only after every shard has released.
	if f != nil && (f.getRole() != fenceDependent || !n.isFenced) {
		t.confirmRelease(n.txn, f, n.shard)
	}
}

func (t *fenceTable) confirmRelease(txn TxnID, f *fence, shard ShardID) {
	f.unconfirmed = deleteElement(f.unconfirmed, shard)
	if len(f.unconfirmed) > 0 {
		return
	}
	t.fences.Delete(txn)
	f.pollTimer.Stop()
	t.env.host.LiftFence(txn)
	if f.getRole() == fenceCollector {
		t.sendReleaseNotices(txn, f.shards, noticeReply, f.bulkFlag)
	}
}

// pollFence repeats lost notices. It also has the coordinator end the transaction:
// a fence without a grant is no edge, so a cycle through it would go undetected.
func (t *fenceTable) pollFence(txn TxnID, f *fence, interval time.Duration) {
	f.pollTimer = t.env.timeouts.startTimeout(interval, func() {
		if !t.env.isClosed && t.fences.Get(txn) == f {
			t.sendReleaseNotices(txn, f.unconfirmed, noticeQuery, f.bulkFlag)
			t.env.host.SendToCoordinator(Message{&lockLoss{f.bulkFlag, txn}})
			polls, now := &t.env.options.Scheduler.fencePolls, t.env.host.Now()
			polls.addExpense(now, fencePollCost)
			t.pollFence(txn, f, max(min(2*interval, maxFencePollInterval), polls.getDelay(now)))
		}
	})
}

func (t *fenceTable) hasLease() bool { return t.env.host.Now() < t.env.host.GetLeaseExpiry() }
