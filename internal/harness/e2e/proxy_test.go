package e2e

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// proxy forwards TCP connections to one node, and can delay or discard the bytes of either direction.
type proxy struct {
	address        string
	dropsRequests  atomic.Bool
	dropsResponses atomic.Bool
	// bytesPerSecond limits each direction of each connection, unless it is 0.
	bytesPerSecond, forwardedBytes atomic.Int64
	// latency is the time.Duration that each direction adds.
	latency         atomic.Int64
	connectionCount atomic.Int64
	// beforeForward, unless it is nil, runs before each chunk is forwarded.
	beforeForward atomic.Pointer[func()]
}

func startProxy(t *testing.T, nodeAddress string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p := &proxy{address: listener.Addr().String()}
	go func() {
		for {
			clientSocket, err := listener.Accept()
			if err != nil {
				return
			}
			nodeSocket, err := net.Dial("tcp", nodeAddress)
			if err != nil {
				_ = clientSocket.Close()
				continue
			}
			p.connectionCount.Add(1)
			go p.forwardBytes(clientSocket, nodeSocket, &p.dropsRequests)
			go p.forwardBytes(nodeSocket, clientSocket, &p.dropsResponses)
		}
	}()
	return p
}

// forwardBytes copies source to target. While isDropping is set, the end of source is not forwarded either.
func (p *proxy) forwardBytes(source io.Reader, target io.WriteCloser, isDropping *atomic.Bool) {
	const maxChunksInFlight = 64
	writes := make(chan func(), maxChunksInFlight)
	defer close(writes)
	go func() {
		for write := range writes {
			write()
		}
	}()
	for {
		buffer := make([]byte, 32<<10)
		byteCount, err := source.Read(buffer)
		if err != nil {
			break
		}
		if rate := p.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(int64(byteCount) * int64(time.Second) / rate))
		}
		if hook := p.beforeForward.Load(); hook != nil {
			(*hook)()
		}
		p.forwardedBytes.Add(int64(byteCount))
		if !isDropping.Load() {
			arrivalTime := time.Now().Add(time.Duration(p.latency.Load()))
			writes <- func() {
				time.Sleep(time.Until(arrivalTime))
				_, _ = target.Write(buffer[:byteCount])
			}
		}
	}
	if !isDropping.Load() {
		writes <- func() { _ = target.Close() }
	}
}
