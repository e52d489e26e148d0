package chaos

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"sync"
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

// redirectClients gives the capped nodes the client addresses of startClientProxies.
func (c LinkCaps) redirectClients(cluster *config.Cluster) {
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; c.hasNode(node.ID) {
			host, port, _ := net.SplitHostPort(node.ClientAddress) // localcluster has formatted it.
			node.ListenHost, node.ClientAddress = host, net.JoinHostPort(clientProxyHost, port)
		}
	}
}

func (n *network) startClientProxies(cluster *config.Cluster) error {
	for _, node := range cluster.Nodes {
		if !n.links.hasNode(node.ID) {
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
	mutex sync.Mutex
	// idleTimes has the time at which each queue becomes empty.
	idleTimes map[linkQueue]time.Time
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
		if l.MbitPerSecond > 0 && l.hasNode(queue.node) {
			delay := max(l.idleTimes[queue].Sub(now), 0) + time.Duration(8*byteCount)*time.Microsecond/time.Duration(l.MbitPerSecond)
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
	packetBytes := cmp.Or(links.MbitPerSecond*bytesPerMbitMillisecond, cappedSocketBytes)
	buffer := make([]byte, min(max(packetBytes, frameBytes), cappedSocketBytes))
	for ctx.Err() == nil {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		dequeueTime := links.enqueuePacket(time.Now(), traffic, byteCount)
		packet := queuedPacket{bytes.Clone(buffer[:byteCount]), dequeueTime.Add(links.RoundTrip / 2)}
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
