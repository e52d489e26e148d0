//go:build !race

package transport

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// simulatedCluster is a set of Transports on a simulatedNetwork.
type simulatedCluster struct {
	*simulatedNetwork
	test   *testing.T
	config *config.Cluster
	nodes  []*simulatedNode // indexed by node ID minus 1
}

// simulatedNode fails the test if a frame is repeated, out of order, or follows a gap without a reset.
type simulatedNode struct {
	*Transport
	test       *testing.T
	id         model.NodeID
	lane       wire.Lane
	sentCounts map[model.NodeID]uint64

	mutex   sync.Mutex
	inputs  map[model.NodeID]peerInput
	summary deliverySummary
}

type peerInput struct {
	lastNumber   uint64
	lastSendTime int64
	isReset      bool
}

type deliverySummary struct {
	sentCount, deliveredCount, resetCount int
	maxDelay                              time.Duration
}

// newSimulatedCluster starts no node.
func newSimulatedCluster(t *testing.T, nodeCount, shardCount int) *simulatedCluster {
	nodes := make([]config.Node, nodeCount)
	for index := range nodes {
		nodes[index] = config.Node{ID: model.NodeID(index + 1), PeerAddress: strconv.Itoa(index + 1)}
	}
	c := &simulatedCluster{newSimulatedNetwork(nodeCount), t, config.New(nodes, shardCount), make([]*simulatedNode, nodeCount)}
	t.Cleanup(func() {
		var closers sync.WaitGroup
		for _, node := range c.nodes {
			if node != nil {
				closers.Go(node.Close)
			}
		}
		closers.Wait()
	})
	return c
}

// startSimulatedCluster returns after warmUpTime.
func startSimulatedCluster(t *testing.T, nodeCount, shardCount int, warmUpTime time.Duration) *simulatedCluster {
	c := newSimulatedCluster(t, nodeCount, shardCount)
	for index := range nodeCount {
		c.startNode(index + 1)
	}
	time.Sleep(warmUpTime)
	return c
}

func (c *simulatedCluster) startNode(id int) {
	node := &simulatedNode{test: c.test, id: model.NodeID(id), sentCounts: map[model.NodeID]uint64{}, inputs: map[model.NodeID]peerInput{}}
	node.Transport = New(c.openListener(id), Options{
		Cluster: c.config, Node: node.id, Handler: node, Logger: slog.New(slog.DiscardHandler), Version: newVersionTracker(8),
		ReportFailure: func(err error) { c.test.Errorf("node %d failed: %v", id, err) },
		Dial:          func(ctx context.Context, _, address string) (net.Conn, error) { return c.dialNode(ctx, id, address) },
	})
	c.nodes[id-1] = node
}

func (n *simulatedNode) sendFrame(peer model.NodeID) {
	n.sentCounts[peer]++
	frame := binary.LittleEndian.AppendUint64(nil, n.sentCounts[peer])
	n.Send(peer, n.lane, binary.LittleEndian.AppendUint64(frame, uint64(time.Now().UnixNano())))
	n.Flush()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.summary.sentCount++
}

func (n *simulatedNode) HandleFrame(peer model.NodeID, frame []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	number, sendTime, previous := binary.LittleEndian.Uint64(frame), int64(binary.LittleEndian.Uint64(frame[8:])), n.inputs[peer]
	if sendTime <= previous.lastSendTime || number != previous.lastNumber+1 && !previous.isReset {
		n.test.Errorf("node %d received frame %d of node %d after %+v", n.id, number, peer, previous)
	}
	n.inputs[peer] = peerInput{lastNumber: number, lastSendTime: sendTime}
	n.summary.deliveredCount++
	n.summary.maxDelay = max(n.summary.maxDelay, time.Since(time.Unix(0, sendTime)))
}

func (n *simulatedNode) HandleReset(peer model.NodeID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.inputs[peer] = peerInput{lastSendTime: n.inputs[peer].lastSendTime, isReset: true}
	n.summary.resetCount++
}

// sendFrames makes each of nodes send one frame per interval to each other, evenly spaced.
func sendFrames(nodes []*simulatedNode, interval, duration time.Duration) {
	const stepTime = 20 * time.Millisecond
	stepsPerInterval := int(interval / stepTime)
	var senders sync.WaitGroup
	for _, sender := range nodes {
		senders.Go(func() {
			for step := range int(duration / stepTime) {
				for index := (step + int(sender.id)) % stepsPerInterval; index < len(nodes); index += stepsPerInterval {
					if nodes[index] != sender {
						sender.sendFrame(nodes[index].id)
					}
				}
				time.Sleep(stepTime)
			}
		})
	}
	senders.Wait()
}

// takeSummary returns the totals since its last call.
func (c *simulatedCluster) takeSummary() (total deliverySummary) {
	for _, node := range c.nodes {
		node.mutex.Lock()
		total.sentCount += node.summary.sentCount
		total.deliveredCount += node.summary.deliveredCount
		total.resetCount += node.summary.resetCount
		total.maxDelay = max(total.maxDelay, node.summary.maxDelay)
		node.summary = deliverySummary{}
		node.mutex.Unlock()
	}
	c.test.Logf("%+v", total)
	return total
}
