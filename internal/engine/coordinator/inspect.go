package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// TxnState says what a transaction is doing.
type TxnState string

// Transaction states.
const (
	// StateIdle waits for the client's next call.
	StateIdle       TxnState = "idle"
	StateLocking    TxnState = "locking"
	StateCommitting TxnState = "committing"
	// StateDelayed waits for admission control, before its first lock request.
	StateDelayed TxnState = "delayed"
	// StateEnded is also the state of an ID that the coordinator never issued.
	StateEnded TxnState = "ended"
)

// TxnDescription is a coordinator's view of one transaction. In StateEnded, only ID and State are set.
type TxnDescription struct {
	ID          model.TxnID     `json:"txn_id"`
	State       TxnState        `json:"state"`
	Label       string          `json:"label"`
	Priority    uint8           `json:"priority"`
	OpenSeconds float64         `json:"open_seconds"`
	HeldShards  []model.ShardID `json:"held_shards,omitempty"`
}

// DescribeTxn returns the current state of transaction id.
func (c *Coordinator) DescribeTxn(id model.TxnID) TxnDescription {
	txn := c.txns.find(id)
	if txn == nil {
		return TxnDescription{ID: id, State: StateEnded}
	}
	description := TxnDescription{
		ID: id, State: StateIdle, Label: txn.label, Priority: txn.priority,
		OpenSeconds: time.Duration(uint64(c.Context.NextTimestamp()) - id.Sequence).Seconds(),
	}
	switch {
	case txn.isDelayed():
		description.State = StateDelayed
	case txn.hasLockCall():
		description.State = StateLocking
	case txn.isCommitting():
		description.State = StateCommitting
	}
	for index := range txn.participants {
		description.HeldShards = append(description.HeldShards, txn.participants[index].shard)
	}
	return description
}

// CancelTxn ends transaction id as CANCELED, unless it has begun to commit or is already a victim.
// getOutcome returns OutcomeOpen until the transaction has ended. It is nil if id is not open.
func (c *Coordinator) CancelTxn(id model.TxnID) (getOutcome func() model.Outcome) {
	txn := c.txns.find(id)
	if txn == nil {
		return nil
	}
	c.locks.abort(txn, model.OutcomeCanceled)
	return func() model.Outcome { return txn.outcome }
}
