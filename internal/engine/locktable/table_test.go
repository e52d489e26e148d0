package locktable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

type testTxn = Txn[string]

func requestLock(table *Table[string], txn *testTxn, key string, mode model.Mode) (isGranted bool) {
	if table.TryAcquire(txn, []byte(key), mode, 1) != nil {
		return true
	}
	table.Enqueue(txn, []byte(key), mode, 1, ClassQueueBlocker+Class(txn.ID.Sequence%3))
	return false
}

func collectGrants(table *Table[string]) (names []string) {
	table.GrantWaiters(0, func(grant *Request[string]) { names = append(names, grant.Txn.State) })
	return names
}

// buildQueue requests one row in each of modes, by transactions named "a", "b" and so on.
func buildQueue(modes ...model.Mode) (*Table[string], []*testTxn) {
	table := New[string]()
	var txns []*testTxn
	for index, mode := range modes {
		txns = append(txns, &testTxn{State: string(rune('a' + index))})
		requestLock(table, txns[index], "row", mode)
	}
	return table, txns
}

func TestReadersDoNotPassAQueuedWriter(t *testing.T) {
	table, txns := buildQueue(model.Shared, model.Exclusive, model.Shared, model.Shared, model.Exclusive)
	require.Nil(t, txns[2].Wait.FindBlockingGrant(txns[0]))
	table.Release(txns[0])
	require.Equal(t, []string{"b"}, collectGrants(table))
	table.Release(txns[1])
	require.Equal(t, []string{"c", "d"}, collectGrants(table))
}

func TestWithdrawalUnblocksCompatibleWaiters(t *testing.T) {
	table, txns := buildQueue(model.Shared, model.Exclusive, model.Shared)
	table.Withdraw(txns[1])
	require.Equal(t, []string{"c"}, collectGrants(table))
}

func TestUpgradeGoesAheadOfTheQueue(t *testing.T) {
	table, txns := buildQueue(model.Shared, model.Shared, model.Exclusive)
	require.False(t, requestLock(table, txns[0], "row", model.Exclusive))
	require.False(t, table.Promote(txns[2].Wait))
	table.Release(txns[1])
	require.Equal(t, []string{"a"}, collectGrants(table))
	require.Len(t, txns[0].Grants, 1)
	require.Equal(t, model.Exclusive, txns[0].Grants[0].Mode)
}

func TestPromotedWaitIsGrantedFirst(t *testing.T) {
	table, txns := buildQueue(model.Exclusive, model.Exclusive, model.Exclusive)
	require.True(t, table.Promote(txns[2].Wait))
	table.Release(txns[0])
	require.Equal(t, []string{"c"}, collectGrants(table))
}

func TestRandomOperationsKeepInvariants(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, txns := New[string](), make([]testTxn, 8)
	endTxn := func(txn *testTxn) {
		if txn.Wait != nil {
			table.Withdraw(txn)
		}
		table.Release(txn)
	}
	for range 50_000 {
		switch txn := &txns[random.IntN(len(txns))]; {
		case random.IntN(4) == 0:
			endTxn(txn)
		case txn.Wait == nil:
			txn.ID.Sequence = random.Uint64() // selects the class
			requestLock(table, txn, string(rune('k'+random.IntN(3))), model.Mode(1+random.IntN(2)))
		case random.IntN(2) == 0:
			table.Promote(txn.Wait)
		default:
			table.GrantIfCompatible(txn.Wait)
		}
		if random.IntN(2) == 0 {
			continue
		}
		collectGrants(table)
		for key := range table.locks.Keys {
			l := table.locks.Get(key)
			hasWriter := slices.ContainsFunc(l.holders, func(grant *Request[string]) bool { return grant.Mode == model.Exclusive })
			require.False(t, hasWriter && len(l.holders) > 1, "conflicting grants")
			require.False(t, l.getHead() != nil && l.isCompatible(l.getHead().Txn, l.getHead().Mode), "grantable wait left in the queue")
		}
	}
	for index := range txns {
		endTxn(&txns[index])
	}
	require.Zero(t, table.GetLockCount())
}
