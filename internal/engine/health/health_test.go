package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const slowDelay = 150 * time.Millisecond

func TestProbationDoublesWithEachRelapse(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	measureProbation := func() float64 {
		c.setSendDelay(slowDelay, 1)
		c.waitForLevel(1, Avoided, 1500*time.Millisecond)
		require.Equal(t, RoundTrip, c.getNode(1).GetStatus().Reason)
		c.setSendDelay(0, 1)
		return c.waitForLevel(1, Healthy, time.Minute).Seconds()
	}
	require.InDeltaSlice(t, []float64{8, 16, 32}, []float64{measureProbation(), measureProbation(), measureProbation()}, 1)
	c.runFor(time.Minute)
	require.InDelta(t, 8, measureProbation(), 1)
}

func TestRoundTripIsReportedOnlyWhileMostNodesHaveIt(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.setSendDelay(slowDelay, 1)
	for range ticksPerSecond {
		c.runFor(tickInterval)
		require.Zero(t, c.getNode(1).roundTrip+c.getNode(2).roundTrip)
	}
	c.setSendDelay(slowDelay, 2, 3)
	c.runFor(time.Second)
	require.GreaterOrEqual(t, c.getNode(2).roundTrip, 2*slowDelay)
	c.setSendDelay(0, 1, 2, 3)
	c.runFor(time.Second)
	require.Less(t, c.getNode(2).roundTrip, margins[RoundTrip])
}

func TestProbationEndsDespiteOccasionalHighScores(t *testing.T) {
	var v verdict
	v.addScore(slowScoreSum, RoundTrip)
	for tick := 1; v.status.Level != Healthy; tick++ {
		require.Less(t, tick, 2*minProbationTicks)
		if tick%(4*ticksPerSecond) == 0 {
			v.addScore(2*limitPercent, RoundTrip)
		} else {
			v.addScore(0, RoundTrip)
		}
		v.applyLimits(true)
	}
}

func TestProbationThatEndsEarlyDoesNotDouble(t *testing.T) {
	var v verdict
	for range 3 {
		v.addScore(slowScoreSum, RoundTrip)
		require.Equal(t, minProbationTicks, v.remainingTicks)
		v.addScore(0, RoundTrip)
		v.applyLimits(false)
		require.Equal(t, Healthy, v.status.Level)
	}
}

func TestNoNodeIsSlowWithoutAMajorityOfReports(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"one slow link":   func(c *testCluster) { c.linkDelays[[2]model.NodeID{1, 2}] = 2 * slowDelay },
		"all nodes slow":  func(c *testCluster) { c.setSendDelay(slowDelay, 1, 2, 3) },
		"two of three":    func(c *testCluster) { c.setSendDelay(slowDelay, 1, 2) },
		"one long outage": func(c *testCluster) { c.getNode(1).isCutOff = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			injectFault(c)
			c.runFor(5 * time.Second)
			c.getNode(1).isCutOff = false
			c.runFor(3 * time.Second)
			require.Len(t, c.listNodes(Healthy), 3)
		})
	}
}

func TestFlappingNodeIsAvoidedAfterItsSecondOutage(t *testing.T) {
	c := newTestCluster(t, 5, 20)
	for range 4 {
		c.getNode(1).isCutOff = !c.getNode(1).isCutOff
		c.runFor(800 * time.Millisecond)
	}
	require.Equal(t, []model.NodeID{1}, c.listNodes(Avoided))
	require.Equal(t, Flapping, c.getNode(1).GetStatus().Reason)
	require.Len(t, c.listNodes(Healthy), 4)
}

func TestOnlyTheSlowestReplicaOfAShardIsAvoided(t *testing.T) {
	c := newTestCluster(t, 20, 400)
	c.setSendDelay(slowDelay/2, 1, 11)
	c.runFor(3 * time.Second)
	require.Equal(t, []model.NodeID{1}, c.listNodes(Avoided))
	require.Equal(t, []model.NodeID{11}, c.listNodes(Slow))

	c.setSendDelay(2*slowDelay, 11)
	c.runFor(3 * time.Second)
	require.Equal(t, []model.NodeID{11}, c.listNodes(Avoided))

	c.setSendDelay(0, 11) // Its probation ends early.
	c.runFor(3 * time.Second)
	require.Equal(t, []model.NodeID{1}, c.listNodes(Avoided))
	require.Empty(t, c.listNodes(Slow))
}

