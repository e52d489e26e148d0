package locktable

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func enqueueWriter(table *Table[string], name string, class Class) *Request[string] {
	return table.Enqueue(&testTxn{State: name}, []byte("row"), model.Exclusive, 1, class)
}

// passRow releases the row at now, and returns the name of its next holder.
func passRow(table *Table[string], now time.Duration) (name string) {
	table.Release(table.GetHolders("row")[0].Txn)
	table.GrantWaiters(now, func(grant *Request[string]) { name = grant.Txn.State })
	return name
}

func TestClassesAreGrantedInOrder(t *testing.T) {
	table, _ := buildQueue(model.Exclusive)
	enqueueWriter(table, "entrant 1", ClassEntrant)
	enqueueWriter(table, "holder 1", ClassHolder)
	enqueueWriter(table, "entrant 2", ClassEntrant)
	enqueueWriter(table, "holder 2", ClassHolder)
	enqueueWriter(table, "blocker", ClassQueueBlocker)
	for _, expected := range []string{"blocker", "holder 1", "holder 2", "entrant 1", "entrant 2"} {
		require.Equal(t, expected, passRow(table, 0))
	}
}

func TestEntrantDoesNotStarve(t *testing.T) {
	for _, class := range []Class{ClassQueueBlocker, ClassHolder} {
		table, _ := buildQueue(model.Exclusive)
		enqueueWriter(table, "entrant", ClassEntrant)
		var holders []string
		for range 2*maxPassCount + 1 {
			enqueueWriter(table, "other", class)
			holders = append(holders, passRow(table, 0))
		}
		require.Equal(t, int(ClassEntrant-class)*maxPassCount, slices.Index(holders, "entrant"))
	}
}

func TestEntrantNearItsDeadlineIsGrantedLast(t *testing.T) {
	const holdTime = 10 * time.Millisecond
	table, _ := buildQueue(model.Exclusive)
	now := time.Second
	for ; now < 2*time.Second; now += holdTime {
		enqueueWriter(table, "earlier", ClassEntrant)
		passRow(table, now)
	}
	enqueueWriter(table, "late holder", ClassHolder).Deadline = now
	enqueueWriter(table, "late entrant", ClassEntrant).Deadline = now + 2*holdTime
	enqueueWriter(table, "timely entrant", ClassEntrant).Deadline = now + 5*holdTime
	for _, expected := range []string{"late holder", "timely entrant", "late entrant"} {
		require.Equal(t, expected, passRow(table, now))
		now += holdTime
	}
}

func TestEntrantThatOutlivesItsDeadlineDoesNotStarve(t *testing.T) {
	table, _ := buildQueue(model.Exclusive)
	enqueueWriter(table, "late entrant", ClassEntrant).Deadline = time.Second
	var holders []string
	for range maxPassCount + 2 {
		enqueueWriter(table, "other", ClassEntrant)
		holders = append(holders, passRow(table, 2*time.Second))
	}
	require.Equal(t, maxPassCount+1, slices.Index(holders, "late entrant"))
}

func TestReadersWithoutLocksShareATurnAheadOfALongQueue(t *testing.T) {
	const readerCount = 50
	table, _ := buildQueue(model.Exclusive)
	for range readerCount {
		table.Enqueue(&testTxn{State: "reader"}, []byte("row"), model.Shared, 1, ClassEntrant)
		for range maxPassCount {
			enqueueWriter(table, "writer", ClassHolder)
		}
	}
	for range maxPassCount {
		require.Equal(t, "writer", passRow(table, 0))
	}
	require.Equal(t, "reader", passRow(table, 0))
	require.Len(t, table.GetHolders("row"), readerCount)
}

func TestReadersAmongWritersOfTheirClassShareATurn(t *testing.T) {
	const readerCount = 50
	for _, class := range []Class{ClassQueueBlocker, ClassHolder, ClassEntrant} {
		table, _ := buildQueue(model.Exclusive)
		for range readerCount {
			for range 2 * maxPassCount {
				enqueueWriter(table, "writer", class)
			}
			table.Enqueue(&testTxn{State: "reader"}, []byte("row"), model.Shared, 1, class)
		}
		for range maxPassCount {
			require.Equal(t, "writer", passRow(table, 0))
		}
		require.Equal(t, "reader", passRow(table, 0))
		require.Len(t, table.GetHolders("row"), readerCount, "class %d", class)
	}
}

func TestSlowWritersDelayReadersForABoundedTime(t *testing.T) {
	const holdTime = 40 * time.Millisecond
	table, _ := buildQueue(model.Exclusive)
	for range 4 * maxPassCount {
		enqueueWriter(table, "writer", ClassHolder)
	}
	now := time.Duration(0)
	for range maxPassCount {
		now += holdTime
		passRow(table, now)
	}
	table.Enqueue(&testTxn{State: "reader"}, []byte("row"), model.Shared, 1, ClassEntrant)
	arrival := now
	for now += holdTime; passRow(table, now) != "reader"; {
		now += holdTime
	}
	require.InDelta(t, maxReaderDelay, now-arrival, float64(2*holdTime))
}
