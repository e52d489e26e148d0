//go:build !race

package transport

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// laneCounter counts the frames from node 1, whose first byte is their lane.
type laneCounter struct {
	counts [wire.LaneCount]atomic.Int32
}

func (c *laneCounter) HandleFrame(_ model.NodeID, frame []byte) {
	c.counts[frame[0]].Add(1)
}

func (*laneCounter) HandleReset(model.NodeID) {}

// blockageFixture has three nodes, of which the first sends a heartbeat to the second every 100 ms.
type blockageFixture struct {
	*simulatedCluster
	sender   *Transport
	received laneCounter
	// stallCounts has the calls of ReportStall, by the IDs of the node and its peer, and reportCounts those for a blocked link.
	stallCounts, reportCounts [4][4]atomic.Int32
}

func startBlockageFixture(t *testing.T) *blockageFixture {
	f := &blockageFixture{simulatedCluster: newSimulatedCluster(t, 3, 3)}
	for id := 1; id <= 3; id++ {
		f.nodes[id-1] = &simulatedNode{Transport: New(f.openListener(id), Options{
			Cluster: f.config, Node: model.NodeID(id), Handler: &f.received, Logger: slog.New(slog.DiscardHandler), Version: newVersionTracker(8),
			ReportStall: func(peer model.NodeID, isBlocked bool) {
				if f.stallCounts[id][peer].Add(1); isBlocked {
					f.reportCounts[id][peer].Add(1)
				}
			},
			Dial: func(ctx context.Context, _, address string) (net.Conn, error) { return f.dialNode(ctx, id, address) },
		})}
	}
	f.sender = f.nodes[0].Transport
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() {
		for sleepUntil(t.Context(), time.Now().Add(100*time.Millisecond)) == nil {
			f.sendFrame(wire.LaneControl, 0)
		}
	})
	t.Cleanup(heartbeats.Wait)
	f.sendFrame(wire.LaneMain, 0)
	time.Sleep(5 * time.Second)
	return f
}

func (f *blockageFixture) sendFrame(lane wire.Lane, paddingBytes int) {
	f.sender.Send(2, lane, append([]byte{byte(lane)}, make([]byte, paddingBytes)...))
	f.sender.Flush()
}

func (f *blockageFixture) countHeartbeats(duration time.Duration) int {
	previous := f.received.counts[wire.LaneControl].Load()
	time.Sleep(duration)
	return int(f.received.counts[wire.LaneControl].Load() - previous)
}

func TestHeartbeatsStopWhileFramesCannotArrive(t *testing.T) {
	for name, isLost := range map[string]func(from, to int) bool{
		"at the sender":   func(from, _ int) bool { return from == 1 },
		"at the receiver": func(_, to int) bool { return to == 2 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startBlockageFixture(t)
				f.losesLargeWrites.Store(&isLost)
				f.sendFrame(wire.LaneMain, 2000)
				time.Sleep(340 * time.Millisecond)
				require.Zero(t, f.stallCounts[1][2].Load()+f.stallCounts[2][1].Load())
				time.Sleep(120 * time.Millisecond)
				require.Positive(t, f.stallCounts[1][2].Load())
				require.Positive(t, f.stallCounts[2][1].Load())
				time.Sleep(740 * time.Millisecond)
				require.Positive(t, f.reportCounts[1][2].Load())
				require.Positive(t, f.reportCounts[2][1].Load())
				require.Zero(t, f.countHeartbeats(time.Minute))
				// Padding tests the link to node 3 too, if that has relayed a heartbeat.
				lossyPeers := slices.DeleteFunc([]model.NodeID{2, 3}, func(peer model.NodeID) bool { return !isLost(1, int(peer)) })
				require.Contains(t, [][]model.NodeID{{2}, lossyPeers}, slices.Sorted(slices.Values(f.sender.GetStats().BlockedNodes)))

				f.healAll()
				time.Sleep(time.Second)
				require.EqualValues(t, 2, f.received.counts[wire.LaneMain].Load())
				require.InDelta(t, 10, f.countHeartbeats(time.Second), 1)
			})
		})
	}
}

