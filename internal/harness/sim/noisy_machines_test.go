package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

var (
	noiseSeed        = flag.Int("noise-seed", 1, "seed of the tests on noisy machines")
	noiseWindowCount = flag.Int("noise-windows", 0, "duration of the test with mixed noise, in windows of 10 s")
)

// hostNoise is what a machine's host currently takes from it.
type hostNoise struct {
	// stolenPercent is taken in whole pauses. slowdownPercent, as from a busy sibling thread, is not reported as steal time.
	stolenPercent, slowdownPercent int
}

// peakCluster is eleven virtual machines under a load like gollard, which keeps their loops 60% busy. Its latencies are
// those of real machines, but its processors and its rate are far lower. journal/late-transfers.md compares the two.
type peakCluster struct {
	*loadTraffic
	transfers, queues, chains *loadClass
	// leaderIndexes has, by shard, the index of the stream on which the client begins its transactions.
	leaderIndexes []int
	// firstCalls has the transactions that wait for their first reply, by stream and handle.
	firstCalls map[*loadStream]map[uint64]*loadTransaction
	startTime  time.Duration
	writeBytes int
}

const (
	noisyTransferRate, noisyRowBytes = 3700, 4000
	peakInputCost                    = 112 * time.Microsecond
	backlogDepth                     = 300
)

func startPeakCluster(seed int) *peakCluster {
	load := NewLoadCase()
	load.Seed, load.Limit, load.NodeCount, load.LoopCount, load.ShardCount = seed, LimitRow, 11, 2, 154
	load.RowBytes, load.NetworkMicroseconds, load.SyncMicroseconds, load.BystanderRate = noisyRowBytes, 3000, 2500, 0
	w := load.newWorld(Options{})
	w.plan.inputCost = peakInputCost
	c := &peakCluster{loadTraffic: w.startLoadTraffic(&load), firstCalls: map[*loadStream]map[uint64]*loadTransaction{}, writeBytes: noisyRowBytes}
	oracle := c.flood.oracle
	c.transfers, c.queues, c.chains = c.flood, w.newLoadClass("queue", oracle), w.newLoadClass("chain", oracle)
	c.leaderIndexes, c.startTime = make([]int, load.ShardCount), w.now
	c.sampleTunnelsPeriodically()
	for _, n := range c.nodes {
		n.setNoise(hostNoise{stolenPercent: 3})
		c.injectPauses(n)
	}
	c.readPlacementsPeriodically()
	c.moveBacklogsPeriodically()
	c.startArrivals(noisyTransferRate, c.startTransfer)
	c.startArrivals(0.8, func() { c.startBacklog(c.queues) })
	c.startArrivals(0.8, func() { c.startBacklog(c.chains) })
	return c
}

// setNoise cancels the slowdown that useCPU derives from the steal time, because injectPauses takes that time.
func (n *node) setNoise(noise hostNoise) {
	n.stolenPercent, n.extraCPUPercent = noise.stolenPercent, (100+noise.slowdownPercent)*(100-noise.stolenPercent)/100-100
}

// injectPauses stops each event loop, the tunnel and the log's thread independently, for the node's stolenPercent of the time.
func (c *peakCluster) injectPauses(n *node) {
	var repeatPause func(pause func(time.Duration))
	repeatPause = func(pause func(time.Duration)) {
		const period, minPauseTime = 25 * time.Millisecond, 8 * time.Millisecond
		runTime := period * time.Duration(100-n.stolenPercent) / 100
		pauseTime := period - runTime
		if c.random.drawDuration(minPauseTime) > pauseTime {
			pauseTime = 0
		} else {
			pauseTime = max(pauseTime, minPauseTime)
		}
		pauseTime = c.random.drawExponential(pauseTime)
		pause(pauseTime)
		c.schedule(pauseTime+c.random.drawDuration(2*runTime), func() { repeatPause(pause) })
	}
	for _, l := range n.loops {
		repeatPause(func(duration time.Duration) {
			if l.busyUntil > c.now {
				l.busyTime += duration
			}
			l.busyUntil = max(l.busyUntil, c.now) + duration
		})
	}
	repeatPause(func(duration time.Duration) {
		n.resources.tunnel.busyUntil = max(n.resources.tunnel.busyUntil, c.now) + duration
	})
	repeatPause(func(duration time.Duration) { n.extraDiskLatency = duration / 2 })
}

// addMachineEffects adds collections and the delays of tunnels, and gives each credit window the bytes per second of real ones.
func (c *peakCluster) addMachineEffects() {
	const byteFactor = 3
	c.writeBytes, c.plan.inputCost = byteFactor*noisyRowBytes, 90*time.Microsecond
	c.nodes[0].limits.costPerKiB /= byteFactor // All nodes share these limits.
	for _, n := range c.nodes {
		c.varyLatency(n)
		c.injectCollections(n)
	}
}

