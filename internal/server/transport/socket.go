package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
)

// maxBacklogBytes exceeds a full send queue with its TLS overhead.
const maxBacklogBytes = 2 * MaxFrameBytes

// socket is a TCP connection whose Write never blocks. Bytes that the kernel does not
// accept at once are left to a goroutine, so the common case wakes no other thread.
type socket struct {
	net.Conn
	raw        syscall.RawConn
	stopClosed func() bool // cancels the close at the end of the transport's lifetime

	mutex      sync.Mutex
	backlog    []byte
	isDraining bool
	// unwritten is the argument and result of writeOnce, which is allocated only once.
	unwritten []byte
	writeOnce func(descriptor uintptr)
}

// newSocket takes ownership of connection, and closes it when lifetime ends.
func newSocket(lifetime context.Context, connection net.Conn) (*socket, error) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		_ = connection.Close()
		return nil, fmt.Errorf("connection has type %T, expected TCP", connection)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		_ = connection.Close()
		return nil, err
	}
	// Without lingering, the kernel does not retransmit the data of a closed connection.
	_ = tcp.SetLinger(0)
	s := &socket{Conn: tcp, raw: raw, stopClosed: context.AfterFunc(lifetime, func() { _ = tcp.Close() })}
	s.writeOnce = func(descriptor uintptr) {
		// After an error, drainBacklog repeats the write and handles the result.
		if count, err := syscall.Write(int(descriptor), s.unwritten); err == nil {
			s.unwritten = s.unwritten[count:]
		}
	}
	return s, nil
}

// Write sends or buffers all of data.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rest := data
	if !s.isDraining {
		s.unwritten = data
		err := s.raw.Control(s.writeOnce)
		rest, s.unwritten = s.unwritten, nil
		if err != nil || len(rest) == 0 {
			return len(data) - len(rest), err
		}
		s.isDraining = true
		go s.drainBacklog()
	}
	if len(s.backlog) > maxBacklogBytes {
		_ = s.Close()
		return 0, net.ErrClosed
	}
	s.backlog = append(s.backlog, rest...)
	return len(data), nil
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
		if _, err := s.Conn.Write(backlog); err != nil {
			_ = s.Close()
		}
	}
}

// Close discards unsent data and closes the connection.
func (s *socket) Close() error {
	s.stopClosed()
	return s.Conn.Close()
}
