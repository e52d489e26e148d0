package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// This file defines every byte that the package stores. No peer message uses these types, so the
// peer protocol can change freely. A change here needs a new version and new golden bytes.

// A version is the first byte of the encoding.
const (
	stateVersion      = 5 // version 1 ends after newestMembership, 2 before history, 3 before fingerprints, and 4 before branches
	checkpointVersion = 3 // version 1 ends before history, and 2 before branches

	firstFingerprintVersion = 4
)

type storedPosition position

func (p *storedPosition) Code(c *codec.Codec) {
	codec.Int(c, &p.Term)
	codec.Int(c, &p.Index)
}

type storedHistory historyID

func (h *storedHistory) Code(c *codec.Codec) {
	codec.Fixed64(c, &h.Cluster)
	codec.Fixed64(c, &h.Shard)
}

type storedMembership membership

func (m *storedMembership) Code(c *codec.Codec) {
	(*storedPosition)(&m.Position).Code(c)
	for _, nodes := range []*[]model.NodeID{&m.Voters, &m.Learners, &m.Desired} {
		codec.Slice(c, nodes, codec.Int[model.NodeID])
	}
}

func codeStoredBranches(c *codec.Codec, branches *branchList) {
	codec.Slice(c, (*[]branch)(branches), func(c *codec.Codec, value *branch) {
		codec.Fixed64(c, &value.ID)
		codec.Int(c, &value.Term)
		(*storedPosition)(&value.Base).Code(c)
	})
}

// storedState is a durableState in storage.Log, which itself keeps the position of a partial loss.
type storedState struct {
	version            uint8
	term, vote, commit uint64
	newestMembership   storedMembership
	truncated          storedPosition
	isLossUnknown      bool
	history            storedHistory
	fingerprints       []upgradeFingerprint
	branches           branchList
	termEnds           []position
}

func (s *storedState) Code(c *codec.Codec) {
	codec.Int(c, &s.version)
	codec.Int(c, &s.term)
	codec.Int(c, &s.vote)
	codec.Int(c, &s.commit)
	s.newestMembership.Code(c)
	if s.version >= 2 {
		s.truncated.Code(c)
		codec.Bool(c, &s.isLossUnknown)
	}
	if s.version >= 3 {
		s.history.Code(c)
	}
	if s.version >= firstFingerprintVersion {
		codec.Slice(c, &s.fingerprints, func(c *codec.Codec, value *upgradeFingerprint) {
			codec.Int(c, &value.Node)
			codec.Fixed64(c, &value.Hash)
		})
	}
	if s.version >= 5 {
		codeStoredBranches(c, &s.branches)
		codec.Slice(c, &s.termEnds, func(c *codec.Codec, value *position) { (*storedPosition)(value).Code(c) })
	}
}

func encodeState(state *durableState) []byte { return encodeStateVersion(state, stateVersion) }

func encodeStateVersion(state *durableState, version uint8) []byte {
	return codec.Marshal(&storedState{
		version: version, term: state.hardState.Term, vote: state.hardState.Vote, commit: state.hardState.Commit,
		newestMembership: storedMembership(state.newestMembership), truncated: storedPosition(state.truncated),
		isLossUnknown: state.lost == getUnknownPosition(), history: storedHistory(state.history), fingerprints: state.fingerprints,
		branches: state.branches, termEnds: state.termEnds,
	})
}

func decodeState(encoded []byte, state *durableState) error {
	stored := storedState{truncated: storedPosition(getInitialPosition()), history: storedHistory(getLegacyHistory())}
	if err := decodeVersioned(encoded, stateVersion, &stored); err != nil {
		return err
	}
	state.hardState = raftpb.HardState{Term: stored.term, Vote: stored.vote, Commit: stored.commit}
	state.newestMembership = membership(stored.newestMembership)
	state.truncated = position(stored.truncated)
	state.history = historyID(stored.history)
	state.fingerprints, state.branches, state.termEnds = stored.fingerprints, stored.branches, stored.termEnds
	state.lost = position{}
	if stored.isLossUnknown {
		state.lost = getUnknownPosition()
	}
	return nil
}

// storedCheckpoint is the metadata of the rows in storage.Store. A snapshot carries it as opaque bytes.
type storedCheckpoint struct {
	version      uint8
	applied      storedPosition
	membership   storedMembership
	machineState []byte
	history      storedHistory
	branches     branchList
}

func (p *storedCheckpoint) Code(c *codec.Codec) {
	codec.Int(c, &p.version)
	p.applied.Code(c)
	p.membership.Code(c)
	codec.Bytes(c, &p.machineState)
	if p.version >= 2 {
		p.history.Code(c)
	}
	if p.version >= 3 {
		codeStoredBranches(c, &p.branches)
	}
}

func encodeCheckpoint(saved *checkpoint) []byte {
	return codec.Marshal(&storedCheckpoint{
		checkpointVersion, storedPosition(saved.applied), storedMembership(saved.membership), saved.machineState, storedHistory(saved.history), saved.branches,
	})
}

// decodeCheckpoint leaves decoded unchanged if it fails.
func decodeCheckpoint(encoded []byte, decoded *checkpoint) error {
	stored := storedCheckpoint{history: storedHistory(getLegacyHistory())}
	if err := decodeVersioned(encoded, checkpointVersion, &stored); err != nil {
		return fmt.Errorf("decode checkpoint: %w", err)
	}
	*decoded = checkpoint{position(stored.applied), membership(stored.membership), stored.machineState, historyID(stored.history), stored.branches}
	return nil
}

func decodeVersioned(encoded []byte, maxVersion uint8, value codec.Value) error {
	if len(encoded) > 0 && (encoded[0] == 0 || encoded[0] > maxVersion) {
		return fmt.Errorf("format version is %d, expected at most %d", encoded[0], maxVersion)
	}
	return codec.Unmarshal(encoded, value)
}

// encodeMembershipEntry returns a ConfChange entry, so that the library does not campaign while it is committed but unapplied.
func encodeMembershipEntry(proposed *membership) raftpb.Entry {
	data, err := (&raftpb.ConfChange{Context: codec.Marshal((*storedMembership)(proposed))}).Marshal()
	assertInvariant(err == nil, "a ConfChange can be encoded")
	return raftpb.Entry{Type: raftpb.EntryConfChange, Data: data}
}

// decodeMembershipEntry returns nil unless entry holds a valid membership.
func decodeMembershipEntry(entry *raftpb.Entry) *membership {
	if entry.Type != raftpb.EntryConfChange {
		return nil
	}
	var change raftpb.ConfChange
	decoded := new(membership)
	if change.Unmarshal(entry.Data) != nil || codec.Unmarshal(change.Context, (*storedMembership)(decoded)) != nil ||
		!decoded.isValid() {
		return nil
	}
	decoded.Position = getEntryPosition(entry)
	return decoded
}
