package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandlers[wire.KindFailureQuery] = (*Set).deliverFailureQuery
	setTableHandler(func(t *table, message *wire.RevocationRequest) { t.claims.handleRevocationRequest(message) })

	setApplier(func(r *replica, kind stored.Kind, txn model.TxnID, body []byte) error {
		r.state.restrictions.applyOwnerCommand(kind, txn, decodeBody(r.buffers, body, &r.buffers.decoded.owner))
		return nil
	}, stored.Revoke, stored.SetOwner, stored.Cancel, stored.RefuseResumes)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		r.state.restrictions.add(txn, restriction{votedEpoch: decodeBody(r.buffers, body, new(stored.EpochBody)).Epoch})
		return nil
	}, stored.KeepVote)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.endedTokens.addTokens(decodeBody(r.buffers, body, &r.buffers.decoded.tokens).Tokens)
		return nil
	}, stored.EndTokens)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.endedTokens.restoreRanges(decodeBody(r.buffers, body, new(stored.EndedTokensBody)))
		return nil
	}, stored.SetEndedTokens)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, _ []byte) error {
		r.state.restrictions.add(txn, restriction{isRepeated: true})
		return nil
	}, stored.KeepRepetition)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		r.state.restrictions.add(txn, restriction{resumePoint: decodeBody(r.buffers, body, new(stored.ResumePointBody)).Point})
		return nil
	}, stored.KeepResumePoint)
	setApplier(func(r *replica, kind stored.Kind, txn model.TxnID, _ []byte) error {
		r.state.refusals.applyCommand(kind, txn)
		return nil
	}, stored.Refuse, stored.SetRefusalFloor)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		r.state.refusals.txns.add(txn, restriction{owner: decodeBody(r.buffers, body, &r.buffers.decoded.owner).Owner})
		return nil
	}, stored.RefuseEarlierOwners)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.restrictions.floor = decodeBody(r.buffers, body, new(stored.FloorBody)).Sequence
		r.state.restrictions.archive.DeletedBy = r.context.NextTimestamp() // Earlier releases save no stored.SetRestrictionArchive.
		return nil
	}, stored.SetClaimFloor)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		decodeBody(r.buffers, body, &r.state.restrictions.archive.ArchiveBody)
		return nil
	}, stored.SetRestrictionArchive)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		decodeBody(r.buffers, body, &r.state.refusals.txns.archive.ArchiveBody)
		return nil
	}, stored.SetRefusalArchive)

	setFinisher(func(t *table, _ stored.Kind, _ model.TxnID) { t.restrictor.finishCommand() },
		stored.Revoke, stored.SetOwner, stored.Cancel, stored.RefuseResumes, stored.Refuse, stored.RefuseEarlierOwners)
}
