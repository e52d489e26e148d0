package shard

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// maxFutureRefusals keeps IDs with a future Timestamp out of the half that a full refusalSet archives.
// Every commit would otherwise read the archive until that time.
const maxFutureRefusals = maxRestrictionCount / 16

// refusalSet has the transactions that this shard has reported as not committed while it did not have them.
//
// Such a transaction may still be on its way to its first lock here, so every commit checks this set. Only faults and lookups add to it.
// Its archive is never deleted: a refusal is final, and a floor in its place would end older transactions (P9).
//
// It also has the owner that repeats a pipelined call. An earlier one needs no token, and could otherwise commit a second time.
type refusalSet struct{ txns restrictionSet }

func (s *refusalSet) contains(id model.TxnID) bool { return s.txns.mayBeRevoked(id) }

func (s *refusalSet) getMinGeneration(id model.TxnID) uint8 {
	return s.txns.byTxn.Get(id).owner.Generation
}

func (s *refusalSet) mayRefuseOwner(id model.TxnID, owner model.Owner) bool {
	return owner.Generation < s.getMinGeneration(id) || id.Sequence <= s.txns.floor || !s.txns.isLoaded(id)
}

func (s *refusalSet) applyCommand(kind stored.Kind, id model.TxnID) {
	if kind == stored.SetRefusalFloor {
		s.txns.floor = id.Sequence
	} else {
		s.txns.add(id, restriction{isRevoked: true})
	}
}

// appendCommands archives the older refusals, and appends the commands that rebuild the set.
func (s *refusalSet) appendCommands(batch []byte, c *codec.Codec, now model.Timestamp) []byte {
	s.txns.archiveUnchanged(now)
	batch = stored.AppendCommand(batch, c, stored.SetRefusalArchive, model.TxnID{}, &s.txns.archive.ArchiveBody)
	batch = stored.AppendCommand(batch, c, stored.SetRefusalFloor, model.TxnID{Sequence: s.txns.floor}, nil)
	for _, id := range collectSortedIDs(s.txns.byTxn.Keys) {
		saved := s.txns.byTxn.Get(id)
		if saved.isRevoked {
			batch = stored.AppendCommand(batch, c, stored.Refuse, id, nil)
		}
		if saved.owner.Generation > 0 {
			batch = stored.AppendCommand(batch, c, stored.RefuseEarlierOwners, id, &stored.OwnerBody{Owner: saved.owner})
		}
	}
	return batch
}

// ensureRefusal reports whether id is refused. If not, it proposes the refusal, and calls retry once that is applied.
// The floor does not count, because that of the next leader may be lower.
func (p *commitPrimary) ensureRefusal(id model.TxnID, retry func()) (isRefused bool) {
	if p.state.refusals.txns.byTxn.Get(id).isRevoked || seededbug.IsActive(seededbug.NoRefusal) {
		return true
	}
	restrictor, isFuture := p.releaser.restrictor, id.Sequence > uint64(p.env.context.NextTimestamp())
	if !isFuture || p.state.refusals.txns.byTxn.Len()+len(restrictor.onApplied) < maxFutureRefusals {
		restrictor.propose(stored.Refuse, id, model.Owner{}, retry)
	}
	return false
}
