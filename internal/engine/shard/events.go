package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// FlushEvents ends a loop iteration for the event log, and starts a new segment with the open tables.
func (s *Set) FlushEvents() {
	if !s.Events.Flush() {
		return
	}
	for _, r := range s.replicas {
		if r == nil || r.getRecordedTable() == nil {
			continue
		}
		t := r.getRecordedTable()
		t.recordContent(true)
		for _, txn := range sortTxnIDs(t.fences) {
			t.recordFence(txn, true)
		}
	}
}

// appendEvent adds the shard and the time to record, appends it and returns its Timestamp.
func (r *replica) appendEvent(record eventlog.Record) model.Timestamp {
	r.record = record
	r.record.Shard = r.id
	r.record.Timestamp = r.Context.NextTimestamp()
	r.record.WallTime = r.Context.WallTime()
	r.record.Monotonic = r.Context.Now()
	if !seededbug.IsActive(seededbug.MissingRecord) || record.Type != eventlog.Wait {
		r.Events.Append(&r.record)
	}
	return r.record.Timestamp
}

func makeRequestRecord(recordType eventlog.Type, request *lockRequest) eventlog.Record {
	return eventlog.Record{
		Type: recordType, Txn: request.Txn.ID, Request: request.Number, Key: request.GetKey(), Mode: request.Mode,
	}
}

func makeWaitRecord(wait *lockRequest, priority uint8, age model.Timestamp) eventlog.Record {
	record := makeRequestRecord(eventlog.Wait, wait)
	record.Priority, record.Age = priority, age
	return record
}

func (t *table) recordGrant(grant *lockRequest) {
	grant.Since = t.appendEvent(makeRequestRecord(eventlog.Grant, grant))
}

func (t *table) recordFence(txn model.TxnID, isCarried bool) {
	t.appendEvent(eventlog.Record{Type: eventlog.Fence, Carried: isCarried, Txn: txn, Shards: t.fences[txn].shards})
}

// recordContent restates the table's grants and waits.
func (t *table) recordContent(isNewSegment bool) {
	t.appendEvent(eventlog.Record{
		Type: eventlog.TableOpen, Carried: isNewSegment, Term: t.openTerm, Epoch: t.epoch, Voters: t.group.GetReplicaNodes(),
	})
	carry := func(record eventlog.Record, since model.Timestamp) {
		record.Carried, record.Since = true, since
		t.appendEvent(record)
	}
	for _, txn := range t.txnList {
		if txn.State.isReleased {
			continue
		}
		for _, grant := range txn.Grants {
			carry(makeRequestRecord(eventlog.Grant, grant), grant.Since)
		}
		if txn.State.phase == phasePrepared {
			carry(eventlog.Record{Type: eventlog.Prepare, Txn: txn.ID}, 0)
		}
	}
	for wait := range t.listWaits {
		description, _ := t.detector.GetWait(wait.Txn.ID)
		carry(makeWaitRecord(wait, description.Priority, description.Age), wait.Since)
	}
}
