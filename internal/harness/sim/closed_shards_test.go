package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// measureClosures runs for duration, and returns the longest and the total time for which any one shard had no lock table.
func (w *world) measureClosures(duration time.Duration) (longest, total time.Duration) {
	const step = 10 * time.Millisecond
	current, sums := make([]time.Duration, len(w.locks.tables)), make([]time.Duration, len(w.locks.tables))
	for range duration / step {
		w.runFor(step)
		for shard, table := range w.locks.tables {
			if table.leader != nil {
				current[shard] = 0
				continue
			}
			current[shard], sums[shard] = current[shard]+step, sums[shard]+step
			longest, total = max(longest, current[shard]), max(total, sums[shard])
		}
	}
	return longest, total
}

// A sudden delay shrinks the credit windows to less than one entry, and the new leaders have entries that their followers lack.
func TestShardsOpenAfterAnElectionWithoutWaitingForCredit(t *testing.T) {
	t.Parallel()
	traffic := startNoisyCluster(t, "--nodes 3 --loops 1 --shards 240 --row-bytes 4000 --network-us 100")
	for _, n := range traffic.nodes {
		n.extraSendLatency = 40 * time.Millisecond
	}
	traffic.runFor(time.Second)
	traffic.network.partitionNodes(traffic.nodes[0])
	longest, _ := traffic.measureClosures(5 * time.Second)
	t.Logf("closed for at most %v", longest)
	require.Less(t, longest, config.MaxBreakTime/3)
}

func TestShardStaysOpenIfHandoversKeepFailing(t *testing.T) {
	runScript(t, func(s *script) {
		const duration = 30 * time.Second
		heal := s.startFault(isolateNode, 1)
		s.runFor(config.MaxBreakTime)
		heal()
		// Node 1 answers heartbeats, and gets entries except during a handover.
		s.network.intercept = func(m message) bool {
			return m.to == 1 && m.Route == 0 && m.Kind == wire.FirstReplicationKind && s.locks.tables[0].leader == nil
		}
		longest, total := s.measureClosures(duration)
		s.t.Logf("closed for at most %v, and %v in all", longest, total)
		require.Positive(s.t, longest)
		require.Less(s.t, longest, config.MaxBreakTime*3/4)
		require.Less(s.t, total, duration/5)
		s.network.intercept = s.interceptMessage
	})
}
