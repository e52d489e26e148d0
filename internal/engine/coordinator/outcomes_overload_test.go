package coordinator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	lookupShardCount = 400
	// queriesPerStep is the capacity of a lookupCluster per step of advanceUntil, so 10,000 queries a second.
	queriesPerStep = 100
)

// lookupCluster answers the outcome queries of a coordinator in order, at a fixed rate.
type lookupCluster struct {
	*Coordinator

	replies []*wire.OutcomeReply
	// leaderlessShardCount is the number of shards, those with the highest IDs, that neither confirm a route nor answer.
	leaderlessShardCount model.ShardID
}

func newLookupCluster() *lookupCluster {
	context := &loop.Context{Node: 1, LoopCount: 1, Random: rand.New(rand.NewPCG(1, 1))}
	context.SetTime(time.Second, 1)
	cluster := config.NewDefault()
	cluster.ShardCount, cluster.InitialNodeCount, cluster.Nodes = lookupShardCount, 3, []config.Node{{ID: 1}, {ID: 2}, {ID: 3}}
	router := routing.New(context, cluster, func(model.ShardID) {})
	links := credit.NewLinks(context, cluster.Timers.Coordinator)
	return &lookupCluster{Coordinator: New(Options{Context: context, Cluster: cluster, Router: router, Links: links})}
}

// serveQueries runs for duration. A query for which getOutcome returns OutcomeUnknown is lost.
func (c *lookupCluster) serveQueries(t *testing.T, duration time.Duration, getOutcome func(model.TxnID, model.ShardID) model.Outcome) {
	t.Helper()
	end, servingShardCount := c.Context.Now()+duration, lookupShardCount-c.leaderlessShardCount
	advanceUntil(c.Coordinator, func() bool {
		for shard := range servingShardCount {
			c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: shard, Epoch: 1})
		}
		c.Context.DrainFrames(func(_ model.NodeID, _ wire.Lane, frame []byte) {
			_, envelopes, err := wire.ParseFrame(frame, nil)
			require.NoError(t, err)
			for _, envelope := range envelopes {
				if envelope.Kind != wire.KindOutcomeQuery {
					continue
				}
				query, shard := new(wire.OutcomeQuery), model.ShardID(envelope.Route)
				require.NoError(t, codec.Unmarshal(envelope.Payload, query))
				if outcome := getOutcome(query.Txn, shard); outcome != model.OutcomeUnknown && shard < servingShardCount {
					c.replies = append(c.replies, &wire.OutcomeReply{Txn: query.Txn, Number: query.Number, Shard: shard, Outcome: outcome})
				}
			}
		})
		for range min(queriesPerStep, len(c.replies)) {
			c.lookups.handleReply(c.replies[0])
			c.replies = c.replies[1:]
		}
		return c.Context.Now() >= end
	})
}

func TestOverloadOfLookupsKeepsItsGoodput(t *testing.T) {
	const callerCount, timeout, duration = 256, 2 * time.Second, 20 * time.Second
	c, answerCount, isStopped := newLookupCluster(), 0, false
	var sequence uint64
	var startLookup func()
	startLookup = func() {
		sequence++
		start := c.Context.Now()
		c.LookUpOutcome(LookupRequest{Txn: model.TxnID{Sequence: sequence}, FirstWriteKey: "key", Timeout: timeout}, func(result LookupResult) {
			require.NotEqual(t, model.OutcomeCommitted, result.Outcome)
			if isStopped {
				return
			}
			if result.Outcome == model.OutcomeLockLost && c.Context.Now()-start <= timeout {
				answerCount++
			}
			startLookup()
		})
	}
	for index := range callerCount {
		c.Context.Schedule(time.Duration(index)*timeout/callerCount, startLookup)
	}
	denyCommit := func(model.TxnID, model.ShardID) model.Outcome { return model.OutcomeLockLost }
	c.serveQueries(t, duration, denyCommit)
	const maxAnswerCount = int(duration/(10*time.Millisecond)) * queriesPerStep / (2 * lookupShardCount)
	t.Logf("%d of at most %d answers", answerCount, maxAnswerCount)
	require.Greater(t, answerCount, maxAnswerCount/2)

	isStopped = true
	c.serveQueries(t, 2*c.Cluster.Timers.Unavailable, denyCommit)
	require.Empty(t, c.lookups.scans)
	require.Zero(t, c.lookups.pendingScanQueryCount)
}

func TestScansOfASilentShardDelayNoLookupOfACommit(t *testing.T) {
	const stalledCount, silentShard, primary = 20, 7, 9
	c, committed := newLookupCluster(), model.TxnID{Sequence: stalledCount}
	outcomes := map[model.TxnID]model.Outcome{}
	for sequence := range uint64(stalledCount + 1) {
		id := model.TxnID{Sequence: sequence}
		c.LookUpOutcome(LookupRequest{Txn: id, FirstWriteKey: "{0}key"}, func(result LookupResult) { outcomes[id] = result.Outcome })
	}
	getOutcome := func(id model.TxnID, shard model.ShardID) model.Outcome {
		switch {
		case shard == silentShard:
			return model.OutcomeUnknown
		case shard == primary && id == committed:
			return model.OutcomeCommitted
		}
		return model.OutcomeLockLost
	}
	c.serveQueries(t, 2*time.Second, getOutcome)
	require.Equal(t, map[model.TxnID]model.Outcome{committed: model.OutcomeCommitted}, outcomes)
	c.serveQueries(t, c.Cluster.Timers.Unavailable, getOutcome)
	for sequence := range uint64(stalledCount) {
		require.Equal(t, model.OutcomeUnknown, outcomes[model.TxnID{Sequence: sequence}])
	}
	require.Zero(t, c.lookups.pendingScanQueryCount)
}

func TestScansOfLeaderlessShardsDelayNoLookupOfACommit(t *testing.T) {
	const stalledCount, primary = 20, 9
	c, committed := newLookupCluster(), model.TxnID{Sequence: stalledCount}
	outcomes := map[model.TxnID]model.Outcome{}
	startLookup := func(id model.TxnID) {
		c.LookUpOutcome(LookupRequest{Txn: id, FirstWriteKey: "{0}key"}, func(result LookupResult) { outcomes[id] = result.Outcome })
	}
	getOutcome := func(id model.TxnID, shard model.ShardID) model.Outcome {
		if shard == primary && id == committed {
			return model.OutcomeCommitted
		}
		return model.OutcomeLockLost
	}
	c.serveQueries(t, queryInterval, getOutcome)
	c.leaderlessShardCount = 120
	for sequence := range uint64(stalledCount) {
		startLookup(model.TxnID{Sequence: sequence})
	}
	c.serveQueries(t, 2*time.Second, getOutcome)
	startLookup(committed)
	c.serveQueries(t, queryInterval, getOutcome)
	require.Equal(t, map[model.TxnID]model.Outcome{committed: model.OutcomeCommitted}, outcomes)

	c.leaderlessShardCount = 0
	c.serveQueries(t, queryInterval+10*time.Millisecond, getOutcome)
	require.GreaterOrEqual(t, c.lookups.pendingScanQueryCount, maxPendingScanQueries, "queries must count again once their shards have routes")
	c.serveQueries(t, c.Cluster.Timers.Unavailable, getOutcome)
	for sequence := range uint64(stalledCount) {
		require.Equal(t, model.OutcomeLockLost, outcomes[model.TxnID{Sequence: sequence}])
	}
	require.Empty(t, c.lookups.scans)
	require.Zero(t, c.lookups.pendingScanQueryCount)
}
