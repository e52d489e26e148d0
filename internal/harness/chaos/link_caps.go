package chaos

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
)

const (
	// linkQueueDelay is the length of a full link queue. Further data waits in its sender's socket, as it does under TCP's congestion control.
	linkQueueDelay = 20 * time.Millisecond
	// cappedSocketBytes replaces a loopback socket's receive buffer of several MiB, which would be a second queue.
	cappedSocketBytes = 128 << 10
	// maxQueuedPackets bounds the packets of one connection in a link queue.
	maxQueuedPackets = 1024
	// clientProxyHost has the proxies of the client ports. Nodes tell clients their own address, so a proxy must have its node's port.
	clientProxyHost = "127.0.0.2"
	// clientID stands for all clients in a direction.
	clientID model.NodeID = 0
)

// LinkCaps limits what each of Nodes sends, and what it receives, over all its peer and client connections.
type LinkCaps struct {
	MbitPerSecond uint // 0 is unlimited
	// RoundTrip is added to each connection of Nodes, half in each direction.
	RoundTrip time.Duration
	Nodes     localcluster.NodeSelection
}

func (c LinkCaps) isEnabled() bool { return c.MbitPerSecond > 0 || c.RoundTrip > 0 }

func (c LinkCaps) hasNode(id model.NodeID) bool {
	return c.isEnabled() && id != clientID && c.Nodes.HasNode(id)
}

// isLinkShaped reports whether a node has LinkCaps, or may get a link fault.
func (o *Options) isLinkShaped(id model.NodeID) bool {
	return o.LinkCaps.hasNode(id) || id != clientID && id <= o.getLastProxiedNode() && slices.ContainsFunc(o.Kinds, Kind.isLinkFault)
}

// redirectClients gives the shaped nodes the client addresses of startClientProxies.
func redirectClients(cluster *config.Cluster, isLinkShaped func(model.NodeID) bool) {
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; isLinkShaped(node.ID) {
			host, port, _ := net.SplitHostPort(node.ClientAddress) // localcluster has formatted it.
			node.ListenHost, node.ClientAddress = host, net.JoinHostPort(clientProxyHost, port)
		}
	}
}

func (n *network) startClientProxies(cluster *config.Cluster) error {
	for _, node := range cluster.Nodes {
		if !n.isLinkShaped(node.ID) {
			continue
		}
		if _, err := n.startProxyAt(node.ClientAddress, direction{clientID, node.ID}, node.GetListenAddress(node.ClientAddress)); err != nil {
			return err
		}
	}
	return nil
}

// cappedLinks has a FIFO queue for each direction of each capped node's link. The zero value caps nothing.
type cappedLinks struct {
	LinkCaps
	// faults has, by node, the conditions that replace LinkCaps during a fault.
	faults [model.MaxNodeID + 1]atomic.Pointer[linkConditions]
	mutex  sync.Mutex
	// idleTimes has the time at which each queue becomes empty.
	idleTimes map[linkQueue]time.Time
}

// linkConditions describe one node's link. The zero value is unlimited.
type linkConditions struct {
	mbitPerSecond           uint
	sendDelay, receiveDelay time.Duration
}

func (l *cappedLinks) getConditions(id model.NodeID) linkConditions {
	if fault := l.faults[id].Load(); fault != nil {
		return *fault
	}
	if l.hasNode(id) {
		return linkConditions{l.MbitPerSecond, l.RoundTrip / 2, l.RoundTrip / 2}
	}
	return linkConditions{}
}

type linkQueue struct {
	node      model.NodeID
	isInbound bool
}

// enqueuePacket returns the time at which a packet has passed its sender's and its receiver's queue.
func (l *cappedLinks) enqueuePacket(now time.Time, traffic direction, byteCount int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.idleTimes == nil {
		l.idleTimes = map[linkQueue]time.Time{}
	}
	var longestDelay time.Duration
	for _, queue := range []linkQueue{{traffic.from, false}, {traffic.to, true}} {
		if mbitPerSecond := l.getConditions(queue.node).mbitPerSecond; mbitPerSecond > 0 {
			delay := max(l.idleTimes[queue].Sub(now), 0) + time.Duration(8*byteCount)*time.Microsecond/time.Duration(mbitPerSecond)
			l.idleTimes[queue], longestDelay = now.Add(delay), max(longestDelay, delay)
		}
	}
	return now.Add(longestDelay)
}

type queuedPacket struct {
	data        []byte
	arrivalTime time.Time
}

// cappedReader delivers the data of a socket when it has passed the link queues.
type cappedReader struct {
	packets chan queuedPacket
	unread  []byte
}

// queuePackets reads source until that fails or ctx ends.
func (r *cappedReader) queuePackets(ctx context.Context, links *cappedLinks, traffic direction, source net.Conn) {
	defer close(r.packets)
	if socket, isTCP := source.(*net.TCPConn); isTCP {
		_ = socket.SetReadBuffer(cappedSocketBytes) // If the socket is closed, the read fails too.
	}
	// A packet stands for the Ethernet frames of at most a millisecond, so that connections interleave.
	const frameBytes, bytesPerMbitMillisecond = 1500, 125
	buffer := make([]byte, cappedSocketBytes)
	for ctx.Err() == nil {
		mbitPerSecond := cmp.Or(links.getConditions(traffic.from).mbitPerSecond, links.getConditions(traffic.to).mbitPerSecond)
		packetBytes := cmp.Or(mbitPerSecond*bytesPerMbitMillisecond, cappedSocketBytes)
		byteCount, err := source.Read(buffer[:min(max(packetBytes, frameBytes), cappedSocketBytes)])
		if err != nil {
			return
		}
		dequeueTime := links.enqueuePacket(time.Now(), traffic, byteCount)
		delay := max(links.getConditions(traffic.from).sendDelay, links.getConditions(traffic.to).receiveDelay)
		packet := queuedPacket{bytes.Clone(buffer[:byteCount]), dequeueTime.Add(delay)}
		select {
		case r.packets <- packet:
			time.Sleep(time.Until(dequeueTime) - linkQueueDelay)
		case <-ctx.Done():
		}
	}
}

func (r *cappedReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		packet, isOpen := <-r.packets
		if !isOpen {
			return 0, net.ErrClosed
		}
		time.Sleep(time.Until(packet.arrivalTime))
		r.unread = packet.data
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
