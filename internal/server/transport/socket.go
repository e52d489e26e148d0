package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/rawcall"
)

// maxBacklogBytes exceeds a full send queue with its TLS overhead.
const maxBacklogBytes = 2 * MaxFrameBytes

// socket is a TCP connection whose Write never blocks. Bytes that the kernel does not
// accept at once are left to a goroutine, so the common case wakes no other thread.
type socket struct {
	*rawcall.Connection
	raw        syscall.RawConn // nil if Conn is not TCP
	stopClosed func() bool     // cancels the close at the end of the transport's lifetime

	ticksSinceRead atomic.Int64
	// onRead, if not nil, reports bytes before TLS has their whole record, which can take several ticks on a full link.
	onRead func(byteCount int)

	mutex      sync.Mutex
	backlog    []byte
	isDraining bool
	// While isCorked, Write only appends to corked.
	isCorked bool
	corked   []byte
}

// newSocket takes ownership of connection, and closes it when lifetime ends.
func newSocket(lifetime context.Context, connection net.Conn) *socket {
	s := &socket{Connection: rawcall.NewConnection(connection), stopClosed: context.AfterFunc(lifetime, func() { _ = connection.Close() })}
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		s.raw, _ = tcp.SyscallConn()
		// Without lingering, the kernel does not retransmit the data of a closed connection.
		_ = tcp.SetLinger(0)
	}
	return s
}

// Read implements io.Reader.
func (s *socket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Connection.Read(buffer)
	if s.onRead != nil {
		s.onRead(byteCount)
	}
	return byteCount, err
}

// Write sends or buffers all of data.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCorked {
		s.corked = append(s.corked, data...)
		return len(data), nil
	}
	return s.sendBytes(data)
}

// joinWrites sends with one system call the about byteCount bytes that write passes to Write. TLS would make a call for each record.
func (s *socket) joinWrites(byteCount int, write func() error) error {
	const overheadDivisor = 16
	s.mutex.Lock()
	s.isCorked, s.corked = true, bufferpool.Allocate(byteCount + byteCount/overheadDivisor)[:0]
	s.mutex.Unlock()
	writeError := write()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, sendError := s.sendBytes(s.corked)
	bufferpool.Release(s.corked)
	s.isCorked, s.corked = false, nil
	return errors.Join(writeError, sendError)
}

// sendBytes requires that the caller holds mutex.
func (s *socket) sendBytes(data []byte) (int, error) {
	rest := data
	if !s.isDraining {
		// After an error, drainBacklog repeats the write and closes the socket.
		if rest = data[s.TryWrite(data):]; len(rest) == 0 {
			return len(data), nil
		}
		s.isDraining = true
		go s.drainBacklog()
	}
	if len(s.backlog) > maxBacklogBytes {
		_ = s.Close()
		return 0, net.ErrClosed
	}
	s.backlog = append(bufferpool.Grow(s.backlog, len(rest)), rest...)
	return len(data), nil
}

// keepAcksDelayed runs on each tick. TCP's delayed acknowledgment of the last read times out 40 to 200 ms after it.
func (s *socket) keepAcksDelayed() {
	const earlyTicks, lateTicks = 2, 5
	if ticks := s.ticksSinceRead.Add(1); s.raw != nil && (ticks == earlyTicks || ticks == lateTicks) {
		_ = s.raw.Control(disableQuickAck)
	}
}

func (s *socket) getBacklogBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog)
}

func (s *socket) drainBacklog() {
	for {
		s.mutex.Lock()
		backlog := s.backlog
		s.backlog, s.isDraining = nil, len(backlog) > 0
		s.mutex.Unlock()
		if len(backlog) == 0 {
			return
		}
		if _, err := s.Connection.Write(backlog); err != nil {
			_ = s.Close()
		}
		bufferpool.Release(backlog)
	}
}

// Close discards unsent data and closes the connection.
func (s *socket) Close() error {
	s.stopClosed()
	return s.Connection.Close()
}
