// Package rawcall makes system calls that cannot block, without telling the Go scheduler.
//
// The scheduler otherwise wakes its monitor thread, and may take the caller's processor. See journal/cpu-per-commit.md.
package rawcall

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Connection is a TCP connection whose reads and writes keep their processor unless they must wait.
type Connection struct {
	net.Conn
	raw            syscall.RawConn // nil if Conn is not TCP
	reader, writer transfer
	// readOnce and writeOnce are allocated only once.
	readOnce  func(descriptor uintptr) (isDone bool)
	writeOnce func(descriptor uintptr) (isDone bool)
}

// transfer is the argument and the result of one system call.
type transfer struct {
	mutex     sync.Mutex
	data      []byte
	byteCount int
	err       error
}

// NewConnection takes ownership of socket.
func NewConnection(socket net.Conn) *Connection {
	c := &Connection{Conn: socket}
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		c.raw, _ = tcp.SyscallConn()
	}
	c.readOnce = func(descriptor uintptr) bool {
		c.reader.byteCount, c.reader.err = readSocket(descriptor, c.reader.data)
		return !errors.Is(c.reader.err, syscall.EAGAIN)
	}
	c.writeOnce = func(descriptor uintptr) bool {
		c.writer.byteCount, c.writer.err = writeSocket(descriptor, c.writer.data)
		return true
	}
	return c
}

// Read implements net.Conn.
func (c *Connection) Read(buffer []byte) (int, error) {
	if c.raw == nil || len(buffer) == 0 {
		return c.Conn.Read(buffer)
	}
	reader := &c.reader
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	reader.data = buffer
	err := c.raw.Read(c.readOnce)
	reader.data = nil
	switch {
	case err != nil:
		return 0, err
	case errors.Is(reader.err, syscall.EINTR):
		return c.Conn.Read(buffer)
	case reader.err != nil:
		return 0, os.NewSyscallError("read", reader.err)
	case reader.byteCount == 0:
		return 0, io.EOF
	}
	return reader.byteCount, nil
}

// Write implements net.Conn.
func (c *Connection) Write(data []byte) (int, error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	acceptedCount := c.writeWithoutWaiting(data)
	if acceptedCount == len(data) {
		return acceptedCount, nil
	}
	restCount, err := c.Conn.Write(data[acceptedCount:])
	return acceptedCount + restCount, err
}

// TryWrite returns the number of leading bytes that the kernel has accepted without
// waiting. That is 0 after an error, which the next Write reports.
func (c *Connection) TryWrite(data []byte) (acceptedCount int) {
	if !c.writer.mutex.TryLock() {
		return 0
	}
	defer c.writer.mutex.Unlock()
	return c.writeWithoutWaiting(data)
}

func (c *Connection) writeWithoutWaiting(data []byte) (acceptedCount int) {
	if c.raw == nil {
		return 0
	}
	c.writer.data = data
	err := c.raw.Write(c.writeOnce)
	c.writer.data = nil
	if err != nil || c.writer.err != nil {
		return 0
	}
	return c.writer.byteCount
}
