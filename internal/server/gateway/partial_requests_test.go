package gateway

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestPartlyReceivedRequestsOfStreamsAreBounded(t *testing.T) {
	const streamCount = nodeRequestBytes/model.MaxMessageBytes + 8
	server, transport := startStalledServer(t), &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	partial := append(binary.BigEndian.AppendUint32([]byte{0}, model.MaxMessageBytes), make([]byte, model.MaxMessageBytes-1)...)
	var uploads sync.WaitGroup
	for range streamCount {
		body, upload := io.Pipe()
		context.AfterFunc(ctx, func() { _ = upload.Close() })
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+server.address+pb.StoreService_Session_FullMethodName, body)
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/grpc")
		uploads.Go(func() { _, _ = upload.Write(partial) })
		go func() {
			if response, err := transport.RoundTrip(request); err == nil {
				_ = response.Body.Close()
			}
		}()
	}
	uploads.Wait()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	knownissue.ExpectIntermittentFailure(t, "Many streams that each send part of a large request", func(t require.TestingT) {
		require.Less(t, memory.HeapAlloc, uint64(nodeRequestBytes+2*model.MaxMessageBytes))
	})
}