func TestAtMostATenthOfTheNodesIsAvoided(t *testing.T) {
	c := newTestCluster(t, 30, 10)
	c.setSendDelay(slowDelay, 1, 2, 3, 4, 5)
	for range 30 {
		c.runFor(tickInterval)
		require.LessOrEqual(t, len(c.listNodes(Avoided)), 3)
	}
	waiting := c.listNodes(Slow)
	require.Len(t, waiting, 2)

	c.setSendDelay(0, c.listNodes(Avoided)...)
	c.runFor(3 * time.Second)
	require.Subset(t, c.listNodes(Avoided), waiting)
	require.Len(t, c.listNodes(Avoided), 3)
}

func TestNodeWithoutReplicasIsAvoidedWhileTheRegistryIsDown(t *testing.T) {
	c := newTestCluster(t, 30, 2)
	c.getNode(30).isCutOff = true
	c.setSendDelay(slowDelay, 5)
	c.waitForLevel(5, Avoided, 2*time.Second)
}

func TestWholeZoneIsAvoided(t *testing.T) {
	c := newTestCluster(t, 9, 90, "a", "b", "c")
	c.setSendDelay(slowDelay, 1, 4, 7)
	c.runFor(2 * time.Second)
	require.Equal(t, []model.NodeID{1, 4, 7}, c.listNodes(Avoided))
	require.Empty(t, c.listNodes(Slow))
}

func TestBenchmarksRunOnlyDuringCongestionOrSlowness(t *testing.T) {
	c := newTestCluster(t, 60, 400)
	slow := c.getNode(1)
	slow.writeTimePerMiB, slow.sentMessageCount = time.Second/8, 0
	c.runFor(time.Second)
	require.Zero(t, slow.writtenBytes)
	require.LessOrEqual(t, slow.sentMessageCount, 5*selectedPeerCount*ticksPerSecond)

	for range 2 {
		slow.context.Usage.IsCongested = true
		c.runFor(time.Second)
	}
	c.runFor(15 * time.Second)
	require.Equal(t, []model.NodeID{1}, c.listNodes(Avoided))
	require.Equal(t, DiskBandwidth, slow.GetStatus().Reason)
	slow.writeTimePerMiB = 0
	c.waitForLevel(1, Healthy, 11*time.Second)
}

func TestScoreAllowsForTheWorkOfANode(t *testing.T) {
	busy := throughput{MessageBytes: 1 << 20, LogBytes: 1 << 20}
	idlePeer, busyPeer := &report{References: delays{SyncLatency: 1, LinkBandwidth: 20 * time.Millisecond}}, &report{Throughput: busy}
	busyPeer.References[SyncLatency] = 100 * time.Millisecond
	idlePeers := slices.Repeat([]*report{idlePeer}, 4)
	require.EqualValues(t, 299, computeScore(SyncLatency, 120*time.Millisecond, throughput{}, idlePeers))
	require.EqualValues(t, 149, computeScore(SyncLatency, 120*time.Millisecond, busy, idlePeers))
	require.EqualValues(t, 40, computeScore(SyncLatency, 120*time.Millisecond, busy, append(idlePeers, busyPeer, busyPeer)))
	require.EqualValues(t, 41, computeScore(LinkBandwidth, time.Second, busy, idlePeers), "the throughput shows 50 ms")
}

func FuzzDeliver(f *testing.F) {
	for _, message := range []wire.Message{
		&probe{IsSelected: true, Report: report{RoundTrip: -1, References: delays{1 << 62, 1<<63 - 1}}},
		&probeReply{}, &transfer{}, &permitRequest{}, &permitReply{},
	} {
		f.Add(uint8(message.Kind()), codec.Marshal(message))
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		c := newTestCluster(t, 3, 1)
		_ = c.getNode(1).Deliver(2, wire.Envelope{Kind: wire.Kind(kind), Payload: payload}) // Either result is valid.
		c.getNode(2).isCutOff = true
		c.runFor(time.Second)
		require.Len(t, c.listNodes(Healthy), 3)
	})
}

