//go:build !race

package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The model of an overlay network, which sets up a tunnel for the first packet between two nodes after tunnelIdleTimeout.
const (
	simulatedLatency       = 2 * time.Millisecond
	tunnelIdleTimeout      = 30 * time.Second
	tunnelSetupTime        = 500 * time.Millisecond
	delayPerConcurrentDial = 50 * time.Millisecond // for each other setup at either node
	tcpRetransmissionTime  = 200 * time.Millisecond
	smallWriteBytes        = 1460
)

// simulatedNetwork connects nodes in memory, on the clock of a synctest bubble. Its slices are indexed by node ID.
type simulatedNetwork struct {
	isCut atomic.Pointer[func(from, to int) bool]
	// losesLargeWrites selects the directions that lose writes above smallWriteBytes, as with a wrong MTU.
	losesLargeWrites atomic.Pointer[func(from, to int) bool]

	mutex       sync.Mutex
	listeners   []*simulatedListener
	tunnels     [][]tunnel // the higher ID is first
	setupCounts []int
	sendDelays  map[int]time.Duration
}

type tunnel struct{ readyTime, lastUseTime time.Time }

func newSimulatedNetwork(highestID int) *simulatedNetwork {
	n := &simulatedNetwork{listeners: make([]*simulatedListener, highestID+1), setupCounts: make([]int, highestID+1)}
	for id := range highestID + 1 {
		n.tunnels = append(n.tunnels, make([]tunnel, id))
	}
	n.healAll()
	return n
}

func (n *simulatedNetwork) setCut(isCut func(from, to int) bool) { n.isCut.Store(&isCut) }

func (n *simulatedNetwork) setSendDelays(delays map[int]time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sendDelays = delays
}

func (n *simulatedNetwork) healAll() {
	n.setCut(func(int, int) bool { return false })
	n.losesLargeWrites.Store(n.isCut.Load())
}

// computeArrivalTime returns when a packet that is sent now arrives, unless its direction is cut.
func (n *simulatedNetwork) computeArrivalTime(from, to int) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now, used := time.Now(), &n.tunnels[max(from, to)][min(from, to)]
	if now.Sub(used.lastUseTime) > tunnelIdleTimeout && now.After(used.readyTime) {
		setupTime := tunnelSetupTime + time.Duration(n.setupCounts[from]+n.setupCounts[to])*delayPerConcurrentDial
		used.readyTime = now.Add(setupTime)
		n.setupCounts[from]++
		n.setupCounts[to]++
		time.AfterFunc(setupTime, func() {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.setupCounts[from]--
			n.setupCounts[to]--
		})
	}
	used.lastUseTime = now
	return now.Add(max(used.readyTime.Sub(now), 0) + simulatedLatency + n.sendDelays[from])
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// waitForArrival models TCP's exponential backoff, which begins with retryDelay.
func (n *simulatedNetwork) waitForArrival(ctx context.Context, from, to int, arrival time.Time, retryDelay time.Duration) error {
	for ; sleepUntil(ctx, arrival) == nil && (*n.isCut.Load())(from, to); retryDelay *= 2 {
		arrival = time.Now().Add(retryDelay)
	}
	return ctx.Err()
}

// dialNode takes the target's node ID as its address.
func (n *simulatedNetwork) dialNode(ctx context.Context, from int, address string) (net.Conn, error) {
	to, _ := strconv.Atoi(address)
	for _, ends := range [][2]int{{from, to}, {to, from}} {
		if err := n.waitForArrival(ctx, ends[0], ends[1], n.computeArrivalTime(from, to), time.Second); err != nil {
			return nil, err
		}
	}
	n.mutex.Lock()
	listener := n.listeners[to]
	n.mutex.Unlock()
	if listener == nil {
		return nil, syscall.ECONNREFUSED
	}
	dialed, accepted := n.newSocket(from), n.newSocket(to)
	dialed.remote, accepted.remote = accepted, dialed
	select {
	case listener.accepted <- accepted:
		return dialed, nil
	case <-listener.closed:
		return nil, syscall.ECONNREFUSED
	}
}

type simulatedListener struct {
	net.Listener
	accepted chan net.Conn
	closed   chan struct{}
}

func (n *simulatedNetwork) openListener(node int) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[node] = &simulatedListener{accepted: make(chan net.Conn), closed: make(chan struct{})}
	return n.listeners[node]
}

func (l *simulatedListener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *simulatedListener) Close() error {
	close(l.closed)
	return nil
}

type simulatedSocket struct {
	net.Conn
	network  *simulatedNetwork
	node     int
	remote   *simulatedSocket
	lifetime context.Context
	cancel   context.CancelFunc
	deadline *time.Timer
	hasInput chan struct{}
	unread   []byte

	mutex    sync.Mutex
	segments []segment
}

// segment is written data or, if that is nil, the end of the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

func (n *simulatedNetwork) newSocket(node int) *simulatedSocket {
	s := &simulatedSocket{network: n, node: node, hasInput: make(chan struct{}, 1)}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *simulatedSocket) Write(data []byte) (int, error) {
	written := segment{bytes.Clone(data), s.network.computeArrivalTime(s.node, s.remote.node)}
	s.remote.mutex.Lock()
	defer s.remote.mutex.Unlock()
	s.remote.segments = append(s.remote.segments, written)
	if len(s.remote.hasInput) == 0 {
		s.remote.hasInput <- struct{}{}
	}
	return len(data), nil
}

func (s *simulatedSocket) takeSegment() (next segment, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isFound = len(s.segments) > 0; isFound {
		next, s.segments = s.segments[0], s.segments[1:]
	}
	return next, isFound
}

func (s *simulatedSocket) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 {
		if next, isFound := s.takeSegment(); isFound {
			if s.network.waitForArrival(s.lifetime, s.remote.node, s.node, next.arrivalTime, tcpRetransmissionTime) != nil || next.data == nil {
				return 0, io.EOF
			}
			for len(next.data) > smallWriteBytes && (*s.network.losesLargeWrites.Load())(s.remote.node, s.node) {
				if sleepUntil(s.lifetime, time.Now().Add(tcpRetransmissionTime)) != nil {
					return 0, io.EOF
				}
			}
			s.unread = next.data
			continue
		}
		select {
		case <-s.hasInput:
		case <-s.lifetime.Done():
			return 0, net.ErrClosed
		}
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *simulatedSocket) Close() error {
	s.cancel()
	_, err := s.Write(nil)
	return err
}

func (s *simulatedSocket) SetDeadline(deadline time.Time) error {
	if deadline.IsZero() {
		s.deadline.Stop()
	} else {
		s.deadline = time.AfterFunc(time.Until(deadline), s.cancel)
	}
	return nil
}
