package history

import (
	"encoding/json"
	"errors"
	"io"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/model"
)

type attemptJSON struct {
	Txn           model.TxnID   `json:"txn_id,omitzero"`
	Label         string        `json:"label"`
	Priority      uint8         `json:"priority"`
	StartTime     int64         `json:"start_us"`
	Locks         []lockJSON    `json:"locks,omitempty"`
	Writes        []writeJSON   `json:"writes,omitempty"`
	Increments    []Increment   `json:"increments,omitempty"`
	Request       Request       `json:"request,omitzero"`
	Reads         []writeJSON   `json:"reads,omitempty"`
	Feed          FeedRecord    `json:"feed,omitzero"`
	Finish        string        `json:"finish,omitempty"`
	IsPipelined   bool          `json:"pipelined,omitempty"`
	HasOnlyAdds   bool          `json:"only_add_steps,omitempty"`
	LockPoint     int64         `json:"lock_point,omitempty"`
	FinishTime    int64         `json:"finish_us,omitempty"`
	EndTime       int64         `json:"end_us"`
	Outcome       string        `json:"outcome"`
	CertificateID string        `json:"certificate_id,omitempty"`
	Cycle         []model.TxnID `json:"cycle,omitempty"`
	OmittedCount  int           `json:"omitted_member_count,omitempty"`
	ResumeNode    model.NodeID  `json:"resume_node,omitempty"`
	IsFinalRead   bool          `json:"final_read,omitempty"`
}

type lockJSON struct {
	Key       string  `json:"key"`
	Mode      string  `json:"mode"`
	Timeout   int64   `json:"timeout_us,omitempty"`
	NoWait    bool    `json:"no_wait,omitempty"`
	Canceled  bool    `json:"canceled,omitempty"`
	StartTime int64   `json:"start_us"`
	EndTime   int64   `json:"end_us"`
	Granted   bool    `json:"granted"`
	Value     *string `json:"value"`
}

type writeJSON struct {
	Key   string  `json:"key"`
	Value *string `json:"value"`
}

// MarshalJSON returns the readable form of the attempt. Keys and values use Go's
// string escapes, so that bytes outside UTF-8 are kept; a missing row is null.
func (a *Attempt) MarshalJSON() ([]byte, error) {
	form := attemptJSON{
		Txn: a.Txn, Label: a.Label, Priority: a.Priority, StartTime: a.StartTime,
		Feed: a.Feed, Finish: a.Finish, FinishTime: a.FinishTime, EndTime: a.EndTime, Outcome: a.Outcome.String(),
		CertificateID: a.CertificateID, Cycle: a.Cycle, OmittedCount: a.OmittedMemberCount, ResumeNode: a.ResumeNode,
		IsFinalRead: a.IsFinalRead, IsPipelined: a.IsPipelined, HasOnlyAdds: a.HasOnlyAddSteps, LockPoint: a.LockPoint,
		Increments: escapeIncrements(a.Increments), Request: Request{escapeBytes(a.Request.Key), a.Request.ResultHashes},
	}
	for _, call := range a.Locks {
		form.Locks = append(form.Locks, lockJSON{
			Key: escapeBytes(call.Key), Mode: call.Mode.String(), Timeout: call.Timeout, NoWait: call.NoWait,
			Canceled: call.Canceled, StartTime: call.StartTime, EndTime: call.EndTime,
			Granted: call.Granted, Value: escapeValue(call.Value),
		})
	}
	for _, write := range a.Writes {
		form.Writes = append(form.Writes, writeJSON{Key: escapeBytes(write.Key), Value: escapeValue(write.Value)})
	}
	for _, read := range a.Reads {
		form.Reads = append(form.Reads, writeJSON{Key: escapeBytes(read.Key), Value: escapeValue(read.Value)})
	}
	return json.Marshal(form)
}

// MarshalJSON escapes the key and the value like those of an Attempt.
func (c *Change) MarshalJSON() ([]byte, error) {
	form := struct {
		writeJSON
		Txn             model.TxnID `json:"txn_id,omitzero"`
		CommitTimestamp int64       `json:"commit_timestamp,omitempty"`
		Delta           *int64      `json:"delta,omitempty"`
	}{writeJSON{escapeBytes(c.Key), escapeValue(c.Value)}, c.Txn, c.CommitTimestamp, nil}
	if c.IsIncrement {
		form.Delta = &c.Delta
	}
	return json.Marshal(form)
}

func escapeBytes(data string) string {
	quoted := strconv.Quote(data)
	return quoted[1 : len(quoted)-1]
}

func escapeValue(value model.Value) *string {
	if !value.Exists {
		return nil
	}
	return new(escapeBytes(string(value.Data)))
}

// Dump converts the history in input to JSON Lines: the header, then one line per attempt.
func Dump(output io.Writer, input io.Reader) error {
	reader, err := NewReader(input)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(output)
	for err = encoder.Encode(reader.Header); err == nil; {
		var attempt *Attempt
		if attempt, err = reader.Next(); err == nil {
			err = encoder.Encode(attempt)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
