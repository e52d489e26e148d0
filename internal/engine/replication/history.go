package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// ErrHistoryConflict tells an operator what ReplicaStatus.ConflictingNodes means.
var ErrHistoryConflict = errors.New("the nodes' data directories hold different histories, as after a start without the data volumes; " +
	"nothing was overwritten; restart each node with its original data directory, or with an empty one if an --unsafe flag has undone its commits")

// historyID identifies one history of a shard. Terms and indexes are comparable only within one.
// The zero value means that the replica has no history yet.
type historyID struct {
	Cluster uint64 // chosen when gossipShard starts empty, and shared by all shards
	Shard   uint64 // chosen whenever the shard starts empty
}

// getLegacyHistory returns the ID of data that was stored without one.
func getLegacyHistory() historyID { return historyID{Cluster: 1, Shard: 1} }

func (h historyID) isSet() bool { return h != historyID{} }

// historyClaim is the history of the sender of a query or report.
type historyClaim struct {
	ID historyID
	// IsBinding means that the sender holds data of ID. Otherwise ID is a proposal, which
	// yields to a binding or a higher one. The voters of a new group thus agree before the first election.
	IsBinding bool
	// Fingerprint is the sender's own.
	Fingerprint upgradeFingerprint
	Log         logSummary
}

// historyKeeper is the part of a slot that decides which history its replica belongs to.
type historyKeeper interface {
	getHistoryClaim() historyClaim
	proposeHistory()
	publishHistory()
	admitReport(sender *peer, message *report) bool
	recordConflict(remote *peer, isConflict bool)
	learnPeerMembership(claim *historyClaim, committed *membership)
}

// hasData reports whether the slot holds, or is importing, anything that a leader has produced.
func (s *slot) hasData() bool {
	r := s.replica
	return s.state.hasData() || r != nil && (r.log.hasData() || r.receiver.isActive())
}

func (s *durableState) hasData() bool {
	return !s.newestMembership.isInitial() || s.truncated != getInitialPosition()
}

func (l *replicaLog) hasData() bool { return l.state.hasData() || !l.isEmpty() || l.hasUnusableEntries }

func (s *slot) getHistoryClaim() historyClaim {
	return historyClaim{
		ID: s.state.history, IsBinding: s.state.history.isSet() && s.hasData(), Fingerprint: s.state.findFingerprint(s.env.self), Log: *s.summarizeLog(),
	}
}

// loadHistory combines the IDs of the log and of the rows, either of which may have been lost or replaced.
func (s *durableState) loadHistory(stored *checkpoint, hasEntries bool) error {
	hasLog := hasEntries || s.hasData()
	switch hasRows := stored.history.isSet() && stored.applied != getInitialPosition(); {
	case hasRows && hasLog && s.history.isSet() && s.history != stored.history:
		return fmt.Errorf("the log has history %x, and the rows have %x: %w", s.history, stored.history, ErrHistoryConflict)
	case hasRows:
		s.history = stored.history
	case !hasLog && s.history == getLegacyHistory():
		s.history = historyID{}
	}
	return nil
}

// loadBranches combines the branches of the log and of the rows.
func (s *durableState) loadBranches(stored *checkpoint, entries []raftpb.Entry) error {
	lastTerm := s.truncated.Term
	if len(entries) > 0 {
		lastTerm = entries[len(entries)-1].Term
	}
	isReduced := s.branches.removeOutdated(lastTerm, stored.branches, stored.applied.Term)
	if s.branches.excludesTerms(stored.branches, stored.applied.Term) || stored.branches.excludesTerms(s.branches, lastTerm) {
		return fmt.Errorf("the log has branches %v, and the rows have %v: %w", s.branches, stored.branches, ErrHistoryConflict)
	}
	if s.branches.addBranches(stored.branches) || isReduced {
		s.save()
	}
	return nil
}

