package chaos

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var forwardDirections = []direction{{1, 2}}

// startTestProxy returns a network, the listener of node 2, and the address that node 1 dials for it.
func startTestProxy(t *testing.T) (*network, net.Listener, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	closeWhenDone(t.Context(), listener)
	proxies := newNetwork()
	t.Cleanup(proxies.Close)
	address, err := proxies.startProxy(direction{1, 2}, listener.Addr().String())
	require.NoError(t, err)
	return proxies, listener, address
}

func connectThroughProxy(t *testing.T) (proxies *network, dialer, acceptor net.Conn) {
	proxies, listener, address := startTestProxy(t)
	dialer, err := net.Dial("tcp", address)
	require.NoError(t, err)
	closeWhenDone(t.Context(), dialer)
	acceptor, err = listener.Accept()
	require.NoError(t, err)
	closeWhenDone(t.Context(), acceptor)
	return proxies, dialer, acceptor
}

func writeText(t *testing.T, socket net.Conn, text string) {
	_, err := io.WriteString(socket, text)
	require.NoError(t, err)
}

func assertReceives(t *testing.T, socket net.Conn, expected string) {
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	actual, err := io.ReadAll(io.LimitReader(socket, int64(len(expected))))
	require.NoError(t, err)
	assert.Equal(t, expected, string(actual))
}

func assertReadTimesOut(t *testing.T, socket net.Conn) {
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := socket.Read(make([]byte, 1))
	assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestOneWayCutDelaysOnlyOneDirection(t *testing.T) {
	proxies, dialer, acceptor := connectThroughProxy(t)
	proxies.cutDirections(forwardDirections)
	proxies.cutDirections(forwardDirections)
	writeText(t, dialer, "request")
	writeText(t, acceptor, "reply")
	assertReceives(t, dialer, "reply")
	require.NoError(t, dialer.Close())

	proxies.healDirections(forwardDirections, false)
	assertReadTimesOut(t, acceptor)
	proxies.healDirections(forwardDirections, false)
	assertReceives(t, acceptor, "request")
}

func TestHealWithResetDiscardsDelayedData(t *testing.T) {
	proxies, dialer, acceptor := connectThroughProxy(t)
	proxies.cutDirections(forwardDirections)
	writeText(t, dialer, "request")
	proxies.healDirections(forwardDirections, true)
	received, _ := io.ReadAll(acceptor) // ends with EOF or ECONNRESET
	assert.Empty(t, received)
}

func TestDialDuringCutIsNeitherRefusedNorForwarded(t *testing.T) {
	proxies, listener, address := startTestProxy(t)
	proxies.cutDirections([]direction{{2, 1}})
	dialer, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer dialer.Close()
	assertReadTimesOut(t, dialer)
	require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(50*time.Millisecond)))
	_, err = listener.Accept()
	assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestTunnelSetupsSlowEachOtherAndRepeatAfterIdleTime(t *testing.T) {
	tunnels, now := new(tunnelSet), time.Now()
	start := now.Add(-time.Minute)
	assert.Equal(t, tunnelSetupTime, tunnels.useTunnel(direction{1, 2}, start))
	assert.Equal(t, tunnelSetupTime, tunnels.useTunnel(direction{3, 4}, start))
	assert.Equal(t, tunnelSetupTime+2*delayPerConcurrentSetup, tunnels.useTunnel(direction{2, 3}, start))
	assert.Zero(t, tunnels.useTunnel(direction{2, 1}, now))
	tunnels.closeIdleTunnels()
	assert.Zero(t, tunnels.useTunnel(direction{1, 2}, now))
	assert.Equal(t, tunnelSetupTime, tunnels.useTunnel(direction{4, 3}, now))
}
