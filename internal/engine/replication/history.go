package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
)

// ErrHistoryConflict tells an operator what ReplicaStatus.ConflictingNodes means.
var ErrHistoryConflict = errors.New("the nodes' data directories hold different histories, as after a start without the data volumes; " +
	"nothing was overwritten; restart each node with its original data directory, " +
	"or stop the nodes whose history you give up and run edgechase recover")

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
	LastEntry   entryDigest
	Generation  generation.Generation
	// Content is that of the sender's replica, whose last committed entry is at Commit.
	Content replicaContent
	Commit  position
}

type replicaContent uint8

const (
	contentNone replicaContent = iota
	contentEntries
	// contentEntriesAndRows is the only one that lets a peer delete an obsolete copy, whose rows may be the last.
	contentEntriesAndRows
)

func (c *historyClaim) hasEntries() bool { return c.Content != contentNone }

func (r *replica) getContent() replicaContent {
	switch {
	case r.log.isEmpty():
		return contentNone
	case r.applier.hasRows:
		return contentEntriesAndRows
	default:
		return contentEntries
	}
}

// historyKeeper is the part of a slot that decides which history its replica belongs to.
type historyKeeper interface {
	getHistoryClaim() historyClaim
	proposeHistory()
	publishHistory()
	admitReport(sender *peer, message *report) bool
	verifyGeneration()
}

// hasData reports whether the slot holds, or is importing, anything that a leader has produced.
func (s *slot) hasData() bool {
	r := s.replica
	return s.state.hasData() || r != nil && (r.log.hasData() || r.receiver.IsActive())
}

func (s *durableState) hasData() bool {
	return !s.newestMembership.isInitial() || s.truncated != getInitialPosition() || len(s.generation.Base) > 0
}

func (l *replicaLog) hasData() bool { return l.state.hasData() || !l.isEmpty() || l.hasUnusableEntries }

func (s *slot) getHistoryClaim() historyClaim {
	claim := historyClaim{
		ID: s.state.history, IsBinding: s.state.history.isSet() && s.hasData(), Fingerprint: s.state.findFingerprint(s.env.self), Generation: s.state.generation,
	}
	if r := s.replica; r != nil {
		claim.Content, claim.Commit = r.getContent(), r.log.getCommitPosition()
		claim.LastEntry = r.log.digestLastEntry()
	}
	return claim
}

// loadHistory combines the IDs of the log and of the rows, either of which may have been lost or replaced.
func (s *durableState) loadHistory(stored *checkpoint, hasEntries bool) error {
	hasLog := hasEntries || s.hasData()
	switch hasRows := stored.history.isSet() && stored.applied != getInitialPosition(); {
	case hasLog && s.isSupersededCheckpoint(stored):
	case hasRows && hasLog && s.history.isSet() && s.history != stored.history:
		return fmt.Errorf("the log has history %x, and the rows have %x: %w", s.history, stored.history, ErrHistoryConflict)
	case hasRows:
		s.history = stored.history
		if !hasLog || stored.generation.Supersedes(&s.generation) {
			s.generation = stored.generation
		}
	case !hasLog && s.history == getLegacyHistory():
		s.history, s.generation = historyID{}, generation.Generation{}
	}
	return nil
}

// isSupersededCheckpoint reports whether stored precedes a recovery. Its rows are then usable only if the log has their position.
func (s *durableState) isSupersededCheckpoint(stored *checkpoint) bool {
	return s.generation.Supersedes(&stored.generation) && s.generation.ID != stored.generation.ID && s.history.Cluster == stored.history.Cluster
}

// reconcileHistory adopts a peer's history if the slot's own yields to it.
func (s *slot) reconcileHistory(claim *historyClaim, committed *membership) (isConflict bool) {
	switch own := s.getHistoryClaim(); {
	case claim.ID == own.ID && s.state.isForeignFingerprint(claim.Fingerprint):
		return true
	case claim.ID == own.ID && claim.IsBinding && (!own.IsBinding || s.hasOnlyMembership()):
		if !own.IsBinding || claim.hasEntries() {
			s.adoptionExpiryTick = s.env.tickCount + conflictExpiryTicks
		}
		return s.isBoundElsewhere(claim.ID)
	case claim.ID == own.ID || !claim.ID.isSet():
	case own.IsBinding && (!s.hasOnlyMembership() || !claim.hasEntries() || claim.ID.Cluster == own.ID.Cluster):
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
		s.adoptHistory(claim.ID, &claim.Generation)
	case claim.ID.Shard > own.ID.Shard && s.env.tickCount >= s.adoptionExpiryTick:
		s.adoptHistory(claim.ID, &claim.Generation)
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

func (s *slot) adoptHistory(id historyID, current *generation.Generation) {
	if r := s.replica; r != nil && r.phase != replicaQuerying {
		r.earlierHistories = append(r.earlierHistories, s.state.history)
	}
	s.state.history = id
	s.setGeneration(current)
	if r := s.replica; r != nil {
		for _, remote := range r.peers.known {
			if remote.incarnation != 0 {
				remote.report = nil
			}
		}
	}
}

// publishHistory binds the node to the history of the slot's data. A membership does not suffice.
func (s *slot) publishHistory() {
	if s.getHistoryClaim().IsBinding && !s.hasOnlyMembership() {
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
		s.adoptHistory(historyID{Cluster: cluster, Shard: s.env.generateID()}, new(generation.Generation))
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

// admitReport reports whether message comes from the slot's history and generation, or from a node without a replica. It may close the replica.
func (s *slot) admitReport(sender *peer, message *report) bool {
	relation := s.reconcileClaim(&message.History, &message.Membership)
	isConflict := relation == relationConflict || relation == relationSame && message.IsConflict
	s.recordConflict(sender, isConflict)
	if relation == relationOutdated {
		return message.Incarnation == 0 && !s.state.newestMembership.hasMember(sender.node)
	}
	isSame := message.History.ID == s.state.history && message.History.Generation.Equals(&s.state.generation)
	return relation == relationSame && !isConflict && (message.Incarnation == 0 || isSame)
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

// listConflictingNodes returns the nodes whose history keeps the replica stopped.
func listConflictingNodes(r *replica) (nodes []model.NodeID) {
	for _, remote := range r.peers.known {
		if r.election.leader == 0 && r.env.tickCount < remote.conflictExpiryTick {
			nodes = append(nodes, remote.node)
		}
	}
	if node := r.env.history.GetConflictingNode(); node != 0 && nodes == nil {
		return []model.NodeID{node}
	}
	return nodes
}
