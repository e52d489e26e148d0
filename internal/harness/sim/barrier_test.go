package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAllMembersOfALargeBarrierStart(t *testing.T) {
	t.Parallel()
	const memberCount = 10_000
	for arguments, timeout := range map[string]time.Duration{"": 4 * time.Second, "--no-credits": 8 * time.Second} {
		load := parseLoadCase(t, "--limit row --nodes 3 --shards 6 --loops 1 --cycle-rate 0 --bystander-rate 0 "+arguments)
		traffic, holderCount := load.newWorld(Options{}).startLoadTraffic(&load), 0
		for range memberCount {
			member := traffic.members.newTransaction(traffic.makeSmallAccess())
			member.barrierIndex, member.onBarrier = 1, func() { holderCount++ }
			member.sendNextCall()
		}
		start := traffic.now
		traffic.runUntil(time.Minute, func() bool { return holderCount == memberCount })
		require.Less(t, traffic.now-start, timeout, "%d members have started with the flags %q", holderCount, arguments)
	}
}
