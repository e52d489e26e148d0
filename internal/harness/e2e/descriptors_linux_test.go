package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/edgechase/edgechase/internal/server/node"
)

func TestIdleConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 512
	f := startFixture(t, 2)
	content, err := os.ReadFile(filepath.Join(f.GetNodeDirectory(1), node.PIDFileName))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	var connections []net.Conn
	addresses := f.Config.Nodes[0]
	for _, address := range []string{addresses.ClientAddress, addresses.AdminAddress, addresses.PeerAddress} {
		for range descriptorLimit {
			connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			require.NoError(t, err)
			connections = append(connections, connection)
		}
	}
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
		require.NoError(t, err)
		require.Less(t, len(descriptors), descriptorLimit*7/8)
	}
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	require.NoError(t, beginWriter(t, f.connectTo(t, addresses.ClientAddress), "value", "row").Commit(t.Context()))
}
