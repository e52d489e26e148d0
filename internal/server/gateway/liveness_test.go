package gateway

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionIsClosedOnlyAfterSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		client, server := net.Pipe()
		connection := newWatchedConnection(server)
		go livenessListener{timeout: timeout, logger: slog.New(slog.DiscardHandler)}.closeWhenSilent(connection)
		go func() { _, _ = io.Copy(io.Discard, connection) }()
		for range 20 {
			time.Sleep(timeout - time.Millisecond)
			_, err := client.Write([]byte{0})
			require.NoError(t, err)
		}
		time.Sleep(timeout + 2*time.Second)
		_, err := client.Write([]byte{0})
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}
