package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxLazyProposalDelay is how long a command that nobody waits for may wait for an entry to share.
	maxLazyProposalDelay = 50 * time.Millisecond
	// maxBatchBytes is the size at which buffered commands are proposed before the flush.
	maxBatchBytes = 256 << 10
)

// propose buffers a command for this iteration's entry. body may be nil.
func (t *table) propose(kind commandKind, txn model.TxnID, body codec.Value) {
	t.isBatchUrgent = true
	t.proposeLazily(kind, txn, body)
}

// proposeLazily buffers a command for the next entry, which comes within maxLazyProposalDelay.
func (t *table) proposeLazily(kind commandKind, txn model.TxnID, body codec.Value) {
	t.batch = appendCommand(t.batch, &t.codec, kind, txn, body)
	t.markDirty()
	if len(t.batch) >= maxBatchBytes {
		t.proposeBatch()
		t.batch = nil
	}
}

func (t *table) proposeBatch() {
	if len(t.batch) > 0 && t.isCurrent() {
		t.unappliedBytes += len(t.batch)
		t.group.Propose(slices.Clone(t.batch))
	}
	t.batch, t.isBatchUrgent = t.batch[:0], false
}

// finishCommand continues the work that waited for a command to be applied.
func (t *table) finishCommand(kind commandKind, txn model.TxnID) {
	switch kind {
	case commandCommit:
		t.finishCommit(t.txns[txn])
	case commandPrepare:
		t.finishPrepare(txn)
	case commandCommitPrepared:
		t.finishCommitPrepared(txn)
	case commandFence, commandCertify:
		callback := t.onApplied[0]
		t.onApplied = t.onApplied[1:]
		callback()
	default:
	}
}
