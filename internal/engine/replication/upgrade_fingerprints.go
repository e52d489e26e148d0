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