func TestHeartbeatsContinueWhileAnotherNodeCanRelayTheFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBlockageFixture(t)
		f.losesLargeWrites.Store(new(func(from, to int) bool { return from == 1 && to == 2 }))
		for frameCount := 2; frameCount < 20; frameCount++ {
			f.sendFrame(wire.LaneMain, 2000)
			require.InDelta(t, 10, f.countHeartbeats(time.Second), 1)
			require.EqualValues(t, frameCount, f.received.counts[wire.LaneMain].Load())
		}
		require.Zero(t, f.reportCounts[1][2].Load()+f.reportCounts[2][1].Load())
	})
}

// In these faults, only the link between node 3 and the faulty node has a large frame, from node from to node to.
var smallFrameFaults = map[string]smallFrameFault{
	"from the sender":   {func(from, _ int) bool { return from == 1 }, 1, 3},
	"to the sender":     {func(_, to int) bool { return to == 1 }, 3, 1},
	"to the receiver":   {func(_, to int) bool { return to == 2 }, 3, 2},
	"from the receiver": {func(from, _ int) bool { return from == 2 }, 2, 3},
}

type smallFrameFault struct {
	isLost   func(from, to int) bool
	from, to model.NodeID
}

func (f *blockageFixture) useAllLinks() {
	for _, node := range f.nodes {
		for peer := model.NodeID(1); peer <= 3; peer++ {
			if peer != node.options.Node {
				node.Send(peer, wire.LaneControl, []byte{byte(wire.LaneBulk)})
				node.Send(peer, wire.LaneMain, []byte{byte(wire.LaneBulk)})
			}
		}
		node.Flush()
	}
	time.Sleep(time.Second)
}

func (f *blockageFixture) injectFault(fault smallFrameFault) {
	f.losesLargeWrites.Store(&fault.isLost)
	f.nodes[fault.from-1].Send(fault.to, wire.LaneMain, make([]byte, 2000))
	f.nodes[fault.from-1].Flush()
}

func runSmallFrameFaults(t *testing.T, check func(*testing.T, *blockageFixture, smallFrameFault)) {
	for name, fault := range smallFrameFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startBlockageFixture(t)
				f.useAllLinks()
				check(t, f, fault)
			})
		})
	}
}

func TestHeartbeatsStopOnALinkWithOnlySmallFrames(t *testing.T) {
	runSmallFrameFaults(t, func(t *testing.T, f *blockageFixture, fault smallFrameFault) {
		// The padding that is repeated during one fault must not delay that of the next, whenever it ends.
		for faultIndex := range 5 {
			f.injectFault(fault)
			time.Sleep(1300 * time.Millisecond)
			require.Zero(t, f.countHeartbeats(10*time.Second+time.Duration(faultIndex)*500*time.Millisecond), "fault %d", faultIndex)

			f.healAll()
			time.Sleep(time.Second)
			require.EqualValues(t, 2+faultIndex, f.received.counts[wire.LaneMain].Load())
		}
		require.InDelta(t, 10, f.countHeartbeats(time.Second), 1)
	})
}

func TestHeartbeatsStopWhenAFaultReturnsAtAnyTime(t *testing.T) {
	runSmallFrameFaults(t, func(t *testing.T, f *blockageFixture, fault smallFrameFault) {
		for _, previousDuration := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second} {
			for repairDuration := 30 * time.Millisecond; repairDuration < 1500*time.Millisecond; repairDuration += 110 * time.Millisecond {
				f.injectFault(fault)
				time.Sleep(previousDuration)
				f.healAll()
				time.Sleep(repairDuration)

				f.injectFault(fault)
				time.Sleep(1500 * time.Millisecond)
				require.Zero(t, f.countHeartbeats(2*time.Second), "a fault of %v, and a repair of %v", previousDuration, repairDuration)
				f.healAll()
				time.Sleep(time.Second)
			}
		}
	})
}

func TestSparseBackbonePadsOnlyLinksWithHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t, 40, 16, 5*time.Second)
		sender := c.nodes[0]
		sender.lane = wire.LaneControl
		for _, peer := range c.nodes[1:] {
			sender.sendFrame(peer.id)
		}
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			sender.sendFrame(2)
		}
		previousBytes := sender.GetStats().SentBytes
		sender.padding.isRequested.Store(true)
		time.Sleep(time.Second)
		require.EqualValues(t, 1, (sender.GetStats().SentBytes-previousBytes)/paddingBytes)
	})
}

// Node 1 of 16 has a lasting fault, which returns after a short repair. Only its link with node 2 has a large frame.
func TestPaddingFindsAllLinksOfAFaultyNodeAndSparesThoseOfOthers(t *testing.T) {
	const nodeCount, faultDuration = 16, 20 * time.Second
	for name, fault := range map[string]smallFrameFault{
		"from the node": {func(from, _ int) bool { return from == 1 }, 1, 2},
		"to the node":   {func(_, to int) bool { return to == 1 }, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var bytesPerSecond float64
			synctest.Test(t, func(t *testing.T) {
				c := startSimulatedCluster(t, nodeCount, nodeCount, 5*time.Second)
				for _, node := range c.nodes {
					for _, peer := range slices.DeleteFunc(slices.Clone(c.nodes), func(peer *simulatedNode) bool { return peer == node }) {
						node.Send(peer.id, wire.LaneControl, paddingFrame)
					}
				}
				sendMainFrames(c.nodes, 100*time.Millisecond)
				time.Sleep(time.Second)
				requireDetection := func() {
					c.losesLargeWrites.Store(&fault.isLost)
					c.nodes[fault.from-1].Send(fault.to, wire.LaneMain, paddingFrame)
					c.nodes[fault.from-1].Flush()
					time.Sleep(1700 * time.Millisecond)
					blockedCount := 0
					for _, node := range c.nodes {
						blockedCount += len(node.GetStats().BlockedNodes)
					}
					require.Equal(t, nodeCount-1, blockedCount)
				}
				requireDetection()
				healthy := c.nodes[nodeCount-1]
				previousBytes := healthy.GetStats().SentBytes
				time.Sleep(faultDuration)
				bytesPerSecond = float64(healthy.GetStats().SentBytes-previousBytes) / faultDuration.Seconds()
				for range 3 {
					c.healAll()
					time.Sleep(time.Second)
					requireDetection()
					time.Sleep(4 * time.Second)
				}
			})
			knownissue.ExpectFailure(t, "A wrong MTU in a cluster whose links carry only a few Mbit/s", func(t require.TestingT) {
				require.Less(t, bytesPerSecond, 1e6/8, "a healthy node sends over 1 Mbit/s")
			})
		})
	}
}

// The padding that one direction causes must not end the detour of the other, or both would stall in turn.
func TestPaddingKeepsAWorkingDetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBlockageFixture(t)
		f.useAllLinks()
		f.losesLargeWrites.Store(new(func(from, to int) bool { return from+to == 3 }))
		const stepDuration, stepCount = 130 * time.Millisecond, 70
		for step := range stepCount {
			previousCount := f.received.counts[wire.LaneMain].Load()
			f.sendFrame(wire.LaneMain, 2000)
			f.nodes[1].Send(1, wire.LaneMain, make([]byte, 2000))
			f.nodes[1].Send(1, wire.LaneControl, []byte{byte(wire.LaneBulk)})
			f.nodes[1].Flush()
			f.sender.padding.isRequested.Store(true)
			time.Sleep(stepDuration)
			if time.Duration(step)*stepDuration > 1500*time.Millisecond {
				require.Equal(t, previousCount+2, f.received.counts[wire.LaneMain].Load(), "step %d", step)
			}
		}
	})
}