// varyLatency delays the packets of a machine whose tunnel waits for a core, whatever their number:
// by a mean of 22 ms at half the speed, and of 65 ms with 55% of the time stolen.
func (c *peakCluster) varyLatency(n *node) {
	slowdownPercent := (100+n.extraCPUPercent)*100/(100-n.stolenPercent) - 100
	meanDelay := time.Duration(20*n.stolenPercent*n.stolenPercent+200*slowdownPercent) * time.Microsecond
	n.extraSendLatency = meanDelay/2 + c.random.drawDuration(meanDelay+1)
	c.schedule(c.random.drawDuration(300*time.Millisecond), func() { c.varyLatency(n) })
}

// injectCollections takes two thirds of the time of the loops and the tunnel for 150 ms, about every 12 s, like the garbage collector.
func (c *peakCluster) injectCollections(n *node) {
	const sliceTime, sliceCount = 10 * time.Millisecond, 10
	c.schedule(c.random.drawDuration(24*time.Second), func() {
		for index := range time.Duration(sliceCount) {
			c.schedule(index*sliceTime*3/2, func() {
				for _, l := range n.loops {
					l.busyUntil, l.busyTime = max(l.busyUntil, c.now)+sliceTime, l.busyTime+sliceTime
				}
				n.resources.tunnel.busyUntil = max(n.resources.tunnel.busyUntil, c.now) + sliceTime
			})
		}
		c.injectCollections(n)
	})
}

// alternateNoise draws the node's noise from levels again and again, each time for a mean of meanDuration.
func (c *peakCluster) alternateNoise(n *node, random randomSource, meanDuration time.Duration, levels ...hostNoise) {
	n.setNoise(drawElement(random, levels))
	c.schedule(random.drawDuration(2*meanDuration), func() { c.alternateNoise(n, random, meanDuration, levels...) })
}

// readPlacementsPeriodically stands for the placements that follow a node's replies.
func (c *peakCluster) readPlacementsPeriodically() {
	c.schedule(20*time.Millisecond, c.readPlacementsPeriodically)
	for index, stream := range c.transfers.streams {
		for _, shard := range stream.loop.engine.GetServingShards() {
			c.leaderIndexes[shard] = index
		}
	}
}

// moveBacklogsPeriodically lets the delayed first calls follow their leaders, as package client does.
func (c *peakCluster) moveBacklogsPeriodically() {
	const checkInterval, minMovedCallDelay = 125 * time.Millisecond, 100 * time.Millisecond
	c.schedule(checkInterval, c.moveBacklogsPeriodically)
	for _, stream := range slices.Concat(c.transfers.streams, c.queues.streams, c.chains.streams) {
		sentDurations := maps.Collect(stream.credits.ListUnansweredCalls)
		// The queued calls are the latest. They go first, because each returned credit would send one.
		for _, handle := range slices.Backward(slices.Sorted(maps.Keys(sentDurations))) {
			txn, isSent := c.firstCalls[stream][handle], sentDurations[handle] > 0
			if c.findLeaderStream(txn) == stream || isSent && sentDurations[handle] < minMovedCallDelay {
				continue
			}
			if stream.replyHandlers[handle] = func(loadReply) {}; isSent {
				stream.SendCall(&pb.Call{Handle: handle, Operation: pb.Operation_OPERATION_CANCEL})
			}
			stream.credits.ReturnCredit(handle, nil)
			delete(c.firstCalls[stream], handle)
			c.sendFirstCall(txn)
		}
	}
}

func (c *peakCluster) findLeaderStream(txn *loadTransaction) *loadStream {
	return txn.streams[c.leaderIndexes[c.rows.findShard(txn.accesses[0].key)]]
}

func (c *peakCluster) sendFirstCall(txn *loadTransaction) {
	txn.stream = c.findLeaderStream(txn)
	txn.stream.lastHandle++
	if txn.handle = txn.stream.lastHandle; c.firstCalls[txn.stream] == nil {
		c.firstCalls[txn.stream] = map[uint64]*loadTransaction{}
	}
	c.firstCalls[txn.stream][txn.handle] = txn
	txn.onEnd = func() { delete(c.firstCalls[txn.stream], txn.handle) }
	txn.sendNextCall()
}

// startTransfer locks two to four rows, like a transfer of gollard, and writes the first and the last.
func (c *peakCluster) startTransfer() {
	accesses, shard, isCrossShard := make([]rowAccess, c.random.drawInt(2, 4)), 0, c.random.drawBool(30)
	for index := range accesses {
		if index == 0 || isCrossShard {
			shard = c.random.IntN(c.plan.shardCount)
		}
		accesses[index].key = makeLoadedRowKey(shard, 4*c.random.IntN(loadedRowCount/4/c.plan.shardCount)+index)
	}
	accesses[0].writeBytes, accesses[len(accesses)-1].writeBytes = c.writeBytes, c.writeBytes
	c.sendFirstCall(c.transfers.newTransaction(accesses...))
}

