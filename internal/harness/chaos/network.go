package chaos

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// maxProxiedNodeID is the last node that can be partitioned without SlowDial. Each link with
// one of these nodes at an end needs two listeners, so their count stays linear.
const maxProxiedNodeID = 12

// getLastProxiedNode returns the last node that can be partitioned.
func (o *Options) getLastProxiedNode() model.NodeID {
	if o.LinkCaps.isEnabled() {
		return model.MaxNodeID
	}
	if slices.Contains(o.Kinds, SlowDial) {
		return maxSlowDialNodes
	}
	return maxProxiedNodeID
}

// direction is one direction of the traffic between two nodes, whichever of them dialed.
type direction struct{ from, to model.NodeID }

func (d direction) getReverse() direction { return direction{d.to, d.from} }

// network forwards the connections between nodes through loopback proxies.
//
// A cut direction behaves as TCP does when its packets are dropped: no error, no data and no
// end of stream arrives, and after the heal the data arrives late, unless the connection is reset.
type network struct {
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	tunnels    *tunnelSet // nil unless dials are slow
	links      cappedLinks
	// isLinkShaped selects the nodes whose traffic passes links.
	isLinkShaped func(model.NodeID) bool

	mutex       sync.Mutex
	changed     *sync.Cond
	cutCounts   map[direction]int
	blackHole   *blackHole
	connections map[*proxiedConnection]struct{}
}

type proxiedConnection struct {
	dialed   direction
	lifetime context.Context
	cancel   context.CancelFunc // closes both sockets; follow it with changed.Broadcast
}

func newNetwork() *network {
	n := &network{cutCounts: map[direction]int{}, connections: map[*proxiedConnection]struct{}{}}
	n.lifetime, n.cancel = context.WithCancel(context.Background())
	n.isLinkShaped = func(model.NodeID) bool { return false }
	n.changed = sync.NewCond(&n.mutex)
	return n
}

// Close ends all proxies and their connections.
func (n *network) Close() {
	n.cancelAndWake(n.cancel)
	n.goroutines.Wait()
}

func (n *network) cancelAndWake(cancel context.CancelFunc) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cancel()
	n.changed.Broadcast()
}

// buildNodeConfig returns a copy of cluster in which node from reaches its peers through new proxies.
func (n *network) buildNodeConfig(cluster *config.Cluster, from, lastProxied model.NodeID) (_ *config.Cluster, err error) {
	proxied := *cluster
	proxied.Nodes = slices.Clone(cluster.Nodes)
	for index := range proxied.Nodes {
		peer := &proxied.Nodes[index]
		if peer.ID == from || min(peer.ID, from) > lastProxied {
			continue
		}
		if peer.PeerAddress, err = n.startProxy(direction{from, peer.ID}, peer.PeerAddress); err != nil {
			return nil, err
		}
	}
	return &proxied, nil
}

// startProxy returns the address that dialed.from must dial in order to reach targetAddress.
func (n *network) startProxy(dialed direction, targetAddress string) (string, error) {
	return n.startProxyAt(net.JoinHostPort(config.LoopbackHost, "0"), dialed, targetAddress)
}

func (n *network) startProxyAt(listenAddress string, dialed direction, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return "", err
	}
	closeWhenDone(n.lifetime, listener)
	n.goroutines.Go(func() {
		for n.lifetime.Err() == nil {
			if source, err := listener.Accept(); err == nil {
				n.goroutines.Go(func() { n.serveConnection(dialed, source, targetAddress) })
			}
		}
	})
	return listener.Addr().String(), nil
}

func closeWhenDone(ctx context.Context, socket io.Closer) {
	context.AfterFunc(ctx, func() { _ = socket.Close() })
}

func (n *network) serveConnection(dialed direction, source net.Conn, targetAddress string) {
	connection := n.addConnection(dialed)
	defer n.removeConnection(connection)
	closeWhenDone(connection.lifetime, source)
	if !n.waitUntilUncut(connection, dialed, dialed.getReverse()) { // a TCP handshake needs both directions
		return
	}
	target, err := new(net.Dialer).DialContext(connection.lifetime, "tcp", targetAddress)
	if err != nil {
		return
	}
	closeWhenDone(connection.lifetime, target)
	n.goroutines.Go(func() { n.forwardBytes(connection, dialed.getReverse(), target, source) })
	n.forwardBytes(connection, dialed, source, target)
}

func (n *network) addConnection(dialed direction) *proxiedConnection {
	connection := &proxiedConnection{dialed: dialed}
	connection.lifetime, connection.cancel = context.WithCancel(n.lifetime)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections[connection] = struct{}{}
	return connection
}

func (n *network) removeConnection(connection *proxiedConnection) {
	connection.cancel()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.connections, connection)
}

func (n *network) forwardBytes(connection *proxiedConnection, traffic direction, source, target net.Conn) {
	defer n.cancelAndWake(connection.cancel)
	reader := io.Reader(source)
	if n.isLinkShaped(traffic.from) || n.isLinkShaped(traffic.to) {
		capped := &cappedReader{packets: make(chan queuedPacket, maxQueuedPackets)}
		n.goroutines.Go(func() { capped.queuePackets(connection.lifetime, &n.links, traffic, source) })
		reader = capped
	}
	buffer := make([]byte, 32<<10)
	for {
		byteCount, err := reader.Read(buffer)
		n.waitUntilWriteFits(connection, traffic, byteCount)
		if !n.waitUntilUncut(connection, traffic) || err != nil {
			return
		}
		// After a failed write, the other direction's read fails too and ends the connection.
		_, _ = target.Write(buffer[:byteCount])
	}
}

// waitUntilUncut blocks while any of directions is cut or has no tunnel, and reports whether connection is still open.
func (n *network) waitUntilUncut(connection *proxiedConnection, directions ...direction) bool {
	if n.tunnels != nil {
		n.tunnels.waitForSetup(connection.lifetime, connection.dialed)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection.lifetime.Err() == nil {
		if !slices.ContainsFunc(directions, func(traffic direction) bool { return n.cutCounts[traffic] > 0 }) {
			return true
		}
		n.changed.Wait()
	}
	return false
}

func (n *network) cutDirections(directions []direction) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, traffic := range directions {
		n.cutCounts[traffic]++
	}
}

// healDirections undoes one cutDirections. If resetsConnections, the delayed data is discarded with its connections.
func (n *network) healDirections(directions []direction, resetsConnections bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isReset := map[direction]bool{}
	for _, traffic := range directions {
		n.cutCounts[traffic]--
		isReset[traffic], isReset[traffic.getReverse()] = resetsConnections, resetsConnections
	}
	for connection := range n.connections {
		if isReset[connection.dialed] {
			connection.cancel()
		}
	}
	n.changed.Broadcast()
}

// listDirections returns the directions from each of senders to each of receivers.
func listDirections(senders, receivers []model.NodeID) (directions []direction) {
	for _, from := range senders {
		for _, to := range receivers {
			directions = append(directions, direction{from, to})
		}
	}
	return directions
}
