package replication

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// upgradeFingerprint identifies what a node held of a shard with getLegacyHistory when it was upgraded. A node brings
// one such replica into a history, so a second fingerprint of it belongs to another history. The zero value means none.
type upgradeFingerprint struct {
	Node model.NodeID
	Hash uint64
}

func (s *durableState) findFingerprint(node model.NodeID) upgradeFingerprint {
	if index := slices.IndexFunc(s.fingerprints, func(known upgradeFingerprint) bool { return known.Node == node }); index >= 0 {
		return s.fingerprints[index]
	}
	return upgradeFingerprint{}
}

// addFingerprint keeps the first one of each node.
func (s *durableState) addFingerprint(fingerprint upgradeFingerprint) {
	if fingerprint.Node != 0 && s.findFingerprint(fingerprint.Node).Node == 0 {
		s.fingerprints = append(s.fingerprints, fingerprint)
		s.save()
	}
}

func (s *durableState) isForeignFingerprint(fingerprint upgradeFingerprint) bool {
	known := s.findFingerprint(fingerprint.Node)
	return known.Node != 0 && known != fingerprint
}

// recordOwnFingerprint must precede all other writes of a start. It hashes only what cannot change before the new state is
// durable, so an interrupted upgrade, or a copy of the directory from just before it, gives the same result.
func (s *slot) recordOwnFingerprint(entries []raftpb.Entry, metadata []byte) {
	state := &s.state
	if state.needsFingerprint && state.history == getLegacyHistory() && state.lost == (position{}) {
		content := metadata
		if len(entries) > 0 {
			content, _ = entries[len(entries)-1].Marshal()
		}
		hash := xxhash.Sum64(append(encodeStateVersion(state, firstFingerprintVersion), content...))
		state.addFingerprint(upgradeFingerprint{Node: s.env.self, Hash: hash})
	}
	state.needsFingerprint = false
}

// recordPeerFingerprints requires that the replica has joined its group, so that a refused mix of histories leaves no record.
func (r *replica) recordPeerFingerprints() {
	if r.log.state.history != getLegacyHistory() {
		return
	}
	for _, remote := range r.peers.known {
		if remote.report != nil {
			r.log.state.addFingerprint(remote.report.History.Fingerprint)
		}
	}
}

// entryDigest identifies the last entry of a replica that has yet to meet the others after its upgrade. The zero value means none.
type entryDigest struct {
	Position position
	// Hash is 0 if the entry is no longer in the log.
	Hash uint64
}

func (l *replicaLog) digestEntry(at position) entryDigest {
	if at.Index == l.memory.base.Index {
		return entryDigest{Position: at}
	}
	return entryDigest{at, xxhash.Sum64(l.memory.getEntriesAfter(at.Index - 1)[0].Data) | 1}
}

// mayBeOfAnotherHistory is true for data with getLegacyHistory until the replica has recorded a peer's fingerprint.
func (l *replicaLog) mayBeOfAnotherHistory() bool {
	return l.state.history == getLegacyHistory() && l.state.generation.IsUnverified && len(l.state.fingerprints) <= 1 && !l.isEmpty()
}

func (l *replicaLog) digestLastEntry() entryDigest {
	if !l.mayBeOfAnotherHistory() {
		return entryDigest{}
	}
	return l.digestEntry(l.memory.getLastPosition())
}

// mayOverwrite reports whether Raft could replace the log that ends in other by this one, which does not prove to continue it.
// The peer may only lag. The two cannot be told apart, so an operator must decide.
func (l *replicaLog) mayOverwrite(other entryDigest) bool {
	if other == (entryDigest{}) || !l.mayBeOfAnotherHistory() || isBehind(l.memory.getLastPosition(), other.Position) {
		return false
	}
	if !l.memory.hasPosition(other.Position) {
		return true
	}
	own := l.digestEntry(other.Position)
	return own.Hash != other.Hash && own.Hash != 0 && other.Hash != 0
}
