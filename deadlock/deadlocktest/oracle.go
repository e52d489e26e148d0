package deadlocktest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/harness/waitgraph"
)

type rowID struct {
	shard deadlock.ShardID
	key   string
}

// lockEntry is a wait or a grant.
type lockEntry struct {
	txn  *Txn
	row  rowID
	mode deadlock.Mode
}

func (e *lockEntry) conflictsWith(other *lockEntry) bool {
	return e.txn != other.txn && (e.mode == deadlock.Exclusive || other.mode == deadlock.Exclusive)
}

// oracle derives the wait-for graph from requests and replies. A release has no reply and may be
// deferred, so it asks the shards about transactions that have ended, and about no others.
type oracle struct {
	cluster *Cluster
	// waits have reached their shard and have not been answered.
	waits map[deadlock.WaitID]*lockEntry
	// grants of an ended transaction remain until a conflicting grant replaces them.
	grants  map[rowID][]*lockEntry
	victims map[*Txn]bool
	probes  waitgraph.ProbeLog
	// grantCount and cycleMemberCount are the arguments of the message bound.
	grantCount, cycleMemberCount uint64
	err                          error
}

func newOracle(cluster *Cluster) oracle {
	return oracle{
		cluster: cluster, waits: map[deadlock.WaitID]*lockEntry{}, grants: map[rowID][]*lockEntry{},
		victims: map[*Txn]bool{}, probes: waitgraph.ProbeLog{},
	}
}

func (o *oracle) reportFinding(format string, arguments ...any) {
	o.err = cmp.Or(o.err, fmt.Errorf(format, arguments...))
}

func (o *oracle) hasEnded(txn *Txn) bool { return txn.isEnded || o.victims[txn] }

func (o *oracle) findGrant(row rowID, txn *Txn) *lockEntry {
	if index := slices.IndexFunc(o.grants[row], func(grant *lockEntry) bool { return grant.txn == txn }); index >= 0 {
		return o.grants[row][index]
	}
	return nil
}

// hasEdge ignores whether the two transactions have ended.
func (o *oracle) hasEdge(waiter deadlock.WaitID, holder *Txn) bool {
	wait := o.waits[waiter]
	if wait == nil {
		return false
	}
	grant := o.findGrant(wait.row, holder)
	return grant != nil && wait.conflictsWith(grant)
}

func (o *oracle) checkGrant(id deadlock.WaitID) {
	grant := o.waits[id]
	if grant == nil {
		o.reportFinding("request %v was granted, but it is not pending", id)
		return
	}
	for _, held := range o.grants[grant.row] {
		if grant.conflictsWith(held) {
			o.checkReleased(held)
		}
	}
	delete(o.waits, id)
	remaining := slices.DeleteFunc(o.grants[grant.row], func(held *lockEntry) bool { return held.txn == grant.txn || grant.conflictsWith(held) })
	o.grants[grant.row] = append(remaining, grant)
	o.grantCount++
}

// checkReleased judges a grant that conflicts with held.
func (o *oracle) checkReleased(held *lockEntry) {
	if !o.hasEnded(held.txn) {
		o.reportFinding("conflicting grant: %v still holds key %q", held.txn.ID, held.row.key)
	}
	for _, shard := range held.txn.heldShards {
		if o.victims[held.txn] && shard != held.row.shard && o.cluster.Shards[shard].HoldsLocks(held.txn.ID) {
			o.reportFinding("unfenced grant: key %q of victim %v was granted while the victim holds locks on shard %d", held.row.key, held.txn.ID, shard)
		}
	}
}