func TestLeaderAmongIdleFollowersIsNotSlowForASurgeOfItsOwnWork(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	runWithFrames := func(framesPerTick int64, duration time.Duration) {
		for range duration / tickInterval {
			c.getNode(1).context.Usage.FrameCount += framesPerTick
			c.runFor(tickInterval)
		}
	}
	runWithFrames(300, 15*time.Second)
	c.setSendDelay(2*slowDelay, 1)
	runWithFrames(600, 2*time.Second)
	c.setSendDelay(0, 1)
	runWithFrames(600, time.Second)
	require.Len(t, c.listNodes(Healthy), 3)

	runWithFrames(600, 5*time.Second)
	c.setSendDelay(slowDelay, 1)
	runWithFrames(600, 1500*time.Millisecond)
	require.Equal(t, []model.NodeID{1}, c.listNodes(Avoided))
}

// A busy loop that runs for 10 ms at a time reaches its timers only after several pauses, and so skips ticks.
func TestNodeThatRunsATenthOfTheTimeIsAvoidedSoon(t *testing.T) {
	for minPauseMillis, maxTime := range map[int]time.Duration{45: 2 * time.Second, 180: 1300 * time.Millisecond} {
		var avoidanceTimes []time.Duration
		for seed := range uint64(40) {
			c, random := newTestCluster(t, 5, 10), rand.New(rand.NewPCG(seed, 0))
			starved, startTime := c.getNode(1), c.now
			for ; starved.GetStatus().Level != Avoided && c.now-startTime < 10*time.Second; c.runFor(stepTime) {
				if c.now >= starved.resumeTime+10*time.Millisecond {
					starved.resumeTime = c.now + time.Duration(minPauseMillis+random.IntN(90))*time.Millisecond
				}
			}
			avoidanceTimes = append(avoidanceTimes, c.now-startTime)
		}
		slices.Sort(avoidanceTimes)
		t.Logf("pauses from %d ms: median %v, maximum %v", minPauseMillis, avoidanceTimes[len(avoidanceTimes)/2], slices.Max(avoidanceTimes))
		require.Less(t, slices.Max(avoidanceTimes), maxTime)
	}
}

func TestFlappingNodeIsAvoidedBeforeItsThirdOutage(t *testing.T) {
	c := newTestCluster(t, 5, 20)
	for _, duration := range []time.Duration{600, 400, 600, 400} {
		c.getNode(1).isCutOff = !c.getNode(1).isCutOff
		c.runFor(duration * time.Millisecond)
	}
	require.Equal(t, []model.NodeID{1}, c.listNodes(Avoided))
}

// A benchmark gets only a share of a saturated link, and the throughput that excuses its result ends with the overload.
func TestLinkResultOfAnEndedOverloadIsMeasuredAgain(t *testing.T) {
	c := newTestCluster(t, 5, 10)
	for _, n := range c.nodes {
		duration := 20 * time.Millisecond
		if n.context.Node == 1 {
			duration *= 5
		}
		for index := range model.NodeID(linkResultCount) {
			target := (n.context.Node+index)%5 + 1
			n.monitor.link.results = append(n.monitor.link.results, benchmarkResult{duration, duration, duration, target})
		}
		n.monitor.link.endTime = c.now
	}
	for range 3 * ticksPerSecond {
		c.runFor(tickInterval)
		require.Len(t, c.listNodes(Healthy), len(c.nodes))
	}
}

func TestFullLinkCountsIfItsQueueIsTheLongest(t *testing.T) {
	peer := &report{RoundTrip: 22 * time.Millisecond, References: delays{RoundTrip: 10 * time.Millisecond}}
	reports, full := []*report{peer, peer}, throughput{isLinkLimited: true, hasFullLink: true}
	require.EqualValues(t, 44, computeScore(RoundTrip, 0, throughput{isLinkLimited: true}, reports))
	require.EqualValues(t, fullLinkPercent, computeScore(RoundTrip, 0, full, reports))
	peer.RoundTrip = 19 * time.Millisecond
	require.EqualValues(t, 38, computeScore(RoundTrip, 0, full, reports), "other links have a similar queue")
}
