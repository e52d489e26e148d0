package deadlock_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock/deadlocktest"
)

// buildChainInRandomOrder makes each of txns but the last wait for the next, with interval between two requests.
func buildChainInRandomOrder(cluster *deadlocktest.Cluster, txns []*deadlocktest.Txn, seed uint64, interval time.Duration) {
	for _, row := range rand.New(rand.NewPCG(seed, 0)).Perm(len(txns) - 1) {
		cluster.LockRow(txns[row], row+1)
		cluster.RunFor(interval)
	}
}

func TestLongRingTakesFewerHopsThanAQuarterOfItsMembers(t *testing.T) {
	const size = 1000
	for _, interval := range []time.Duration{10 * time.Nanosecond, 5 * time.Microsecond, 2 * time.Millisecond} {
		t.Run(fmt.Sprint(interval), func(t *testing.T) {
			for seed := range uint64(4) {
				cluster := newCluster(seed, keepDefaults)
				txns := cluster.BeginHolders(size, 1)
				buildChainInRandomOrder(cluster, txns, seed, interval)
				cluster.LockRow(txns[size-1], 0)
				cluster.RunFor(size / 4 * deadlocktest.HopDelay)
				require.Len(t, cluster.Certificates, 1, "seed %d", seed)
			}
		})
	}
}