func (o *oracle) checkAbort(certificate *deadlock.Certificate) {
	edges := certificate.Edges
	getMember := func(index int) *Txn { return o.cluster.txns[edges[index%len(edges)].Waiter.Txn.Sequence] }
	victim, victimWait := getMember(0), edges[0].Waiter
	var cycle []deadlock.WaitID
	for index := range edges {
		waiter, holder := edges[index].Waiter, getMember(index+1)
		cycle = append(cycle, waiter)
		if !o.isEdgeIntact(waiter, holder, victim) {
			o.reportFinding("false victim: %v was aborted, but request %v does not wait for %v", victim.ID, waiter, holder.ID)
		}
		if cmp.Or(cmp.Compare(victim.priority, holder.priority), cmp.Compare(holder.Age, victim.Age), holder.ID.Compare(victim.ID)) > 0 {
			o.reportFinding("wrong victim: %v was aborted, but member %v has a lower priority or is younger", victim.ID, holder.ID)
		}
	}
	if !o.probes.HasProbeOf(cycle) {
		o.reportFinding("undeclared cycle: %v was aborted, but no probe has gone round %v", victim.ID, cycle)
	}
	delete(o.waits, victimWait)
	o.victims[victim] = true
	o.cycleMemberCount += uint64(len(edges))
}

// isEdgeIntact runs during the abort of victim, whose wait may already have been withdrawn.
func (o *oracle) isEdgeIntact(waiter deadlock.WaitID, holder, victim *Txn) bool {
	if !o.hasEdge(waiter, holder) {
		return false
	}
	wait := o.waits[waiter]
	shard := o.cluster.Shards[wait.row.shard]
	if wait.txn != victim && o.hasEnded(wait.txn) {
		if _, exists := shard.DescribeEdge(waiter, holder.ID); !exists {
			return false
		}
	}
	return !o.hasEnded(holder) || shard.HoldsLocks(holder.ID)
}

// removeVolatileEntries handles a restart, which only the fences of victims survive.
func (o *oracle) removeVolatileEntries(shard deadlock.ShardID) {
	isLost := func(entry *lockEntry) bool { return entry.row.shard == shard && !o.victims[entry.txn] }
	maps.DeleteFunc(o.waits, func(_ deadlock.WaitID, wait *lockEntry) bool { return isLost(wait) })
	for row, grants := range o.grants {
		o.grants[row] = slices.DeleteFunc(grants, isLost)
	}
}

// compareShards checks every answer of DescribeEdge, AppendHeldKeys and HoldsLocks. No message may be in flight.
func (o *oracle) compareShards() {
	for shard := range deadlock.ShardID(len(o.cluster.Shards)) {
		for _, holder := range o.cluster.txns {
			o.compareHeldKeys(shard, holder)
			for _, waiter := range o.cluster.txns {
				o.compareEdges(shard, waiter, holder)
			}
		}
	}
}

func (o *oracle) compareHeldKeys(shard deadlock.ShardID, holder *Txn) {
	var expected []string
	for row := range o.grants {
		if row.shard == shard && !o.hasEnded(holder) && o.findGrant(row, holder) != nil {
			expected = append(expected, row.key)
		}
	}
	actual, holdsLocks := o.cluster.Shards[shard].AppendHeldKeys(nil, holder.ID), o.cluster.Shards[shard].HoldsLocks(holder.ID)
	slices.Sort(expected)
	slices.Sort(actual)
	if !slices.Equal(actual, expected) || holdsLocks != (len(expected) > 0) {
		o.reportFinding("for %v on shard %d, AppendHeldKeys gives %q and HoldsLocks %t; expected keys %q", holder.ID, shard, actual, holdsLocks, expected)
	}
}

// compareEdges asks about each request that waiter has made.
func (o *oracle) compareEdges(shard deadlock.ShardID, waiter, holder *Txn) {
	for id := waiter.LastRequest; id.Request > 0; id.Request-- {
		expected := shard == waiter.waitShard && o.hasEdge(id, holder) && !o.hasEnded(waiter) && !o.hasEnded(holder)
		switch edge, exists := o.cluster.Shards[shard].DescribeEdge(id, holder.ID); {
		case exists != expected:
			o.reportFinding("DescribeEdge(%v, %v) on shard %d is %t; expected %t", id, holder.ID, shard, exists, expected)
		case exists && (edge.Waiter != id || rowID{edge.Shard, edge.Key} != o.waits[id].row || edge.WaitMode != o.waits[id].mode):
			o.reportFinding("DescribeEdge(%v, %v) is %+v; expected the request's Waiter, Shard, Key and WaitMode", id, holder.ID, edge)
		}
	}
}
