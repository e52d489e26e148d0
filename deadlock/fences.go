package deadlock

import (
	"slices"
	"time"
)

// A fence whose transaction has released its locks here polls the other shards at these intervals.
const (
	minFencePollInterval = 10 * time.Millisecond
	maxFencePollInterval = 200 * time.Millisecond
)

// fence keeps a transaction's rows on this shard closed until it holds nothing on any shard.
//
// A fence is never canceled. If its resolution fails, the transaction lives on and the fence
// blocks only what its locks block anyway, so there is no cancel to lose or to reorder.
type fence struct {
	// request is the wait for which shards was taken. A later wait has a superset.
	request     uint32
	shards      []ShardID
	unconfirmed []ShardID
	isDurable   bool
}

// RestoreFence adopts a durable fence of an earlier lock table, after the host has closed its rows.
func (d *Detector) RestoreFence(victim WaitID, shards []ShardID) {
	d.addFence(victim, shards).isDurable = true
	if !d.host.HoldsLocks(victim.Txn) {
		d.ReportRelease(victim.Txn)
	}
}

// ReportRelease reports that txn no longer holds locks on this shard. It is optional if txn has no fence here.
func (d *Detector) ReportRelease(txn TxnID) {
	if f := d.fences[txn]; f != nil {
		d.sendReleaseNotices(txn, f.shards, noticeAnnouncement)
		d.pollFence(txn, f, minFencePollInterval)
		d.confirmRelease(txn, f, d.options.Shard)
	}
}

func (d *Detector) addFence(victim WaitID, shards []ShardID) *fence {
	f := &fence{request: victim.Request, shards: shards, unconfirmed: slices.Clone(shards)}
	d.fences[victim.Txn] = f
	return f
}

func (r *fenceRequest) deliver(d *Detector) {
	victim := r.victim.wait
	if !d.host.HoldsLocks(victim.Txn) {
		d.host.SendToCoordinator(Message{&lockLoss{txn: victim.Txn}})
		return
	}
	reply := &fenceReply{waitLocation{wait: victim, shard: d.options.Shard}}
	if f := d.fences[victim.Txn]; f != nil && f.request >= victim.Request {
		if f.isDurable {
			d.send(r.victim.shard, reply)
		}
		return
	}
	f := d.addFence(victim, r.shards)
	d.host.CommitFence(victim, r.shards, func() {
		f.isDurable = true
		d.send(r.victim.shard, reply)
	})
}

// sendReleaseNotices tells shards that txn holds nothing here. Without a lease
// this shard cannot know that, because a successor may have restored prepared locks.
func (d *Detector) sendReleaseNotices(txn TxnID, shards []ShardID, purpose noticePurpose) {
	if !d.hasLease() {
		return
	}
	notice := &releaseNotice{txn: txn, shard: d.options.Shard, purpose: purpose}
	for _, shard := range shards {
		if shard != d.options.Shard {
			d.send(shard, notice)
		}
	}
}

func (n *releaseNotice) deliver(d *Detector) {
	f := d.fences[n.txn]
	// A shard with a fence makes its own announcement, so it need not answer one.
	needsReply := n.purpose == noticeQuery || n.purpose == noticeAnnouncement && f == nil
	if needsReply && !d.host.HoldsLocks(n.txn) {
		d.sendReleaseNotices(n.txn, []ShardID{n.shard}, noticeReply)
	}
	if f != nil {
		d.confirmRelease(n.txn, f, n.shard)
	}
}

func (d *Detector) confirmRelease(txn TxnID, f *fence, shard ShardID) {
	f.unconfirmed = deleteElement(f.unconfirmed, shard)
	if len(f.unconfirmed) == 0 {
		delete(d.fences, txn)
		d.host.LiftFence(txn)
	}
}

// pollFence repeats lost notices. It also has the coordinator end the transaction:
// a fence without a grant is no edge, so a cycle through it would go undetected.
func (d *Detector) pollFence(txn TxnID, f *fence, interval time.Duration) {
	d.schedule(interval, func() {
		if d.fences[txn] == f {
			d.sendReleaseNotices(txn, f.unconfirmed, noticeQuery)
			d.host.SendToCoordinator(Message{&lockLoss{txn: txn}})
			d.pollFence(txn, f, min(2*interval, maxFencePollInterval))
		}
	})
}
