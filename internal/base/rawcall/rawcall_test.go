package rawcall

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
)

func connectPair() (local, remote net.Conn, stop func(), err error) {
	listener, err := nettest.NewLocalListener("tcp")
	if err != nil {
		return nil, nil, nil, err
	}
	defer func() { _ = listener.Close() }()
	if local, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err != nil {
		return nil, nil, nil, err
	}
	remote, err = listener.Accept()
	return NewConnection(local), NewConnection(remote), func() { _, _ = local.Close(), remote.Close() }, err
}

func TestConnectionMeetsTheContractOfNetConn(t *testing.T) { nettest.TestConn(t, connectPair) }

func TestTryWriteReturnsTheAcceptedPrefixWhenThePeerDoesNotRead(t *testing.T) {
	local, remote, stop, err := connectPair()
	require.NoError(t, err)
	defer stop()
	data := make([]byte, 64<<20)
	_, _ = rand.Read(data[:1<<20])
	acceptedCount := local.(*Connection).TryWrite(data)
	require.Positive(t, acceptedCount)
	require.Less(t, acceptedCount, len(data))
	require.NoError(t, local.Close())
	require.Zero(t, local.(*Connection).TryWrite(data))

	require.NoError(t, remote.SetReadDeadline(time.Now().Add(time.Minute)))
	received, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data[:acceptedCount], received))
}
