package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/edgechase/edgechase/client"
)

// Outcome codes, as the client reports them.
const (
	committed        = "COMMITTED"
	rolledBack       = "ROLLED_BACK"
	deadlock         = "DEADLOCK"
	lockTimeout      = "LOCK_TIMEOUT"
	lockNotAvailable = "LOCK_NOT_AVAILABLE"
	canceled         = "CANCELED"
	unavailable      = "UNAVAILABLE"
	lockLost         = "LOCK_LOST"
	overloaded       = "OVERLOADED"
	outcomeUnknown   = "OUTCOME_UNKNOWN"
	conditionFailed  = "CONDITION_FAILED"
	snapshotExpired  = "SNAPSHOT_EXPIRED"
	keyReused        = "KEY_REUSED"
)

// timestamp is Unix time in microseconds.
type timestamp int64

var processStart = time.Now()

// readClock advances with the monotonic clock, so a wall clock step cannot reorder records.
func readClock() timestamp { return timestamp(processStart.UnixMicro()).add(time.Since(processStart)) }

func (t timestamp) add(duration time.Duration) timestamp {
	return t + timestamp(duration.Microseconds())
}

func (t timestamp) sub(earlier timestamp) time.Duration {
	return time.Duration(t-earlier) * time.Microsecond
}

// scenario is one line of a recording: the transactions of one plan, a group, or a feed of all groups.
type scenario struct {
	Kind string
	// MinVictims applies outside fault windows, and MaxVictims always.
	MinVictims, MaxVictims int
	Attempts               []*attempt `json:",omitempty"`
	Group                  *group     `json:",omitempty"`
	Feed                   *feed      `json:",omitempty"`
}

// attempt is everything that one transaction sent and received.
type attempt struct {
	// Label is unique in the run, and identifies the writer of a version.
	Label    string
	TxnID    string
	Priority uint8
	Age      uint64
	Calls    []*lockCall
	// Writes maps each written key to the sequence number of its new version.
	Writes        map[string]int `json:",omitempty"`
	FirstWriteKey string         `json:",omitempty"`
	// FinishStart is taken before Commit or Rollback, and is 0 if a lock call failed.
	FinishStart, End timestamp
	Outcome          string
	Error            string                `json:",omitempty"`
	Deadlock         *client.DeadlockError `json:",omitempty"`
	// IsDisconnected means that the recorder closed the client during the commit.
	IsDisconnected bool `json:",omitempty"`
	// LookupOutcome is the answer of LookUpOutcome, if it was called, and LookupEnd its time.
	LookupOutcome string    `json:",omitempty"`
	LookupEnd     timestamp `json:",omitempty"`
}

// lockRequest holds the arguments of a lock call.
type lockRequest struct {
	Keys []string
	// IsScan means a Scan whose prefix is the only key.
	IsScan      bool          `json:",omitempty"`
	IsExclusive bool          `json:",omitempty"`
	IsNoWait    bool          `json:",omitempty"`
	Timeout     time.Duration `json:",omitempty"`
	CancelDelay time.Duration `json:",omitempty"`
}

// lockCall is a request and its reply. Versions parallels Keys, and is empty if the call failed.
type lockCall struct {
	lockRequest
	Start, End timestamp
	Versions   []version `json:",omitempty"`
}

func (c *lockCall) isGranted() bool { return len(c.Versions) > 0 }

func (c *lockCall) hasKey(key string) bool { return slices.Contains(c.Keys, key) }

func (a *attempt) getStart() timestamp { return a.Calls[0].Start }

func (a *attempt) getLastCall() *lockCall { return a.Calls[len(a.Calls)-1] }

func (a *attempt) isCommitted() bool {
	return a.Outcome == committed || a.Outcome == outcomeUnknown && a.LookupOutcome == committed
}

// getAcknowledgmentTime returns when the recorder learned the outcome.
func (a *attempt) getAcknowledgmentTime() timestamp {
	if a.Outcome == outcomeUnknown {
		return a.LookupEnd
	}
	return a.End
}

// hasFaultOutcome reports whether the outcome is one that only a fault can cause.
func (a *attempt) hasFaultOutcome() bool {
	return a.Outcome == unavailable || a.Outcome == lockLost || a.Outcome == outcomeUnknown
}

func validateScenario(s *scenario) error {
	for index, a := range s.Attempts {
		if a == nil || len(a.Calls) == 0 || slices.ContainsFunc(a.Calls, func(call *lockCall) bool {
			return call == nil || call.isGranted() && len(call.Versions) != len(call.Keys)
		}) {
			return fmt.Errorf("attempt %d must have calls, each with no version or one per key", index)
		}
	}
	return validateGroup(s.Group)
}

// readJSONLines decodes and validates every record of the file at path.
func readJSONLines[T any](path string, validate func(*T) error) ([]*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var records []*T
	for decoder := json.NewDecoder(file); ; {
		record := new(T)
		if err = decoder.Decode(record); errors.Is(err, io.EOF) {
			return records, nil
		} else if err == nil {
			err = validate(record)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: record %d: %w", path, len(records)+1, err)
		}
		records = append(records, record)
	}
}
