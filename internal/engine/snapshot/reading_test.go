package snapshot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

const testLinkBytesPerSecond = 8 << 20

// readHarness has a Driver, and three replicas of one shard whose replies share one FIFO link. Node 1 leads.
type readHarness struct {
	t            *testing.T
	context      *loop.Context
	driver       *Driver
	keys, values [][]byte
	failedNode   model.NodeID

	busyUntil, maxQueueDelay time.Duration
	sentBytes, pendingCount  int
}

func newReadHarness(t *testing.T, rowCount int, drawValueBytes func() int) *readHarness {
	h := &readHarness{t: t, context: &loop.Context{Node: 4, LoopCount: 1, Random: rand.New(rand.NewPCG(1, 1))}}
	h.context.SetTime(time.Second, 1)
	h.context.TrustWallClock()
	cluster := config.New([]config.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 1)
	router := routing.New(h.context, cluster, func(model.ShardID) {})
	router.HandleLeaderInfo(1, &wire.LeaderInfo{Epoch: 1, Replicas: []model.NodeID{1, 2, 3}})
	h.driver = NewDriver(h.context, cluster, router, nil)
	for index := range rowCount {
		h.keys, h.values = append(h.keys, fmt.Appendf(nil, "%040d", index)), append(h.values, bytes.Repeat([]byte{byte(index)}, drawValueBytes()))
	}
	return h
}

func (h *readHarness) readPage(request *wire.SnapshotRead) (page storage.RowPage) {
	limit := storage.PageLimit{RowCount: request.MaxRows, ByteCount: request.MaxBytes, MaxPageBytes: request.MaxPageBytes}
	for index, key := range h.keys {
		_, isListed := slices.BinarySearchFunc(request.Keys, key, bytes.Compare)
		if (isListed || len(request.Keys) == 0 && bytes.Compare(key, request.StartAfter) > 0) && !page.AddRow(key, h.values[index], limit) {
			break
		}
	}
	return page
}

func (h *readHarness) answerFrame(node model.NodeID, _ wire.Lane, frame []byte) {
	_, envelopes, err := wire.ParseFrame(frame, nil)
	require.NoError(h.t, err)
	for _, envelope := range envelopes {
		if envelope.Kind != wire.KindSnapshotRead || node == h.failedNode {
			continue
		}
		var request wire.SnapshotRead
		require.NoError(h.t, codec.Unmarshal(envelope.Payload, &request))
		page, now := h.readPage(&request), h.context.Now()
		reply := &wire.CallReply{Call: request.Call, Rows: page.Rows, HasMore: page.HasMore, NextKey: page.NextKey, NextRowBytes: page.NextRowBytes}
		h.busyUntil = max(h.busyUntil, now) + time.Duration(len(page.Rows))*time.Second/testLinkBytesPerSecond
		h.maxQueueDelay, h.sentBytes = max(h.maxQueueDelay, h.busyUntil-now), h.sentBytes+len(page.Rows)
		h.context.Schedule(h.busyUntil-now+time.Millisecond, func() { h.driver.HandleReply(reply) })
	}
}

// startRead requires the page that one read without credits would return.
func (h *readHarness) startRead(request wire.SnapshotRead) {
	h.pendingCount++
	h.driver.Read(0, request, func() bool { return false }, func(reply *wire.CallReply) {
		h.pendingCount--
		expected := h.readPage(&request)
		require.Equal(h.t, wire.StatusOK, reply.Status)
		require.True(h.t, bytes.Equal(expected.Rows, reply.Rows), "%d rows, expected %d", reply.Rows.CountRows(), expected.RowCount)
		require.Equal(h.t, expected.HasMore, reply.HasMore)
		require.Equal(h.t, string(expected.NextKey), string(reply.NextKey))
		require.Equal(h.t, expected.NextRowBytes, reply.NextRowBytes)
	})
}

// finishReads returns the simulated duration.
func (h *readHarness) finishReads() time.Duration {
	startTime := h.context.Now()
	for h.pendingCount > 0 {
		now := h.context.Now() + 250*time.Microsecond
		require.Less(h.t, now, time.Hour)
		h.context.SetTime(now, int64(now))
		h.context.RunTimers()
		h.driver.Flush()
		h.context.DrainFrames(h.answerFrame)
	}
	return h.context.Now() - startTime
}

func TestPiecesFormThePageOfOneRead(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	h := newReadHarness(t, 2000, func() int { return random.IntN(1<<random.IntN(11)) << (10 * (random.IntN(100) / 99)) })
	for range 100 {
		h.startRead(wire.SnapshotRead{
			StartAfter: h.keys[random.IntN(len(h.keys))], MaxRows: 1 + random.IntN(1<<random.IntN(12)), MaxBytes: 1 + random.IntN(1<<random.IntN(21)),
			MaxPageBytes: random.IntN(2) * random.IntN(1<<random.IntN(21)),
		})
		keys := slices.DeleteFunc(slices.Clone(h.keys), func([]byte) bool { return random.IntN(3) == 0 })
		keys = append(keys[:random.IntN(len(keys))], []byte("absent"))
		h.startRead(wire.SnapshotRead{Keys: keys, MaxRows: model.MaxTxnLocks, MaxBytes: 1 << 30})
	}
	h.finishReads()
}

// The reads wait for several times timers.unavailable.
func TestReadsFillASlowLinkWithoutQueueingOrTimingOut(t *testing.T) {
	for _, valueBytes := range []int{16, 1000, 64 << 10, model.MaxValueBytes} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			h := newReadHarness(t, 1+(256<<10)/(valueBytes+40), func() int { return valueBytes })
			for range (128 << 20) / max(valueBytes, 256<<10) {
				h.startRead(wire.SnapshotRead{MaxRows: 1 << 20, MaxBytes: 256 << 10})
			}
			duration := h.finishReads()
			utilization := float64(h.sentBytes) / testLinkBytesPerSecond / duration.Seconds()
			t.Logf("utilization %.2f, longest queue %v", utilization, h.maxQueueDelay)
			require.Greater(t, utilization, 0.5)
			require.Less(t, h.maxQueueDelay, 100*time.Millisecond+3*time.Duration(valueBytes)*time.Second/testLinkBytesPerSecond)
		})
	}
}

func TestQueuedReadsLeaveAFailedNodeTogether(t *testing.T) {
	h := newReadHarness(t, 1, func() int { return 16 })
	h.failedNode = 1
	for range 500 {
		h.startRead(wire.SnapshotRead{MaxRows: 1 << 20, MaxBytes: 256 << 10})
	}
	require.Less(t, h.finishReads(), 3*repeatInterval)
}

func TestCanceledReadsAreNotSent(t *testing.T) {
	h := newReadHarness(t, 1, func() int { return 16 })
	h.pendingCount++
	h.driver.Read(0, wire.SnapshotRead{MaxRows: 1, MaxBytes: 1}, func() bool { return true }, func(reply *wire.CallReply) {
		h.pendingCount--
		require.Equal(t, wire.StatusSilent, reply.Status)
	})
	h.finishReads()
	require.Zero(t, h.sentBytes)
}
