package model

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// RestorePhase is the progress of one shard in a restore. The numbers are those of the public API and of stored formats.
type RestorePhase uint8

// Phases, in order. No shard enters RestoreLoading before all are in RestoreReserved and empty,
// and none leaves it before all have their rows.
const (
	RestoreNone RestorePhase = iota
	// RestoreReserved refuses transactions and snapshots.
	RestoreReserved
	// RestoreLoading also accepts rows.
	RestoreLoading
	// RestoreEnded follows RestoreLoading, and RestoreCanceled follows or overtakes RestoreReserved. Both serve.
	RestoreEnded
	RestoreCanceled
)

// RestoreDecisionShard decides whether a restore loads or is canceled. The other shards only follow its state.
const RestoreDecisionShard ShardID = 0

// RestoreState is the replicated state of a shard's last restore.
type RestoreState struct {
	// Run counts the cluster's restores, so that a late request of an earlier one has no effect.
	Run uint64
	// Source is a checksum of the input, so that an interrupted restore continues only with the same rows.
	Source uint64
	Phase  RestorePhase
}

// IsIncomplete reports whether the shard must refuse transactions and snapshots.
func (s RestoreState) IsIncomplete() bool {
	return s.Phase == RestoreReserved || s.Phase == RestoreLoading
}

// WithPhase returns the state of the same run in phase.
func (s RestoreState) WithPhase(phase RestorePhase) RestoreState {
	s.Phase = phase
	return s
}

// HasBegunToLoad reports whether s is RestoreLoading or RestoreEnded in the run of other.
func (s RestoreState) HasBegunToLoad(other RestoreState) bool {
	return s == other.WithPhase(RestoreLoading) || s == other.WithPhase(RestoreEnded)
}

// IsBehind reports whether s precedes other, which is incomplete or zero.
func (s RestoreState) IsBehind(other RestoreState) bool {
	return s.Run < other.Run || s.Run == other.Run && s.Phase < other.Phase
}

// CanAdvanceTo reports whether next may directly follow s.
func (s RestoreState) CanAdvanceTo(next RestoreState) bool {
	switch {
	case next.Run != s.Run || next.Source != s.Source:
		return next.Run > s.Run && s.Phase != RestoreLoading && (next.Phase == RestoreReserved || next.Phase == RestoreCanceled)
	case s.Phase == RestoreReserved:
		return next.Phase == RestoreLoading || next.Phase == RestoreCanceled
	default:
		return s.Phase == RestoreLoading && next.Phase == RestoreEnded
	}
}

// Code implements codec.Value.
func (s *RestoreState) Code(c *codec.Codec) {
	codec.Int(c, &s.Run)
	codec.Fixed64(c, &s.Source)
	codec.Int(c, &s.Phase)
}

// DescribeIncompleteRestore returns the cause that a shard in an incomplete restore gives for a refusal.
func DescribeIncompleteRestore(shard ShardID) string {
	return fmt.Sprintf("shard %d is in a restore or import that has not finished; if that was interrupted, run it again", shard)
}
