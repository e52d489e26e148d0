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
	// StateResuming has moved here from another coordinator, and waits for its shards to accept that.
	StateResuming TxnState = "resuming"
	// StateEnded is also the state of an ID that the coordinator never issued.
	StateEnded TxnState = "ended"
)

// TxnDescription is a coordinator's view of one transaction. In StateEnded, only ID and State are set.
type TxnDescription struct {
	ID          model.TxnID `json:"txn_id"`
	State       TxnState    `json:"state"`
	Label       string      `json:"label"`
	Class       string      `json:"class"`
	Priority    uint8       `json:"priority"`
	OpenSeconds float64     `json:"open_seconds"`
	// StateSeconds is the duration of the pending call or of the idle period.
	StateSeconds float64 `json:"state_seconds"`
	// Begin orders transactions by their first calls, which their IDs do not.
	Begin model.Timestamp `json:"begin,omitempty"`
	// Node coordinates the transaction. After a resume it may differ from the node in ID.
	Node model.NodeID `json:"node"`
	// ResumeCount tells the current coordinator from an earlier one that still has the transaction.
	ResumeCount uint32          `json:"resume_count"`
	HeldShards  []model.ShardID `json:"held_shards,omitempty"`
}

// DescribeTxn returns the current state of transaction id.
func (c *Coordinator) DescribeTxn(id model.TxnID) TxnDescription {
	txn := c.txns.find(id)
	if txn == nil {
		return TxnDescription{ID: id, State: StateEnded}
	}
	description := TxnDescription{
		ID: id, State: StateIdle, Label: txn.profile.label, Class: txn.profile.class, Priority: txn.profile.priority, Begin: txn.profile.begin,
		OpenSeconds:  time.Duration(c.Context.NextTimestamp() - txn.profile.begin).Seconds(),
		StateSeconds: (c.Context.Now() - txn.limits.periodStart).Seconds(),
		Node:         c.Context.Node, ResumeCount: uint32(txn.owner.Generation),
	}
	switch {
	case txn.lifecycle.isResuming():
		description.State = StateResuming
	case txn.lifecycle.isDelayed():
		description.State = StateDelayed
	case txn.lifecycle.hasLockCall(), txn.lifecycle.isPreparingAhead():
		description.State = StateLocking
	case txn.lifecycle.isCommitting():
		description.State = StateCommitting
	}
	description.HeldShards = txn.held.appendShards(description.HeldShards)
	return description
}

// CancelTxn ends transaction id as CANCELED, unless it has begun to commit or is already a victim.
// done runs once the end is final. It receives OutcomeUnknown if another coordinator may continue
// the transaction, and OutcomeOpen if id is not open.
func (c *Coordinator) CancelTxn(id model.TxnID, done func(model.Outcome)) {
	if txn := c.txns.find(id); txn != nil {
		c.cancels.cancelForOperator(txn, done)
	} else {
		done(model.OutcomeOpen)
	}
}
