package deadlock

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// SearchState is what probes have left on one shard: ranks and path segments. A host that moves a
// lock table should move this too. Without it, detection of every cycle through the shard starts
// again, and a series of moves delays a long cycle for as long as it lasts.
type SearchState struct {
	waits []savedWait
}

type savedWait struct {
	id                WaitID
	vertex            vertexID
	rank              Rank
	highestOriginRank Rank
	segments          []pathSegment
}

// GetSearchState returns the state for RestoreWaits.
func (d *Detector) GetSearchState() (state SearchState) {
	for _, txn := range slices.SortedFunc(d.graph.waits.Keys, TxnID.Compare) {
		wait := d.graph.waits.Get(txn)
		lock := wait.vertex
		state.waits = append(state.waits,
			savedWait{wait.ID, lock.id, lock.rank, lock.highestOriginRank, slices.Clone(wait.segments)})
	}
	return state
}

// RestoreWaits calls addWaits, which must pass each wait of a moved lock table to
// AddWait, and continues the searches that state describes.
func (d *Detector) RestoreWaits(state SearchState, addWaits func()) {
	d.isRestoring = true
	addWaits()
	d.isRestoring = false
	for _, saved := range state.waits {
		if wait := d.graph.findWait(saved.id); wait != nil {
			lock := wait.vertex
			lock.id = saved.vertex
			lock.rank = saved.rank
			lock.highestOriginRank = saved.highestOriginRank
			wait.segments = slices.Clone(saved.segments)
		}
	}
	for _, txn := range slices.SortedFunc(d.graph.waits.Keys, TxnID.Compare) {
		d.chaser.restoreRankOrder(d.graph.waits.Get(txn), 0)
	}
	d.repairer.repair() // replaces the launches that were scheduled before the move
}

// AppendBinary appends the encoding of the state to buffer.
func (s *SearchState) AppendBinary(buffer []byte) ([]byte, error) {
	return new(codec.Codec).Append(buffer, s), nil
}

// UnmarshalBinary decodes the output of AppendBinary. It does not retain data.
func (s *SearchState) UnmarshalBinary(data []byte) error { return codec.Unmarshal(data, s) }

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (s *SearchState) Code(c *codec.Codec) {
	codec.Slice(c, &s.waits, func(c *codec.Codec, wait *savedWait) {
		wait.id.Code(c)
		wait.vertex.code(c)
		codec.Fixed64(c, &wait.rank)
		codec.Fixed64(c, &wait.highestOriginRank)
		codec.Slice(c, &wait.segments, func(c *codec.Codec, segment *pathSegment) {
			codec.Fixed64(c, &segment.originRank)
			segment.path.code(c)
		})
	})
}
