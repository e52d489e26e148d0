package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func testBookingLosesToSettlement(t *testing.T, f *fixture) {
	const bookingKey, settlementKey = "{17}account", "{203}account"
	// The booking is older and waits first, so only its priority makes it the victim.
	ctx, booking := t.Context(), beginWriter(t, f.store, "booking", bookingKey)
	settlement := f.store.Begin(client.TxnOptions{Label: "settlement", Priority: 1})
	require.NoError(t, settlement.Put(ctx, settlementKey, []byte("settled")))
	waitForBooking := startCall(t, func() error { return booking.Delete(ctx, settlementKey) })
	f.waitForWaiters(t, 1)
	require.NoError(t, settlement.Put(ctx, bookingKey, []byte("settled"), client.WithLockTimeout(testTimeout)))
	require.NoError(t, settlement.Commit(ctx))

	var deadlock *client.DeadlockError
	require.ErrorAs(t, waitForBooking(), &deadlock)
	require.Regexp(t, "^203-[0-9a-f]{16}$", deadlock.CertificateID)
	require.Equal(t, []client.CycleMember{
		{TxnID: booking.ID(), Label: "booking", Shard: 203, Key: settlementKey, Exclusive: true},
		{TxnID: settlement.ID(), Label: "settlement", Priority: 1, Shard: 17, Key: bookingKey, Exclusive: true},
	}, deadlock.Cycle)
	require.ErrorIs(t, deadlock, client.ErrDeadlock)
	require.ErrorIs(t, booking.Delete(ctx, bookingKey), deadlock)
	require.ErrorIs(t, booking.Commit(ctx), deadlock)
	require.Equal(t, []string{"settled", "settled"}, f.readValues(t, bookingKey, settlementKey))
}

func testTwoUpgradersLoseOne(t *testing.T, f *fixture) {
	members := []*client.Txn{beginReader(t, f.store, "upgraders"), beginReader(t, f.store, "upgraders")}
	requireOneVictim(t, members, func(int) string { return "upgraders" })
}

func testRingsLoseOneMember(t *testing.T, f *fixture) {
	options := f.loadOptions(t)
	options.DisableShardAffinity = true
	for _, store := range []*client.Client{f.store, connectClient(t, options)} {
		for _, memberCount := range []int{3, 6, 50, 300} {
			formatKey := func(index int) string { return fmt.Sprintf("{%d}ring", index%memberCount) }
			members := make([]*client.Txn, memberCount)
			for index := range members {
				members[index] = beginWriter(t, store, "member", formatKey(index))
			}
			requireOneVictim(t, members, func(index int) string { return formatKey(index + 1) })
		}
	}
}

// requireOneVictim has all members lock their next key at once, and then commit.
func requireOneVictim(t *testing.T, members []*client.Txn, getNextKey func(index int) string) {
	t.Helper()
	var waits []func() error
	for index, txn := range members {
		waits = append(waits, startCall(t, func() error {
			if err := txn.Delete(t.Context(), getNextKey(index)); err != nil {
				return err
			}
			return txn.Commit(t.Context())
		}))
	}
	victimCount := 0
	for index, waitForResult := range waits {
		if err := waitForResult(); err != nil {
			var deadlock *client.DeadlockError
			require.ErrorAs(t, err, &deadlock)
			require.Len(t, deadlock.Cycle, len(members))
			require.Equal(t, members[index].ID(), deadlock.Cycle[0].TxnID)
			victimCount++
		}
	}
	require.Equal(t, 1, victimCount, "victims in a cycle of %d", len(members))
}
