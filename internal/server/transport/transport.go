package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/dial"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Handler receives the input of all links. Calls for one peer and lane are
// sequential, and may block to apply backpressure.
type Handler interface {
	// HandleFrame must copy what it keeps of frame.
	HandleFrame(peer model.NodeID, frame []byte)
	// HandleReset reports that main-lane frames to or from peer may have been lost.
	// It precedes the first frame that peer sent after the loss.
	HandleReset(peer model.NodeID)
}

// Options configures a Transport.
type Options struct {
	Cluster *config.Cluster
	Node    model.NodeID
	Handler Handler
	Logger  *slog.Logger
	Version *clusterversion.Tracker
	// ReportFailure gets an error that matches ErrReplaced, after which the node must stop. It must not block.
	ReportFailure func(error)
	// ReportRefusal, if not nil, gets each peer whose address refuses a connection. It must not block.
	ReportRefusal func(peer model.NodeID)
	// ReportStall, if not nil, gets every 100 ms each peer with which a link makes no progress in either direction, although
	// small packets pass. That begins after 400 ms, and isBlocked is true after 1 s. It must not block.
	ReportStall func(peer model.NodeID, isBlocked bool)
	// StoredIncarnations is the last result of ListIncarnations in an earlier run, or nil. It must not be modified.
	StoredIncarnations map[model.NodeID]PeerIncarnations
	// IncarnationChanges is notified when the result of ListIncarnations changes. It may be nil.
	IncarnationChanges wakeup.Signal
	// TLS comes from pki.LoadPeerTLS, and is nil for plaintext.
	TLS *tls.Config
	// MaxQueueBytes limits the unacknowledged frames of one link; 0 selects MaxFrameBytes.
	// All links together may queue four times as much.
	MaxQueueBytes int
	// Dial opens a connection to a peer address; nil selects TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Transport is the set of links of one node. Its methods are safe for concurrent use.
type Transport struct {
	options     Options
	incarnation uint64
	generation  atomic.Uint64 // of the last hello sent
	peers       atomic.Pointer[peerList]
	routes      *routeTable
	counters    counters
	congestion  congestionMeter
	padding     paddingSchedule
	startTime   time.Time

	// peerIncarnations has an immutable value for each peer. Its writers hold mutex.
	peerIncarnations [model.MaxNodeID + 1]atomic.Pointer[PeerIncarnations]

	linkTable  [model.MaxNodeID + 1][wire.LaneCount]atomic.Pointer[link]
	mutex      sync.Mutex
	links      []*link // append-only
	dirtyLinks []*link // have frames that await Flush

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// New returns a Transport that accepts peers on listener, and takes ownership of listener.
func New(listener net.Listener, options Options) *Transport {
	if options.MaxQueueBytes == 0 {
		options.MaxQueueBytes = MaxFrameBytes
	}
	if options.Dial == nil {
		options.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial.OpenSocket(ctx, &net.Dialer{KeepAlive: -1}, address)
		}
	}
	t := &Transport{options: options, incarnation: max(rand.Uint64(), 1), startTime: time.Now()}
	t.loadStoredIncarnations()
	t.routes = newRouteTable(options.Node, t.incarnation, &t.peers)
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	t.SetPeers(options.Cluster.Revision, options.Cluster.Nodes)
	t.goroutines.Go(func() { t.acceptConnections(listener) })
	t.goroutines.Go(func() { t.routes.advertiseChanges(t.lifetime) })
	t.goroutines.Go(func() {
		t.monitorLinks()
		_ = listener.Close()
	})
	return t
}

// SetPeers replaces the peer addresses by those of revision of the node list. Working connections are kept.
func (t *Transport) SetPeers(revision uint64, nodes []config.Node) {
	updated := newPeerList(t.options.Cluster, t.options.Node, revision, nodes)
	t.peers.Store(updated)
	for _, index := range rand.Perm(len(nodes)) { // so that the nodes of a new cluster do not all dial the same one
		if updated.isNeighbor(nodes[index].ID) {
			t.getLink(nodes[index].ID, wire.LaneMain)
		}
	}
	t.routes.requestUpdate()
}

// SetSlow with true makes other nodes relay through this one only if they have no other short path.
func (t *Transport) SetSlow(isSlow bool) {
	if t.routes.isSlow.Swap(isSlow) != isSlow {
		t.routes.requestUpdate()
	}
}

// Send queues a copy of frame, which must not be empty, until the next Flush. It never blocks.
func (t *Transport) Send(peer model.NodeID, lane wire.Lane, frame []byte) {
	if link := t.getLink(peer, lane); link.enqueueFrame(frame) {
		t.mutex.Lock()
		t.dirtyLinks = append(t.dirtyLinks, link)
		t.mutex.Unlock()
	}
}

// Flush writes the queued frames on the calling goroutine, with one system call
// per link. It never waits for a peer.
func (t *Transport) Flush() {
	var buffer [16]*link
	t.mutex.Lock()
	links := append(buffer[:0], t.dirtyLinks...)
	t.dirtyLinks = t.dirtyLinks[:0]
	t.mutex.Unlock()
	for _, link := range links {
		link.flushQueue()
	}
}

// FlushLink is Flush for one peer and lane.
func (t *Transport) FlushLink(peer model.NodeID, lane wire.Lane) { t.getLink(peer, lane).flushQueue() }

// Close closes the listener and all connections, and waits for Handler calls to
// return. It must not be concurrent with Send.
func (t *Transport) Close() {
	t.cancel()
	t.goroutines.Wait()
}

func (t *Transport) getLink(peer model.NodeID, lane wire.Lane) *link {
	slot := &t.linkTable[peer][lane]
	if slot.Load() == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if slot.CompareAndSwap(nil, &link{transport: t, peer: peer, lane: lane}) {
			t.links = append(t.links, slot.Load())
		}
	}
	return slot.Load()
}

func (t *Transport) listLinks() []*link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.links
}
