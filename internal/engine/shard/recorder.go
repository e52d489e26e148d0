package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// recorder writes the event records of one shard.
type recorder struct {
	shard   model.ShardID
	context *loop.Context
	sink    *restatingSink
	// lastRecord keeps the argument of sink.Append off the heap.
	lastRecord eventlog.Record
	grantCount uint64
	// firstAbortAt is 0 until the first abort record. A sync does not cover earlier aborts, which a restart may have lost (P2).
	firstAbortAt model.Timestamp
}

// stampRecord sets lastRecord to record with the shard and the time.
func (r *recorder) stampRecord(record eventlog.Record) {
	r.lastRecord = record
	r.lastRecord.Shard = r.shard
	r.lastRecord.Timestamp = r.context.NextTimestamp()
	r.lastRecord.WallTime = r.context.WallTime()
	r.lastRecord.Monotonic = r.context.Now()
}

// append adds the shard and the time to record, appends it and returns its Timestamp.
func (r *recorder) append(record eventlog.Record) model.Timestamp {
	r.stampRecord(record)
	if !seededbug.IsActive(seededbug.MissingRecord) || record.Type != eventlog.Wait {
		r.sink.Append(&r.lastRecord)
	}
	if record.Type == eventlog.Abort && r.firstAbortAt == 0 {
		r.firstAbortAt = r.lastRecord.Timestamp
	}
	return r.lastRecord.Timestamp
}

// hasAppendedAbort reports whether this node's abort at abortedAt was made by the current process.
func (r *recorder) hasAppendedAbort(abortedAt model.Timestamp) bool {
	return r.firstAbortAt != 0 && abortedAt >= r.firstAbortAt
}

func (r *recorder) recordGrant(grant *lockRequest) { r.recordGrantAs(grant, 0) }

func (r *recorder) recordGrantAs(grant *lockRequest, subtype eventlog.Subtype) {
	r.grantCount++
	record := makeRequestRecord(eventlog.Grant, grant)
	record.Subtype = subtype
	grant.Since = r.append(record)
}

// recordRelease accepts model.OutcomeOpen for a transaction that another shard has yet to decide.
func (r *recorder) recordRelease(txn model.TxnID, outcome model.Outcome) {
	record := eventlog.Record{Type: eventlog.Release, Txn: txn, Outcome: outcome}
	if outcome == model.OutcomeOpen {
		record.Subtype = eventlog.ReleaseValidated
	}
	r.append(record)
}

// recordCarried restates a record that was first written at since.
func (r *recorder) recordCarried(record eventlog.Record, since model.Timestamp) {
	record.Carried, record.Since = true, since
	r.append(record)
}

func makeRequestRecord(recordType eventlog.Type, request *lockRequest) eventlog.Record {
	return eventlog.Record{
		Type: recordType, Txn: request.Txn.ID, Request: request.Number, Key: request.GetKey(), Mode: request.Mode,
	}
}

func makeWaitRecord(wait *lockRequest, priority uint8, age model.Timestamp) eventlog.Record {
	record := makeRequestRecord(eventlog.Wait, wait)
	record.Priority, record.Age, record.Class = priority, age, wait.Txn.State.className
	return record
}

// FlushEvents ends a loop iteration for the event log, and starts a new segment with the open tables.
func (s *Set) FlushEvents() {
	s.buffers.lockPool.Recycle(poisonTxn)
	if s.roundCount++; !s.options.Events.Flush() {
		return
	}
	for _, r := range s.replicas {
		if r == nil || r.getRecordedTable() == nil {
			continue
		}
		t := r.getRecordedTable()
		t.recordContent(true)
		for _, txn := range collectSortedIDs(t.victims.fences.Keys) {
			t.victims.recordFence(txn, true)
		}
	}
}

// recordContent restates the table's grants and waits, and returns the Timestamp of the last record.
func (t *table) recordContent(isNewSegment bool) model.Timestamp {
	events := t.env.recorder
	events.append(eventlog.Record{
		Type: eventlog.TableOpen, Carried: isNewSegment, Term: t.openTerm, Epoch: t.epoch, Voters: t.replica.group.GetReplicaNodes(),
	})
	for _, txn := range t.txns.shareAll() {
		if txn.State.isReleased() {
			continue
		}
		events.restateGrants(txn)
		if txn.State.phase == phasePrepared {
			events.recordCarried(eventlog.Record{Type: eventlog.Prepare, Txn: txn.ID}, 0)
		}
	}
	for wait := range t.txns.listWaits {
		description, _ := t.detector.GetWait(wait.Txn.ID)
		events.recordCarried(makeWaitRecord(wait, description.Priority, description.Age), wait.Since)
	}
	return events.lastRecord.Timestamp
}

// RecordCancel logs an operator's request to cancel txn or, with OutcomeCanceled, its success. It calls done once the record is durable.
func (s *Set) RecordCancel(txn model.TxnID, outcome model.Outcome, done func()) {
	record := &eventlog.Record{
		Type: eventlog.Cancel, Txn: txn, Outcome: outcome, Timestamp: s.options.Context.NextTimestamp(),
		WallTime: s.options.Context.WallTime(), Monotonic: s.options.Context.Now(),
	}
	s.options.Events.Append(record)
	s.options.Events.Sync(record.Timestamp, done)
}