// reconcileHistory adopts a peer's history if the slot's own yields to it. It must precede any other use of the peer's message.
func (s *slot) reconcileHistory(claim historyClaim, committed *membership) (isConflict bool) {
	switch own := s.getHistoryClaim(); {
	case claim.ID == own.ID && s.state.isForeignFingerprint(claim.Fingerprint):
		return true
	case claim.ID == own.ID && claim.IsBinding && (!own.IsBinding || s.hasOnlyMembership()):
		if !own.IsBinding || claim.Log.hasEntries() {
			s.adoptionExpiryTick = s.env.tickCount + conflictExpiryTicks
		}
		return s.isBoundElsewhere(claim.ID)
	case claim.ID == own.ID || !claim.ID.isSet():
	case own.IsBinding && (!s.hasOnlyMembership() || !claim.Log.hasEntries() || claim.ID.Cluster == own.ID.Cluster):
		return claim.IsBinding
	case s.replica == nil && committed.isInitial() && !own.IsBinding: // an observer stores nothing about the shard
	case claim.IsBinding:
		// A slot that takes no entry from the peer yet binds the node only when its replica joins, because that peer may have the wrong disk.
		isTentative := s.replica == nil || s.replica.phase == replicaQuerying
		isContested := isTentative && own.ID.Cluster != claim.ID.Cluster && s.env.tickCount < s.adoptionExpiryTick
		if isContested || s.hasJoinedAnotherHistory(claim.ID) || s.isBoundElsewhere(claim.ID) || !isTentative && !s.env.history.BindCluster(claim.ID.Cluster) {
			return true
		}
		s.adoptionExpiryTick = s.env.tickCount + conflictExpiryTicks
		if isTentative && own.ID.isSet() && own.ID.Cluster != claim.ID.Cluster {
			s.forgetHistory(committed)
		}
		s.adoptHistory(claim.ID)
	case claim.ID.Shard > own.ID.Shard && s.env.tickCount >= s.adoptionExpiryTick:
		s.adoptHistory(claim.ID)
	}
	return false
}

// hasOnlyMembership reports whether the slot holds no entry, and its node is not bound to the slot's history.
func (s *slot) hasOnlyMembership() bool {
	return s.isWithoutEntries() && s.env.history.GetCluster() != s.state.history.Cluster
}

// isWithoutEntries reports whether the slot holds no entry, and takes no part in a group.
func (s *slot) isWithoutEntries() bool {
	r := s.replica
	isEmpty := r == nil || r.phase == replicaQuerying && r.log.isEmpty() && !r.log.hasUnusableEntries
	return isEmpty && s.state.truncated == getInitialPosition()
}

// forgetHistory requires a slot without entries, and must precede adoptHistory. It restores
// the unknown loss, which an earlier incarnation may have cleared for a new group. It may close the replica.
func (s *slot) forgetHistory(committed *membership) {
	s.state.lost, s.state.newestMembership = getUnknownPosition(), *committed
	if s.replica != nil && !s.isMember() {
		s.destroyReplica()
	}
}

// hasJoinedAnotherHistory reports whether the replica's recovery, which found a new group, says nothing about its losses in id.
func (s *slot) hasJoinedAnotherHistory(id historyID) bool {
	r := s.replica
	return r != nil && r.phase != replicaQuerying && id != s.state.history && !slices.Contains(r.earlierHistories, id)
}

func (s *slot) isBoundElsewhere(id historyID) bool {
	cluster := s.env.history.GetCluster()
	return cluster != 0 && cluster != id.Cluster
}

// adoptHistory revokes all cookies, so that Raft messages and snapshots pass only between replicas with the same ID.
func (s *slot) adoptHistory(id historyID) {
	if r := s.replica; r != nil && r.phase != replicaQuerying {
		r.earlierHistories = append(r.earlierHistories, s.state.history)
	}
	s.state.history, s.state.branches = id, nil
	s.state.save()
	if r := s.replica; r != nil {
		r.peers.revokeCookies()
		for _, remote := range r.peers.known {
			if remote.incarnation != 0 {
				remote.report = nil
			}
		}
	}
}

