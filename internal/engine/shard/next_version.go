//go:build nextversion

package shard

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// Examples of new command kinds, on which the previous release panics. Their TxnID.Sequence is clusterversion.NextCommandMarker.
const (
	// kindCountEntry (nextVersionState) has the count that includes its own entry.
	kindCountEntry stored.Kind = 254
	// kindSetEntryCount (nextVersionState) occurs only in saved states.
	kindSetEntryCount stored.Kind = 255
)

// nextVersionState is an example of new replicated state. Each replica checks its count against the leader's, and panics on a difference.
type nextVersionState struct{ entryCount uint64 }

func (s *nextVersionState) Code(c *codec.Codec) { codec.Int(c, &s.entryCount) }

func init() {
	setApplier(func(r *replica, kind stored.Kind, _ model.TxnID, body []byte) error {
		if seededbug.IsActive(seededbug.ApplyByVersion) && r.context.ClusterVersion < clusterversion.Highest {
			return nil
		}
		previous := r.state.next
		if r.state.next = *decodeBody(r.buffers, body, new(nextVersionState)); kind == kindCountEntry && r.state.next.entryCount != previous.entryCount+1 {
			return fmt.Errorf("entry count is %d after %d", r.state.next.entryCount, previous.entryCount)
		}
		return nil
	}, kindCountEntry, kindSetEntryCount)
}

// appendProposal runs on a proposer's copy of the state. Only here does the active version matter.
func (s *nextVersionState) appendProposal(batch []byte, env *environment) []byte {
	if env.context.ClusterVersion < clusterversion.Highest && !seededbug.IsActive(seededbug.EarlyFormat) {
		return batch
	}
	s.entryCount++
	return stored.AppendCommand(batch, &env.buffers.codec, kindCountEntry, model.TxnID{Sequence: clusterversion.NextCommandMarker}, s)
}

// appendSaved depends on the state alone, because a replica can apply the new command before its node activates the version.
func (s *nextVersionState) appendSaved(batch []byte, c *codec.Codec) []byte {
	if s.entryCount == 0 {
		return batch
	}
	return stored.AppendCommand(batch, c, kindSetEntryCount, model.TxnID{Sequence: clusterversion.NextCommandMarker}, s)
}
