package rawcall

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
)

func TestMain(m *testing.M) {
	SetProcessorHandoff(true)
	m.Run()
}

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

func TestWriteAtWritesAtItsOffsetAndReportsErrors(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	require.NoError(t, WriteAt(file, []byte("data"), 2))
	require.NoError(t, file.Close())
	require.ErrorContains(t, WriteAt(file, []byte("late"), 0), file.Name())
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, "\x00\x00data", string(content))
}

func TestSyncDataReportsErrors(t *testing.T) {
	file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, SyncData(file))
	require.NoError(t, file.Close())
	require.Error(t, SyncData(file))
}