// publishHistory binds the node to the history of the slot's data. A membership suffices
// only at a start that accepts a loss, so that all shards which then start empty share a cluster.
func (s *slot) publishHistory() {
	if s.getHistoryClaim().IsBinding && (!s.hasOnlyMembership() || s.options.Override.AcceptDataLoss) {
		s.env.history.BindCluster(s.state.history.Cluster)
	}
}

// proposeHistory gives an empty group an ID, or else asks a replica of gossipShard for the cluster's part of it.
func (s *slot) proposeHistory() {
	peers, cluster := &s.replica.peers, s.env.history.GetCluster()
	for _, remote := range peers.known {
		if cluster == 0 && remote.report != nil {
			cluster = remote.report.ClusterHistory
		}
	}
	if cluster == 0 && s.shard == gossipShard {
		cluster = s.env.generateID()
	}
	if cluster != 0 {
		s.adoptHistory(historyID{Cluster: cluster, Shard: s.env.generateID()})
		return
	}
	// The nodes take turns, or their queries would keep gossipShard from starting. Its leader's announcement informs them all.
	const maxQueryingNodeCount = 32
	nodes, periodTicks := s.env.cluster.GetInitialReplicas(gossipShard), 1+len(s.env.cluster.Nodes)/maxQueryingNodeCount
	isDue := (s.env.tickCount+int(s.env.self))%periodTicks == 0
	if node := nodes[s.env.tickCount/periodTicks%len(nodes)]; isDue && node != s.env.self {
		peers.sendQueryOncePerTick(peers.get(node))
	}
}

// admitReport reports whether message comes from the slot's history, or from a node without data or a replica.
func (s *slot) admitReport(sender *peer, message *report) bool {
	isForeign := s.reconcileHistory(message.History, &message.Membership)
	isFork := s.reconcileFork(sender.node, &message.History, &message.Membership)
	if isFork {
		s.disputeFork(sender)
	}
	isConflict := isFork || isForeign || message.IsConflict
	s.recordClaim(sender, &message.History, isConflict)
	return !isConflict && (message.Incarnation == 0 || s.mergeBranches(&message.History))
}

// recordClaim records whether claim conflicts with the slot, and whether an override has decided against it.
func (s *slot) recordClaim(remote *peer, claim *historyClaim, isConflict bool) {
	local := s.summarizeLog()
	remote.isUndone = claim.ID == s.state.history && !claim.Log.HasLeader && local.excludesLog(&claim.Log) && !claim.Log.excludesLog(local)
	s.recordConflict(remote, isConflict)
}

func (s *slot) recordConflict(remote *peer, isConflict bool) {
	if !isConflict {
		remote.conflictExpiryTick = 0
		return
	}
	if s.env.tickCount >= remote.conflictExpiryTick {
		s.env.context.Logger.Error("peer has another history of the shard", "shard", s.shard, "peer", remote.node, "error", ErrHistoryConflict)
	}
	remote.conflictExpiryTick = s.env.tickCount + conflictExpiryTicks
	remote.report, remote.outgoingCookie = nil, 0
}

// listConflictingNodes returns the nodes whose history keeps the replica stopped. It omits a node with an undone
// log, unless the override is disputed: that node reports the conflict, and an operator must not empty this one.
func listConflictingNodes(r *replica) (nodes []model.NodeID) {
	for _, remote := range r.peers.known {
		if r.election.leader == 0 && r.env.tickCount < remote.conflictExpiryTick && (!remote.isUndone || r.peers.isDisputed()) {
			nodes = append(nodes, remote.node)
		}
	}
	if node := cmp.Or(r.peers.supersedingNode, r.env.history.GetConflictingNode()); node != 0 && nodes == nil {
		return []model.NodeID{node}
	}
	return nodes
}
