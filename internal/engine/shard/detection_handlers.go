package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setTableHandler(func(t *table, detection *wire.ShardDetection) {
		t.detector.HandleMessage(detection.Message)
		t.waits.handleProbe(detection.GetTxn())
	})

	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		r.state.fences[txn] = body
		r.state.restrictions.add(txn, restriction{isRevoked: true})
		return nil
	}, stored.Fence)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, _ []byte) error {
		delete(r.state.fences, txn)
		return nil
	}, stored.LiftFence)
	setApplier(func(r *replica, _ stored.Kind, txn model.TxnID, body []byte) error {
		return r.storeCertificate(txn, decodeBody(r.buffers, body, &r.buffers.decoded.certify).Certificate)
	}, stored.Certify)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.storeEvidence(decodeBody(r.buffers, body, &r.buffers.decoded.evidence))
		return nil
	}, stored.KeepEvidence)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		r.state.isFromFirstRelease = true
		return r.restoreRetention(body, (*stored.RetentionV1)(&r.state.retention))
	}, stored.SetRetentionV1)
	setApplier(func(r *replica, _ stored.Kind, _ model.TxnID, body []byte) error {
		return r.restoreRetention(body, &r.state.retention)
	}, stored.SetRetention)

	setFinisher(func(t *table, _ stored.Kind, _ model.TxnID) { t.victims.finishCommand() }, stored.Fence, stored.Certify)
}
