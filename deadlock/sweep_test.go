package deadlock_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/deadlock/deadlocktest"
	"github.com/edgechase/edgechase/internal/harness/waitgraph"
)

var denseGroup = waitgraph.Spec{Shape: waitgraph.Random, Size: 200, Width: 25, Degree: 5, Chain: waitgraph.ChainNone}

// formGraph sends all requests of a graph at once. ageOrder has each member's index among the members, oldest first.
// Survivors keep their locks, so the graph changes only through its victims.
func formGraph(cluster *deadlocktest.Cluster, members []waitgraph.Member, ageOrder []int) (txns []*deadlocktest.Txn) {
	locateRow := func(row int) (deadlock.ShardID, string) {
		return deadlock.ShardID(row % len(cluster.Shards)), string(rune(row))
	}
	for _, ageIndex := range ageOrder {
		txn := cluster.Begin(0)
		txn.Age, txns = deadlock.Timestamp(ageIndex), append(txns, txn)
	}
	for index, member := range members {
		for _, row := range member.SharedRows {
			shard, key := locateRow(row)
			cluster.LockShared(txns[index], shard, key)
			cluster.RunFor(4 * deadlocktest.HopDelay)
		}
	}
	for index, member := range members {
		if member.RequestedRow != waitgraph.NoRow {
			shard, key := locateRow(member.RequestedRow)
			cluster.Lock(txns[index], shard, key)
		}
	}
	return txns
}

func formRandomGraph(cluster *deadlocktest.Cluster, spec waitgraph.Spec, seed uint64) (members []waitgraph.Member, txns []*deadlocktest.Txn) {
	random := rand.New(rand.NewPCG(seed, 0))
	members = spec.Build(random)
	return members, formGraph(cluster, members, random.Perm(len(members)))
}

// requireNoCycle repeatedly removes the members that do not wait for a remaining member.
func requireNoCycle(t *testing.T, members []waitgraph.Member, txns []*deadlocktest.Txn) {
	t.Helper()
	var blocked []waitgraph.Member
	for index, member := range members {
		if txns[index].IsWaiting {
			blocked = append(blocked, member)
		}
	}
	for previousCount := 0; len(blocked) != previousCount; {
		previousCount = len(blocked)
		isHeld := map[int]bool{}
		for _, member := range blocked {
			for _, row := range member.SharedRows {
				isHeld[row] = true
			}
		}
		blocked = slices.DeleteFunc(blocked, func(member waitgraph.Member) bool { return !isHeld[member.RequestedRow] })
	}
	require.Empty(t, blocked)
}

func TestHubOfManyCyclesCostsFewVictims(t *testing.T) {
	const readerCount = 1000
	members := waitgraph.Spec{Shape: waitgraph.Star, Size: 1 + readerCount, Width: 1, Degree: 1, Chain: waitgraph.ChainNone}.
		Build(rand.New(rand.NewPCG(1, 0)))
	// Only the last reader is older than the hub, so the hub's abort is both necessary and sufficient.
	ageOrder := make([]int, len(members))
	for index := range readerCount {
		ageOrder[index] = index + 1
	}
	cluster := newCluster(1, keepDefaults)
	txns := formGraph(cluster, members, ageOrder)
	cluster.RunFor(20 * time.Millisecond)
	requireNoCycle(t, members, txns)
	require.Len(t, cluster.Certificates, 1)
}

func TestWideRingCostsFewVictims(t *testing.T) {
	for seed := range uint64(3) {
		cluster := newCluster(seed, keepDefaults)
		spec := waitgraph.Spec{Shape: waitgraph.Ring, Size: 1200, Width: 4, Degree: 1, Chain: waitgraph.ChainNone}
		members, txns := formRandomGraph(cluster, spec, seed)
		cluster.RunFor(time.Second)
		requireNoCycle(t, members, txns)
		require.LessOrEqual(t, len(cluster.Certificates), 2*spec.Width)
	}
}

