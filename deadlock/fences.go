package deadlock

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/timers"
)

// A fence whose transaction has released its locks here polls the other shards at these intervals.
// Only an urgent fence with fencePeer starts at the minimum, since the others are many.
const (
	minFencePollInterval = 10 * time.Millisecond
	maxFencePollInterval = 200 * time.Millisecond
)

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

// RestoreFence adopts a durable fence of an earlier lock table, after the host has closed its rows.
// victim and shards are the arguments of LockTable.CommitFence.
func (d *Detector) RestoreFence(victim WaitID, shards []ShardID) {
	d.addFence(victim, shards).isDurable = true
	if !d.host.HoldsLocks(victim.Txn) {
		d.ReportRelease(victim.Txn)
	}
}

// ReportRelease reports that txn no longer holds locks on this shard. It is optional if txn has no fence here.
func (d *Detector) ReportRelease(txn TxnID) {
	f := d.fences.Get(txn)
	if f == nil {
		return
	}
	if f.getRole() != fenceCollector {
		d.sendReleaseNotices(txn, f.shards, noticeAnnouncement, f.bulkFlag)
	}
	if f.getRole() == fencePeer && !f.isBulk {
		d.pollFence(txn, f, minFencePollInterval)
	} else {
		d.pollFence(txn, f, maxFencePollInterval)
	}
	d.confirmRelease(txn, f, d.options.Shard)
}

func (d *Detector) addFence(victim WaitID, shards []ShardID) *fence {
	f := &fence{request: victim.Request, shards: shards, unconfirmed: slices.Clone(shards)}
	d.fences.Set(victim.Txn, f)
	return f
}

func (r *fenceRequest) deliver(d *Detector) {
	victim := r.victim.wait
	if !d.host.HoldsLocks(victim.Txn) {
		d.host.SendToCoordinator(Message{&lockLoss{r.bulkFlag, victim.Txn}})
		return
	}
	reply := &fenceReply{r.bulkFlag, waitLocation{wait: victim, shard: d.options.Shard}}
	if f := d.fences.Get(victim.Txn); f != nil && f.request >= victim.Request {
		if f.isDurable {
			d.send(r.victim.shard, reply)
		}
		return
	}
	f := d.addFence(victim, r.shards)
	f.bulkFlag = r.bulkFlag
	d.host.CommitFence(victim, r.shards, func() {
		f.isDurable = true
		d.send(r.victim.shard, reply)
	})
}

// sendReleaseNotices tells shards that txn holds nothing here. Without a lease
// this shard cannot know that, because a successor may have restored prepared locks.
func (d *Detector) sendReleaseNotices(txn TxnID, shards []ShardID, purpose noticePurpose, flag bulkFlag) {
	if !d.hasLease() {
		return
	}
	notice := &releaseNotice{bulkFlag: flag, txn: txn, shard: d.options.Shard, purpose: purpose, isFenced: d.fences.Get(txn) != nil}
	for _, shard := range shards {
		if shard != d.options.Shard {
			d.send(shard, notice)
		}
	}
}

func (n *releaseNotice) deliver(d *Detector) {
	f := d.fences.Get(n.txn)
	// A shard with a fence sends its own notice, so it need not answer an announcement.
	needsReply := n.purpose == noticeQuery || n.purpose == noticeAnnouncement && f == nil
	if needsReply && !d.host.HoldsLocks(n.txn) {
		d.sendReleaseNotices(n.txn, []ShardID{n.shard}, noticeReply, n.bulkFlag)
	}
	// A victim's collector had a durable fence before the decision, so it has none only after every shard has released.
	if f != nil && (f.getRole() != fenceDependent || !n.isFenced) {
		d.confirmRelease(n.txn, f, n.shard)
	}
}

func (d *Detector) confirmRelease(txn TxnID, f *fence, shard ShardID) {
	f.unconfirmed = deleteElement(f.unconfirmed, shard)
	if len(f.unconfirmed) > 0 {
		return
	}
	d.fences.Delete(txn)
	f.pollTimer.Stop()
	d.host.LiftFence(txn)
	if f.getRole() == fenceCollector {
		d.sendReleaseNotices(txn, f.shards, noticeReply, f.bulkFlag)
	}
}

// pollFence repeats lost notices. It also has the coordinator end the transaction:
// a fence without a grant is no edge, so a cycle through it would go undetected.
func (d *Detector) pollFence(txn TxnID, f *fence, interval time.Duration) {
	f.pollTimer = d.timeouts.startTimeout(interval, func() {
		if !d.isClosed && d.fences.Get(txn) == f {
			d.sendReleaseNotices(txn, f.unconfirmed, noticeQuery, f.bulkFlag)
			d.host.SendToCoordinator(Message{&lockLoss{f.bulkFlag, txn}})
			d.pollFence(txn, f, min(2*interval, maxFencePollInterval))
		}
	})
}