// startBacklog begins a queue or a chain of gollard: backlogDepth members arrive within a second, behind a holder of 3 to 5 s.
func (c *peakCluster) startBacklog(class *loadClass) {
	const lockMargin = 250 * time.Millisecond
	shard := c.random.IntN(c.plan.shardCount)
	makeAccess := func() rowAccess {
		if c.lastNumber++; class == c.chains {
			shard = c.random.IntN(c.plan.shardCount)
		}
		return rowAccess{key: fmt.Sprintf("{%d}backlog%d", shard, c.lastNumber), writeBytes: c.writeBytes}
	}
	begin := func(pause time.Duration, accesses ...rowAccess) {
		txn := class.newTransaction(accesses...)
		txn.barrierIndex, txn.onBarrier = 1, func() { c.schedule(pause, txn.sendNextCall) }
		c.sendFirstCall(txn)
	}
	awaited := makeAccess()
	begin(3*time.Second+c.random.drawDuration(2*time.Second), awaited)
	for index := range time.Duration(backlogDepth) {
		accesses, pause := []rowAccess{makeAccess(), awaited}, time.Duration(0)
		if class == c.chains {
			awaited, pause = accesses[0], lockMargin
		}
		c.schedule(lockMargin+index*time.Second/backlogDepth, func() { begin(pause, accesses...) })
	}
}

// listLatePercents returns the share of the transfers that took over limit, for each 10 s of arrivals.
func (c *peakCluster) listLatePercents(limit time.Duration) (percents []float64) {
	type window struct{ count, lateCount int }
	windows := map[time.Duration]window{}
	for _, sample := range c.transfers.samples {
		start := (sample.arrivalTime - c.startTime).Truncate(10 * time.Second)
		counts := windows[start]
		if counts.count++; sample.getTotalLatency() > limit || sample.outcome != model.OutcomeCommitted {
			counts.lateCount++
		}
		windows[start] = counts
	}
	for _, start := range slices.Sorted(maps.Keys(windows)) {
		percents = append(percents, float64(100*windows[start].lateCount)/float64(windows[start].count))
	}
	return percents
}

// drawExponential approximates that distribution by one uniform draw and a geometric number of halvings of its probability.
func (r randomSource) drawExponential(mean time.Duration) time.Duration {
	halfLife := mean * 2 / 3
	return time.Duration(bits.TrailingZeros64(r.Uint64()))*halfLife + r.drawDuration(halfLife) - 1
}

// finishRun requires that 99% of the transfers of every 10 s have committed within 500 ms.
func (c *peakCluster) finishRun(t *testing.T) {
	c.isStopped = true
	require.True(t, c.pollUntil(10*time.Second, func() bool { return c.transfers.openCount == 0 }))
	latePercents := c.listLatePercents(500 * time.Millisecond)
	t.Logf("late transfers: %.1f%%; %d moves", latePercents, c.countBalancingMoves())
	require.Empty(t, c.violations)
	require.Less(t, slices.Max(latePercents), 1.0)
}

// The node leads 9% of the shards and follows 18%, so its leaders have about a second to leave, and it must never slow the others.
func TestTransfersAreTimelyWhenAHostTakesHalfOfAMachine(t *testing.T) {
	t.Parallel()
	c := startPeakCluster(*noiseSeed)
	c.runFor(3 * time.Second)
	require.Zero(t, c.countBalancingMoves())
	c.nodes[5].setNoise(hostNoise{55, 20})
	c.runFor(7*time.Second - 1)
	c.finishRun(t)
}

func TestTransfersAreTimelyWhenThePacketsOfTwoSlowMachinesWait(t *testing.T) {
	t.Parallel()
	c := startPeakCluster(*noiseSeed)
	c.addMachineEffects()
	c.runFor(3 * time.Second)
	c.nodes[2].setNoise(hostNoise{10, 80})
	c.nodes[5].setNoise(hostNoise{30, 20})
	c.runFor(7*time.Second - 1)
	c.finishRun(t)
}

// startMixedNoise follows twelve real machines: three had frequent steal time, three a changing speed without it, and one bursts of 55%.
func (c *peakCluster) startMixedNoise(seed int) {
	for index, n := range c.nodes {
		switch random := newRandomSource(uint64(100*seed + index)); index {
		case 0, 6, 9:
			c.alternateNoise(n, random, 4*time.Second, hostNoise{5, 0}, hostNoise{15, 10}, hostNoise{30, 20})
		case 2, 3, 10:
			c.alternateNoise(n, random, 6*time.Second, hostNoise{0, 0}, hostNoise{5, 40}, hostNoise{10, 80})
		case 5:
			c.alternateNoise(n, random, 6*time.Second, hostNoise{5, 0}, hostNoise{10, 20}, hostNoise{55, 20})
		}
	}
}

func TestTransfersAreTimelyOnMachinesOfChangingSpeeds(t *testing.T) {
	if *noiseWindowCount == 0 {
		t.Skip("it needs -noise-windows, and about 15 s for each")
	}
	c := startPeakCluster(*noiseSeed)
	c.addMachineEffects()
	c.runFor(3 * time.Second)
	c.startMixedNoise(*noiseSeed)
	c.runFor(time.Duration(*noiseWindowCount)*10*time.Second - 3*time.Second - 1)
	c.finishRun(t)
}
