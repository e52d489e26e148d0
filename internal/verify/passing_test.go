package verify

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func TestPassingReaders(t *testing.T) {
	const key, slowHoldTime = "{0}tariff", 50 * time.Millisecond
	grantRead := func(s *scenario) *testTxn { return s.grantLock(s.beginTxn(1), key, model.Shared) }
	enqueueWriter := func(s *scenario) *testTxn { return s.enqueueWait(s.beginTxn(1), key, model.Exclusive) }
	grantQueuedRead := func(s *scenario) {
		reader := s.enqueueWait(s.beginTxn(1), key, model.Shared)
		reader.wait.Subtype = eventlog.GrantPassing
		s.endWait(reader, eventlog.Grant, model.OutcomeOpen)
	}
	// blockWriter returns a slow holder, and a writer that waits for it.
	blockWriter := func(s *scenario) (holder, writer *testTxn) {
		holder = grantRead(s)
		s.advanceTime(slowHoldTime)
		return holder, enqueueWriter(s)
	}
	// replaceHolder leaves only a slow holder that has passed the writer, and returns the writer.
	replaceHolder := func(s *scenario) *testTxn {
		holder, writer := blockWriter(s)
		grantRead(s)
		s.appendOnHeldShards(holder, eventlog.Release, model.OutcomeRolledBack)
		s.advanceTime(slowHoldTime)
		return writer
	}
	runScenarioTests(t, []scenarioTest{
		{name: "slow holder", build: func(s *scenario) {
			blockWriter(s)
			grantRead(s)
			grantQueuedRead(s)
		}},
		{name: "slow holder in a restated table", build: func(s *scenario) {
			holder, writer := blockWriter(s)
			s.openTable(0, 1, true, holder.grants[0], writer.wait)
			grantRead(s)
		}},
		{name: "recent holder", violated: []Promise{P9}, build: func(s *scenario) {
			grantRead(s)
			enqueueWriter(s)
			grantRead(s)
		}},
		{name: "holder that has passed the writer", violated: []Promise{P9}, build: func(s *scenario) {
			replaceHolder(s)
			grantRead(s)
		}},
		{name: "holder that precedes only the second writer", violated: []Promise{P9}, build: func(s *scenario) {
			replaceHolder(s)
			enqueueWriter(s)
			grantQueuedRead(s)
		}},
		{name: "holder that precedes the only remaining writer", build: func(s *scenario) {
			first := replaceHolder(s)
			enqueueWriter(s)
			s.endWait(first, eventlog.Withdraw, model.OutcomeCanceled)
			grantRead(s)
		}},
		{name: "upgrade", violated: []Promise{P9}, build: func(s *scenario) {
			upgrader := grantRead(s)
			blockWriter(s)
			s.enqueueWait(upgrader, key, model.Exclusive)
			grantRead(s)
		}},
	})
}

func TestReturnEndsOnlyTheGrantOfItsKey(t *testing.T) {
	grantAfterReturn := func(key string) func(*scenario) {
		return func(s *scenario) {
			caller := s.grantLock(s.grantLock(s.beginTxn(1), "{0}kept", model.Exclusive), "{0}returned", model.Exclusive)
			s.appendRecord(eventlog.Record{Type: eventlog.Release, Subtype: eventlog.ReleaseReturned, Txn: caller.Txn, Key: "{0}returned"})
			s.grantLock(s.beginTxn(1), key, model.Exclusive)
		}
	}
	runScenarioTests(t, []scenarioTest{
		{name: "returned key", build: grantAfterReturn("{0}returned")},
		{name: "kept key", violated: []Promise{P6}, build: grantAfterReturn("{0}kept")},
	})
}
