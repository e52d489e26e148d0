package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestCompatibleWaitsShareATurn(t *testing.T) {
	const shared, exclusive, increment = model.Shared, model.Exclusive, model.Increment
	table, key, first := New[int](), []byte("row"), new(Txn[int])
	require.NotNil(t, table.TryAcquire(first, key, exclusive, 1))
	for index, mode := range []model.Mode{shared, increment, shared, exclusive, increment, shared} {
		table.Enqueue(&Txn[int]{State: index}, key, mode, 1, ClassHolder)
	}
	holders := []*Txn[int]{first}
	for _, expected := range [][]int{{0, 2}, {1, 4}, {3}, {5}} {
		for _, holder := range holders {
			table.Release(holder)
		}
		var granted []int
		holders = nil
		table.GrantWaiters(0, func(grant *Request[int]) {
			holders, granted = append(holders, grant.Txn), append(granted, grant.Txn.State)
		})
		require.Equal(t, expected, granted)
	}
}

func TestSharedAndIncrementTogetherMeanExclusive(t *testing.T) {
	for _, modes := range [][2]model.Mode{{model.Shared, model.Increment}, {model.Increment, model.Shared}} {
		table, key, upgrader, other := New[int](), []byte("row"), new(Txn[int]), new(Txn[int])
		require.NotNil(t, table.TryAcquire(upgrader, key, modes[0], 1))
		require.Nil(t, table.TryAcquire(other, key, modes[1], 1))
		require.NotNil(t, table.TryAcquire(other, key, modes[0], 1))
		require.Nil(t, table.TryAcquire(upgrader, key, modes[1], 2))
		table.Release(other)
		require.Equal(t, model.Exclusive, table.TryAcquire(upgrader, key, modes[1], 2).Mode)
	}
}
