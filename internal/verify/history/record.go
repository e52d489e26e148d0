// Package history defines the evidence that is collected outside the nodes:
// what clients sent and received, and which faults were injected.
package history

import "github.com/edgechase/edgechase/internal/base/model"

// Attempt is every call and reply of one transaction attempt. A history file lists
// attempts in order of EndTime. Times are Unix microseconds: the client's wall clock
// at start-up plus its monotonic clock, so clock steps do not affect them.
type Attempt struct {
	Txn       model.TxnID // zero if no reply named it
	Label     string
	Priority  uint8
	StartTime int64
	Locks     []LockCall
	Writes    []model.Write // sent with the commit
	// Finish is the call that ended the attempt: "commit", "rollback", or "" if a lock call failed.
	Finish     string
	FinishTime int64 // when that call was made
	EndTime    int64
	Outcome    model.Outcome
	// CertificateID and Cycle (victim first) come from a deadlock error.
	CertificateID string
	Cycle         []model.TxnID
	// OmittedMemberCount is the number of members after Cycle that did not fit in the error.
	OmittedMemberCount int
	// ResumeNode, unless it is 0, got the last resume, of which no shard may have a record.
	ResumeNode model.NodeID
	// IsFinalRead marks the reads of written keys that follow the load.
	IsFinalRead bool
	// IsPipelined means that the commit call also took locks. If its reply was lost, LockPoint is 0, and an add to a row that
	// was not read has its delta in Writes. Each write then counts as a change, unless it has the value 0 or one that was read.
	IsPipelined bool
	// HasOnlyAddSteps means that the pipelined call put no value in a row that it locked.
	HasOnlyAddSteps bool
	// LockPoint is Reply.lock_point of the last call that took locks, or 0.
	LockPoint int64
	// Increments are the increment steps of a pipelined call, in order.
	Increments []Increment
	Request    Request
	// Reads has the rows that a snapshot returned. Its Finish is FinishSnapshot, and its begin call lasted from StartTime to FinishTime.
	Reads []model.Write
	// Feed is set if Finish is FinishFeed. Such a record is no transaction.
	Feed FeedRecord
}

// LockCall is one key of one lock call.
type LockCall struct {
	Key       string
	Mode      model.Mode
	Timeout   int64 // microseconds; 0 is unbounded
	NoWait    bool
	Canceled  bool // the client canceled the call
	StartTime int64
	EndTime   int64
	Granted   bool
	Value     model.Value // the stored value, if Granted; never the transaction's own write
}

// FaultFileName is the name of a fault schedule, which has one JSON Fault per line.
const FaultFileName = "faults.jsonl"

// Fault is one injected fault. Times are Unix microseconds.
type Fault struct {
	// Kind is a name from the --faults list, such as "kill" or "partition".
	Kind string `json:"kind"`
	// Nodes are the affected nodes; for a partition, those cut off from the rest.
	Nodes     []model.NodeID `json:"nodes"`
	StartTime int64          `json:"start_us"`
	// EndTime is when the network healed, or the process resumed or accepted connections again; 0 is never.
	EndTime int64 `json:"end_us"`
}
