package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
)

// This file defines every byte that the package stores. No peer message uses these types, so the
// peer protocol can change freely. A change here needs a new version and new golden bytes.

// A version is the first byte of the encoding.
const (
	stateVersion      = 6 // version 1 ends after newestMembership, 2 before history, 3 before fingerprints, 4 before branches, and 5 before generation
	checkpointVersion = 4 // version 1 ends before history, 2 before branches, and 3 before generation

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

type storedGeneration generation.Generation

func (g *storedGeneration) Code(c *codec.Codec) {
	codec.Int(c, &g.Number)
	codec.Fixed64(c, &g.ID)
	codec.Fixed64(c, &g.Parent)
	codec.Int(c, &g.FirstTerm)
	codec.Slice(c, (*[]generation.Position)(&g.Base), func(c *codec.Codec, end *generation.Position) { (*storedPosition)(end).Code(c) })
	codec.Int(c, &g.HighestNode)
	codec.Bool(c, &g.AcceptsLoss)
	codec.Bool(c, &g.IsUnverified)
}

// storedBranch marks where an --unsafe flag of an earlier release has continued a log. base is zero until an entry of the branch is committed.
type storedBranch struct {
	id, term uint64
	base     storedPosition
}

func (b *storedBranch) Code(c *codec.Codec) {
	codec.Fixed64(c, &b.id)
	codec.Int(c, &b.term)
	b.base.Code(c)
}

// convertBranches returns the generation of data from an earlier release whose entries and membership end in lastTerm.
// A later branch without a base was only proposed. The sum of the IDs was part of the key of the watermarks.
func convertBranches(branches []storedBranch, lastTerm uint64) generation.Generation {
	result := generation.Generation{IsUnverified: true}
	for _, used := range branches {
		if used.term <= lastTerm || used.base != (storedPosition{}) {
			result.Number, result.ID, result.Base = used.term, result.ID+used.id, append(result.Base, generation.Position(used.base))
		}
	}
	return result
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
	branches           []storedBranch
	termEnds           []position
	generation         storedGeneration
	seal               uint64
	candidates         []model.NodeID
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
		codec.Slice(c, &s.branches, codec.Struct)
		codec.Slice(c, &s.termEnds, func(c *codec.Codec, value *position) { (*storedPosition)(value).Code(c) })
	}
	if s.version >= 6 {
		s.generation.Code(c)
		codec.Int(c, &s.seal)
		codec.Slice(c, &s.candidates, codec.Int[model.NodeID])
	}
}

func encodeState(state *durableState) []byte { return encodeStateVersion(state, stateVersion) }

func encodeStateVersion(state *durableState, version uint8) []byte {
	return codec.Marshal(&storedState{
		version: version, term: state.hardState.Term, vote: state.hardState.Vote, commit: state.hardState.Commit,
		newestMembership: storedMembership(state.newestMembership), truncated: storedPosition(state.truncated),
		isLossUnknown: state.lost == getUnknownPosition(), history: storedHistory(state.history), fingerprints: state.fingerprints,
		termEnds: state.termEnds, generation: storedGeneration(state.generation), seal: state.seal, candidates: state.candidates,
	})
}

// decodeState takes the term of the last stored entry, or 0.
func decodeState(encoded []byte, lastTerm uint64, state *durableState) error {
	stored := storedState{truncated: storedPosition(getInitialPosition()), history: storedHistory(getLegacyHistory())}
	if err := decodeVersioned(encoded, stateVersion, &stored); err != nil {
		return err
	}
	state.hardState = raftpb.HardState{Term: stored.term, Vote: stored.vote, Commit: stored.commit}
	state.newestMembership = membership(stored.newestMembership)
	state.truncated = position(stored.truncated)
	state.history = historyID(stored.history)
	state.fingerprints, state.termEnds = stored.fingerprints, stored.termEnds
	state.generation, state.seal, state.candidates = generation.Generation(stored.generation), stored.seal, stored.candidates
	if stored.version < 6 {
		state.generation = convertBranches(stored.branches, max(lastTerm, stored.truncated.Term, stored.newestMembership.Position.Term))
	}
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
	branches     []storedBranch
	generation   storedGeneration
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
		codec.Slice(c, &p.branches, codec.Struct)
	}
	if p.version >= 4 {
		p.generation.Code(c)
	}
}

func encodeCheckpoint(saved *checkpoint) []byte {
	return codec.Marshal(&storedCheckpoint{
		version: checkpointVersion, applied: storedPosition(saved.applied), membership: storedMembership(saved.membership), machineState: saved.machineState,
		history: storedHistory(saved.history), generation: storedGeneration(saved.generation),
	})
}

// decodeCheckpoint leaves decoded unchanged if it fails.
func decodeCheckpoint(encoded []byte, decoded *checkpoint) error {
	stored := storedCheckpoint{history: storedHistory(getLegacyHistory())}
	if err := decodeVersioned(encoded, checkpointVersion, &stored); err != nil {
		return fmt.Errorf("decode checkpoint: %w", err)
	}
	*decoded = checkpoint{position(stored.applied), membership(stored.membership), stored.machineState, historyID(stored.history), generation.Generation(stored.generation)}
	if stored.version < 4 {
		decoded.generation = convertBranches(stored.branches, stored.applied.Term)
	}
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
