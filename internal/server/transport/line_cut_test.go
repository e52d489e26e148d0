//go:build !race

package transport

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

// sendMainFrames keeps all main links of nodes busy for duration. No Handler gets a paddingFrame, so no summary counts them.
func sendMainFrames(nodes []*simulatedNode, duration time.Duration) {
	const interval = 40 * time.Millisecond
	for range duration / interval {
		for _, sender := range nodes {
			for _, receiver := range nodes {
				if receiver != sender {
					sender.Send(receiver.id, wire.LaneMain, paddingFrame)
				}
			}
			sender.Flush()
		}
		time.Sleep(interval)
	}
}

type lineCutCase struct{ isOneWay, hasMainFrames, followsPartition bool }

// measureControlDelay returns the longest delay of a heartbeat after a cut that leaves six nodes in a line.
// seed selects the phases of the nodes' ticks and of the cut.
func (c lineCutCase) measureControlDelay(t *testing.T, seed uint64) time.Duration {
	const nodeCount, heartbeatInterval, runTime = 6, 100 * time.Millisecond, 3 * time.Second
	random, cluster := rand.New(rand.NewPCG(seed, 0)), newSimulatedCluster(t, nodeCount, nodeCount)
	for index := range nodeCount {
		cluster.startNode(index + 1)
		time.Sleep(time.Duration(random.Int64N(int64(tickInterval))))
	}
	time.Sleep(2 * time.Second)
	cluster.selectLane(wire.LaneControl)
	var senders sync.WaitGroup
	senders.Go(func() { sendFrames(cluster.nodes, heartbeatInterval, runTime) })
	if c.hasMainFrames {
		senders.Go(func() { sendMainFrames(cluster.nodes, runTime) })
	}
	if c.followsPartition {
		time.Sleep(500 * time.Millisecond)
		cluster.setCut(func(from, _ int) bool { return from == 1 })
		time.Sleep(190 * time.Millisecond)
		cluster.healAll()
	}
	time.Sleep(time.Second + time.Duration(random.Int64N(int64(heartbeatInterval))))
	cluster.takeSummary()
	positions := random.Perm(nodeCount)
	cluster.setCut(func(from, to int) bool {
		distance := positions[to-1] - positions[from-1]
		return distance > 1 || distance < -1 && !c.isOneWay
	})
	senders.Wait()
	time.Sleep(time.Second)
	for _, sender := range cluster.nodes {
		for _, receiver := range cluster.nodes {
			receiver.mutex.Lock()
			assert.Equal(t, sender.sentCounts[receiver.id], receiver.inputs[sender.id].lastNumber)
			receiver.mutex.Unlock()
		}
	}
	return cluster.takeSummary().maxDelay
}

func TestHeartbeatsCrossALineBeforeTheElectionTimeout(t *testing.T) {
	// The election timeout of 500 ms counts from the previous heartbeat, which is 100 ms older.
	const maxDelay, seedCount = 400 * time.Millisecond, 40
	for name, test := range map[string]lineCutCase{
		"both directions":         {hasMainFrames: true},
		"one direction":           {isOneWay: true, hasMainFrames: true},
		"idle main connections":   {},
		"one direction and idle":  {isOneWay: true},
		"after a short partition": {isOneWay: true, hasMainFrames: true, followsPartition: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var delays []time.Duration
			for seed := range uint64(seedCount) {
				synctest.Test(t, func(t *testing.T) { delays = append(delays, test.measureControlDelay(t, seed).Round(time.Millisecond)) })
			}
			slices.Sort(delays)
			t.Logf("delays: %v", delays)
			assert.Less(t, slices.Max(delays), maxDelay)
		})
	}
}
