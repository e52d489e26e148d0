package node

import (
	"log/slog"
	"net"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// The shares of RLIMIT_NOFILE up to which each port accepts connections. Operators and peers can still connect
// when clients cannot, and the remaining descriptors are reserved for storage and for dials.
const (
	clientDescriptorShare = 10.0 / 16
	adminDescriptorShare  = 11.0 / 16
	peerDescriptorShare   = 12.0 / 16
)

const refusalLogInterval = 10 * time.Second

// limitedListener closes each new connection while the process has descriptorShare of RLIMIT_NOFILE open.
// It needs no count of them, because the kernel assigns the lowest free descriptor.
type limitedListener struct {
	*net.TCPListener
	descriptorShare float64
	logger          *slog.Logger
	refusalLog      rate.Sometimes
}

func newLimitedListener(listener *net.TCPListener, descriptorShare float64, logger *slog.Logger) *limitedListener {
	return &limitedListener{listener, descriptorShare, logger, rate.Sometimes{Interval: refusalLogInterval}}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		var limit unix.Rlimit
		_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
		if float64(getDescriptor(connection)) < l.descriptorShare*float64(limit.Cur) {
			return connection, nil
		}
		l.refusalLog.Do(func() {
			l.logger.Warn("refusing connections: too many file descriptors are open; close idle connections or raise RLIMIT_NOFILE",
				"address", l.Addr().String(), "client", connection.RemoteAddr().String(), "descriptor_limit", limit.Cur)
		})
		_ = connection.Close()
	}
}

// getDescriptor requires that connection is open.
func getDescriptor(connection *net.TCPConn) (descriptor uintptr) {
	raw, _ := connection.SyscallConn()
	_ = raw.Control(func(current uintptr) { descriptor = current })
	return descriptor
}
