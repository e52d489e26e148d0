package transport

import (
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	testTimeout = 20 * time.Second
	// resetEvent is what a testNode records for HandleReset. Frame numbers start at 1.
	resetEvent = 0
)

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// newTestCluster returns a configuration without addresses, and with certificates for nodes 1 to 3 if usesTLS.
func newTestCluster(t testing.TB, usesTLS bool) *config.Cluster {
	cluster := config.New(nil, 8)
	if usesTLS {
		for id := range model.NodeID(3) {
			cluster.Nodes = append(cluster.Nodes, config.NewNode(id+1, config.LoopbackHost, config.DefaultBasePort))
		}
		cluster.CertificateDirectory = t.TempDir() + "/certificates"
		require.NoError(t, pki.Initialize(cluster))
		cluster.Nodes = nil
	}
	return cluster
}

// testNode is a Transport whose Handler records the number in each frame.
type testNode struct {
	*Transport
	address string
	failure atomic.Pointer[error]

	mutex  sync.Mutex
	events []uint64
}

func startNode(t testing.TB, cluster *config.Cluster, id model.NodeID, adjustments ...func(*Options)) *testNode {
	listener := listenOnLoopback(t)
	node := &testNode{address: listener.Addr().String()}
	peerTLS, err := pki.LoadPeerTLS(cluster, id)
	require.NoError(t, err)
	options := Options{Cluster: new(*cluster), Node: id, Handler: node, Logger: slog.New(slog.DiscardHandler), TLS: peerTLS, Version: newVersionTracker(8)}
	options.ReportFailure = func(err error) { node.failure.Store(&err) }
	for _, adjust := range adjustments {
		adjust(&options)
	}
	node.Transport = New(listener, options)
	t.Cleanup(node.Close)
	return node
}

func (n *testNode) setPeerAddress(peer model.NodeID, address string) {
	n.SetPeers(0, []config.Node{{ID: peer, PeerAddress: address}})
}

func (n *testNode) HandleFrame(_ model.NodeID, frame []byte) {
	n.recordEvent(binary.LittleEndian.Uint64(frame[len(frame)-8:]))
}

func (n *testNode) HandleReset(model.NodeID) { n.recordEvent(resetEvent) }

func (n *testNode) recordEvent(event uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.events = append(n.events, event)
}

func (n *testNode) getEvents() []uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.events
}

func (n *testNode) waitForEvent(t testing.TB, event uint64) {
	t.Helper()
	waitUntil(t, func() bool { return slices.Contains(n.getEvents(), event) })
}

func (n *testNode) sendFrame(peer model.NodeID, number uint64, paddingBytes int) {
	n.Send(peer, wire.LaneMain, binary.LittleEndian.AppendUint64(make([]byte, paddingBytes), number))
	n.Flush()
}

func listNumbersThrough(last uint64) (numbers []uint64) {
	for number := range last {
		numbers = append(numbers, number+1)
	}
	return numbers
}

// testNetwork is a set of TCP proxies with common faults.
type testNetwork struct {
	delay time.Duration
	// isPartitioned permanently silences connections once they carry data, as a long retransmission backoff does.
	isPartitioned atomic.Bool
	// isRefusing closes new connections.
	isRefusing atomic.Bool
	// maxConnectionBytes, if positive, closes each connection after that many bytes in one direction.
	maxConnectionBytes int
}

func (n *testNetwork) startNodePair(t *testing.T, usesTLS bool, adjustments ...func(*Options)) (first, second *testNode) {
	cluster := newTestCluster(t, usesTLS)
	// The proxies' listeners are created first, so that they outlive the nodes that dial them.
	toFirst, toSecond := listenOnLoopback(t), listenOnLoopback(t)
	first, second = startNode(t, cluster, 1, adjustments...), startNode(t, cluster, 2, adjustments...)
	go n.serveProxy(toFirst, first.address)
	go n.serveProxy(toSecond, second.address)
	first.setPeerAddress(2, toSecond.Addr().String())
	second.setPeerAddress(1, toFirst.Addr().String())
	return first, second
}

func (n *testNetwork) serveProxy(listener net.Listener, target string) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		if n.isRefusing.Load() {
			_ = accepted.Close()
		} else if dialed, err := net.Dial("tcp", target); err != nil {
			_ = accepted.Close()
		} else {
			go n.forwardBytes(accepted, dialed)
			go n.forwardBytes(dialed, accepted)
		}
	}
}

func (n *testNetwork) forwardBytes(source, target net.Conn) {
	defer source.Close()
	defer target.Close()
	buffer := make([]byte, 16<<10)
	for total, isSilent := 0, false; n.maxConnectionBytes == 0 || total < n.maxConnectionBytes; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		total += count
		if isSilent = isSilent || n.isPartitioned.Load(); !isSilent {
			time.Sleep(n.delay)
			_, _ = target.Write(buffer[:count])
		}
	}
}