func TestLongChainDoesNotDelayADenseGroup(t *testing.T) {
	for _, chain := range []waitgraph.Chain{waitgraph.ChainUpstream, waitgraph.ChainDownstream} {
		cluster, spec := newCluster(1, keepDefaults), denseGroup
		spec.Chain, spec.ChainLength = chain, 2000
		members, txns := formRandomGraph(cluster, spec, 1)
		cluster.RunFor(60 * time.Millisecond)
		requireNoCycle(t, members, txns)
	}
}

func TestUnchangedGraphCausesNoMessages(t *testing.T) {
	for _, spec := range []waitgraph.Spec{
		denseGroup,
		{Shape: waitgraph.Layered, Size: 900, Width: 75, Degree: 4, IsAcyclic: true, Chain: waitgraph.ChainDownstream, ChainLength: 300},
		{Shape: waitgraph.Layered, Size: 1200, Width: 4, Degree: 3, IsAcyclic: true, Chain: waitgraph.ChainNone},
	} {
		cluster := newCluster(1, keepDefaults)
		formRandomGraph(cluster, spec, 1)
		cluster.RunFor(2 * time.Second)
		require.Less(t, cluster.MessageCount, 50*spec.Size*spec.Degree)
		cluster.MessageCount = 0
		cluster.RunFor(time.Minute)
		require.Zero(t, cluster.MessageCount, "graph %+v", spec)
	}
}

// No loss is reported here, so only the sweeps' own timeouts and the rank invariant can repair it.
func TestCyclesAreBrokenAfterSweepMessagesAreLost(t *testing.T) {
	for _, kind := range []string{"sweepRequest", "sweepReport", "sweepOffer", "sweepOfferReply", "sweepEnd", "suspectedCycle", "routedProbe"} {
		t.Run(kind, func(t *testing.T) {
			cluster, lostCount := newCluster(1, keepDefaults), 0
			cluster.IsLost = func(message deadlock.Message) bool {
				isLost := strings.HasPrefix(message.String(), "*deadlock."+kind+"&")
				if isLost {
					lostCount++
				}
				return isLost
			}
			members, txns := formRandomGraph(cluster, denseGroup, 1)
			cluster.RunFor(100 * time.Millisecond)
			require.Positive(t, lostCount)
			cluster.IsLost = nil
			cluster.RunFor(time.Second)
			requireNoCycle(t, members, txns)
			require.NoError(t, cluster.Err())
		})
	}
}

func TestDenseGroupIsBrokenAcrossASlowNetwork(t *testing.T) {
	for _, hopDelay := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
		cluster := newCluster(1, keepDefaults)
		members, txns := formRandomGraph(cluster, denseGroup, 1)
		for shard := range deadlock.ShardID(len(cluster.Shards)) {
			cluster.ExtraDelays[shard] = hopDelay
		}
		const checkInterval = 10 * time.Millisecond
		var lastAbortTime time.Duration
		for elapsed := checkInterval; elapsed <= 2*time.Second; elapsed += checkInterval {
			earlierCount := len(cluster.Certificates)
			if cluster.RunFor(checkInterval); len(cluster.Certificates) > earlierCount {
				lastAbortTime = elapsed
			}
		}
		t.Logf("round trip %s: last abort after %s, %d messages", 2*hopDelay, lastAbortTime, cluster.MessageCount)
		requireNoCycle(t, members, txns)
	}
}

func TestBulkResolutionsRequestPinsOnlyAfterTheirFences(t *testing.T) {
	cluster, counts := newCluster(1, keepDefaults), map[string]int{}
	cluster.IsLost = func(message deadlock.Message) bool {
		kind, _, _ := strings.Cut(message.String(), "&")
		if message.IsBulk() {
			counts[kind]++
		}
		return kind == "*deadlock.fenceReply"
	}
	spec := denseGroup
	spec.Degree = 12 // Every member then holds locks on several shards.
	members, txns := formRandomGraph(cluster, spec, 1)
	cluster.RunFor(100 * time.Millisecond)
	require.Positive(t, counts["*deadlock.fenceReply"])
	require.Zero(t, counts["*deadlock.pinRequest"])
	cluster.IsLost = nil
	cluster.RunFor(time.Second)
	requireNoCycle(t, members, txns)
	require.NoError(t, cluster.Err())
}
