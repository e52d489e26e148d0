package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/client"
)

// Kinds of action.
const (
	readAction         = "read"
	putAction          = "put"
	deleteAction       = "delete"
	expectAbsentAction = "expect-absent"
	addAction          = "add"
	incrementAction    = "increment"
	scanAction         = "scan"
	skipLockedAction   = "skip-locked"
)

// Interfaces through which an operation runs.
const (
	sessionAPI    = "session"
	idempotentAPI = "idempotent"
	snapshotAPI   = "snapshot"
)

// group is the record of concurrent operations on a few rows that nothing else uses.
// It is small enough for a search of all serial orders.
type group struct {
	// Name follows groupInfix in each key of the group.
	Name string
	// CounterLimit is the largest value that any step allows a counter to have. The least is 0.
	CounterLimit int64
	// Operations ends with a read of all rows, after the run's other operations have ended.
	Operations []*operation
}

const (
	groupInfix   = "/group/"
	counterInfix = "/counter/"
	// largeRowInfix sorts between the bookings and the counters.
	largeRowInfix = "/bulk/"
)

func getGroupName(key string) string {
	_, suffix, _ := strings.Cut(key, groupInfix)
	name, _, _ := strings.Cut(suffix, "/")
	return name
}

func isCounterKey(key string) bool { return strings.Contains(key, counterInfix) }

// row is a key and its decoded value: a counter's number, or the label of the row's writer.
type row struct{ Key, Value string }

// action is one call or step of an operation, and its result. An empty value is an absent row.
type action struct {
	Kind string
	// Key is the prefix of a scan.
	Key              string
	Value            string             `json:",omitempty"`
	Delta            int64              `json:",omitempty"`
	Minimum, Maximum *int64             `json:",omitempty"`
	IsExclusive      bool               `json:",omitempty"`
	Range            client.ScanOptions `json:",omitzero"`

	// HasResult means that the store has returned Result or Rows.
	HasResult bool `json:",omitempty"`
	// Result is the value that a read or a failed step found, or the sum of an add.
	Result string `json:",omitempty"`
	Rows   []row  `json:",omitempty"`
	// HasFailed marks the step that a CONDITION_FAILED names.
	HasFailed bool `json:",omitempty"`
}

func (a *action) isArithmetic() bool { return a.Kind == addAction || a.Kind == incrementAction }

func (a *action) isWrite() bool {
	return a.Kind == putAction || a.Kind == deleteAction || a.isArithmetic()
}

// operation is one transaction, one snapshot, or all calls with one idempotency key.
type operation struct {
	Label, API string
	TxnID      string `json:",omitempty"`
	Actions    []action
	// AbortedActions are those of the attempts that RunTransaction has retried.
	AbortedActions []action `json:",omitempty"`
	// Acknowledgment is when the outcome was known, or the snapshot open. A snapshot's reads last until End.
	Start, Acknowledgment, End timestamp
	// CommitStart is taken before a session's commit call.
	CommitStart timestamp `json:",omitempty"`
	// CancelDelay, if positive, is the timeout of the commit call.
	CancelDelay time.Duration `json:",omitempty"`
	Outcome     string
	Error       string                `json:",omitempty"`
	Deadlock    *client.DeadlockError `json:",omitempty"`
	// LookupOutcome resolves an OUTCOME_UNKNOWN.
	LookupOutcome string `json:",omitempty"`
	// Replies has one element for each idempotent call, in the order of their ends.
	Replies []reply `json:",omitempty"`
}

func (o *operation) isCommitted() bool { return o.Outcome == committed || o.LookupOutcome == committed }

// getEarliestEffect returns when the operation can first take effect. A transaction keeps its locks until its commit,
// so its reads must still be current then (P6).
func (o *operation) getEarliestEffect() timestamp { return max(o.Start, o.CommitStart) }

func (o *operation) hasWrites() bool {
	return o.isCommitted() && slices.ContainsFunc(o.Actions, func(a action) bool { return a.isWrite() })
}

// isSerialized reports whether the store promises that the operation's results are those of one instant.
// The reads of a snapshot stay right if a later one fails.
func (o *operation) isSerialized() bool {
	return o.isCommitted() || o.Outcome == conditionFailed || o.API == snapshotAPI
}

// reply is the result of one idempotent call.
type reply struct {
	// NodeIndex is the index of the only address that the call's client has.
	NodeIndex  int
	Start, End timestamp
	Timeout    time.Duration
	// HasOtherSteps means that the call reused the idempotency key with other steps.
	HasOtherSteps bool `json:",omitempty"`
	Outcome       string
	Error         string `json:",omitempty"`
	IsRepeated    bool   `json:",omitempty"`
	// Digest covers the transaction ID, the lock point, the rows and the failed step.
	Digest string `json:",omitempty"`
}

func (r *reply) isFinal() bool { return r.Outcome == committed || r.Outcome == conditionFailed }

// feed is everything that one consumer has stored, over all its restarts.
type feed struct {
	Label  string
	Prefix string `json:",omitempty"`
	// IsTransactional means ReadTransactions instead of ReadChanges.
	IsTransactional bool `json:",omitempty"`
	// SnapshotLabel names the operation whose cursor the feed continues, and limits the feed to its group.
	// Without it, the feed began before all operations.
	SnapshotLabel string `json:",omitempty"`
	Batches       []feedBatch
	// Error is set if the consumer did not reach the end of the run or group.
	Error string `json:",omitempty"`
}

// feedBatch is one batch of a feed. Times are Unix nanoseconds of the cluster, and 0 is unknown.
type feedBatch struct {
	// IsRestart marks the first batch of a loop over the feed.
	IsRestart    bool `json:",omitempty"`
	ResolvedTime int64
	Changes      []change `json:",omitempty"`
}

// change is a client.Change with a decoded value.
type change struct {
	row
	TxnID      string
	CommitTime int64
	Delta      *int64 `json:",omitempty"`
}

func validateGroup(g *group) error {
	if g != nil && (len(g.Operations) == 0 || slices.Contains(g.Operations, nil)) {
		return fmt.Errorf("group %q must have operations, none of them null", g.Name)
	}
	return nil
}
