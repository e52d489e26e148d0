package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

func init() {
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		if r.state.epoch == 0 && !r.state.isFromFirstRelease {
			r.state.outcomeFloor = max(r.state.outcomeFloor, r.state.clockBound) // This entry has set clockBound to its own time.
		}
		handover, parts := r.state.handover, r.state.handoverParts
		r.state.handover, r.state.handoverParts = nil, nil
		r.state.endWitnesses(handover == nil)
		if handover == nil {
			r.state.endedTokens.startEpoch()
		}
		return r.handleOpenApplied(decodeBody(r.buffers, body, new(stored.OpenBody)).Term, handover, parts)
	}, stored.Open)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.handoverParts = append(r.state.handoverParts, body)
		return nil
	}, stored.KeepHandoverPart)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.handover = body
		r.handleHandoverApplied()
		return nil
	}, stored.Handover)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, _ []byte) error {
		r.state.clockBound = max(r.state.clockBound, model.Timestamp(txn.Sequence))
		return nil
	}, stored.AdvanceClock)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.leaseExtension = decodeBody(r.buffers, body, new(stored.LeaseExtensionBody)).Extension
		return nil
	}, stored.SetLeaseExtension)
	setApplier(func(r *replica, kind stored.Kind, _ model.TxnID, body []byte) error {
		if lease := decodeBody(r.buffers, body, new(stored.LeaseBody)).Lease; kind == stored.SetLease || lease > r.state.longestLease {
			r.state.longestLease = lease
		}
		return nil
	}, stored.RaiseLease, stored.SetLease)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.epoch = decodeBody(r.buffers, body, new(stored.EpochBody)).Epoch
		return nil
	}, stored.SetEpoch)

	setFinisher(func(t *table, _ stored.Kind, _ model.TxnID) { t.lease.finishCommand() }, stored.SetLeaseExtension)
}
