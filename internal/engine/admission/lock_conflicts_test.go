package admission

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

func (txn *testTxn) waitFor(key string) {
	txn.activity = ActivityExclusiveWait
	txn.ticket.ReportWait(1, wire.HashKey([]byte(key)))
}

func TestOnlyWaitsThatMultiplyAreMarked(t *testing.T) {
	for _, test := range []struct {
		// events has "wait:KEY" for the transaction's own wait, and "waiter:KEY" for another's.
		name, events string
		isMarked     bool
	}{
		{"slow holder", "waiter:a waiter:a waiter:a", false},
		{"member of a queue", "wait:a", false},
		{"member of a chain", "waiter:a wait:b", false},
		{"reader that upgrades", "wait:a waiter:a waiter:a wait:a waiter:a", false},
		{"second row", "wait:a wait:b", true},
		{"blocker that begins to wait", "waiter:a waiter:a wait:b", true},
		{"waiter that begins to block", "waiter:a wait:b waiter:c", true},
		{"upgrader that blocks another row", "waiter:b wait:b waiter:a waiter:b waiter:a", true},
	} {
		s, firstKey := newTestServer(), []byte("row")
		txn := s.beginTxn("booking", Request{FirstKey: firstKey})
		for event := range strings.FieldsSeq(test.events) {
			if kind, key, _ := strings.Cut(event, ":"); kind == "wait" {
				txn.waitFor(key)
			} else {
				txn.ticket.ReportWaiter(1, wire.HashKey([]byte(key)))
			}
		}
		require.Equal(t, test.isMarked, s.GetStats().Marks[wire.CauseLocks] == 1, test.name)
		require.Equal(t, test.isMarked, s.SelectLimiter("booking", firstKey) != s.SelectLimiter("booking", []byte("other")), test.name)
		s.advance(contendedKeyRetention)
		require.Same(t, txn.ticket.GetLimiter(), s.SelectLimiter("booking", firstKey), test.name)
	}
}

func TestStalledTableAdmitsFewUntilItsWaitersEnd(t *testing.T) {
	const txnCount, markedCount, stallSeconds = 1000, 2, 3
	for _, hasMarks := range []bool{false, true} {
		s, waiters := newTestServer(), []*testTxn(nil)
		s.onStart = func(txn *testTxn) {
			if waiters = append(waiters, txn); hasMarks && len(waiters) <= markedCount {
				txn.waitFor("other")
			}
			txn.waitFor("stalled")
		}
		for index := range txnCount {
			s.beginTxn("order", Request{FirstKey: fmt.Append(nil, index)})
		}
		s.advance(stallSeconds * time.Second)
		if !hasMarks {
			require.Len(t, waiters, txnCount, "a plain queue")
			continue
		}
		require.LessOrEqual(t, len(waiters), int(initialWindowSum/testLoopCount+stallSeconds*time.Second/slotTimeout)+markedCount)

		// A class whose waits are all long must not stay limited by marks that it no longer gets.
		for range 10 {
			for _, txn := range waiters {
				txn.ticket.Close(true)
			}
			s.advance(time.Second)
		}
		require.Len(t, waiters, txnCount)
	}
}

func TestReadersBehindAWriterAreLimitedOnlyIfTheirClassBlocksLater(t *testing.T) {
	const txnCount, stallSeconds = 1000, 3
	for _, hasBlockedLater := range []bool{false, true} {
		s, readers := newTestServer(), []*testTxn(nil)
		if earlier := s.beginTxn("order", Request{FirstKey: []byte("settings")}); hasBlockedLater {
			earlier.ticket.ReportWait(1, wire.HashKey([]byte("stock")))
		}
		s.onStart = func(txn *testTxn) {
			readers = append(readers, txn)
			txn.waitFor("settings")
			txn.activity = ActivitySharedWait
		}
		for range txnCount {
			s.beginTxn("order", Request{FirstKey: []byte("settings")})
			s.advance(stallSeconds * time.Second / txnCount)
		}
		require.Equal(t, hasBlockedLater, len(readers) < txnCount/5)
		for range 10 {
			for _, txn := range readers {
				txn.ticket.Close(true)
			}
			s.advance(2 * slotTimeout)
		}
		require.Len(t, readers, txnCount)
	}
}

func TestEarlierMarksDoNotLimitTransactionsThatEndOnlyTogether(t *testing.T) {
	const txnCount = 10_000
	for _, activity := range []Activity{ActivityClientWait, ActivityExclusiveWait} {
		s, startedCount := newTestServer(), 0
		for range 100 {
			marked := s.beginTxn("member", Request{FirstKey: []byte("row")})
			marked.ticket.ReportWait(1, 1)
			marked.ticket.ReportWait(1, 2)
			s.advance(time.Millisecond)
		}
		s.onStart = func(txn *testTxn) {
			txn.waitFor("row")
			txn.activity, startedCount = activity, startedCount+1
		}
		for range txnCount {
			s.beginTxn("member", Request{FirstKey: []byte("row")})
		}
		s.advance(10 * time.Second)
		require.Equal(t, txnCount, startedCount, activity)
	}
}

func TestKeyThatBecomesContendedKeepsTheOrderOfItsBacklog(t *testing.T) {
	const txnCount = 200
	s, request, arrivals := newTestServer(), Request{FirstKey: []byte("counter")}, []time.Duration(nil)
	s.onStart = func(txn *testTxn) { arrivals = append(arrivals, txn.arrival) }
	first := s.beginTxn("increment", request)
	for range txnCount {
		s.beginTxn("increment", request)
	}
	first.ticket.Mark(Bottleneck{wire.CauseLocks, 1}, wire.UnitMarkWeight)
	s.advance(2 * serviceTime)
	for range txnCount {
		s.beginTxn("increment", request)
	}
	s.advance(time.Second)
	require.Len(t, arrivals, 2*txnCount+1)
	require.IsNonDecreasing(t, arrivals)
}

// Planted cycles are such a class: the retries of their victims are marked, and long cycles drain slowly.
func TestSomeMarksAndLongWaitsDelayNoClassThatIsServed(t *testing.T) {
	const txnCount, interval = 5000, 10 * time.Millisecond
	s, startedCount := newTestServer(), 0
	s.onStart = func(txn *testTxn) {
		duration := 4 * interval
		txn.waitFor("next")
		switch startedCount++; startedCount % 10 {
		case 0:
			txn.waitFor("other")
		case 1, 2:
			duration = 4 * slotTimeout
		}
		s.Schedule(duration, func() { txn.ticket.Close(true) })
	}
	for index := range txnCount {
		s.beginTxn("cycle", Request{FirstKey: fmt.Append(nil, index)})
		s.advance(interval)
	}
	require.Equal(t, txnCount, startedCount)
	require.Less(t, s.GetStats().AdmissionDelay, txnCount*time.Millisecond)
}
