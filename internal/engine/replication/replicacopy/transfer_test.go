package replicacopy

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

const (
	senderNode, receiverNode model.NodeID = 1, 2
	tickInterval                          = 100 * time.Millisecond
	testChunkBytes                        = 200 << 10
)

// testLink connects a Sender and a Receiver on one clock. It is their Source, Target, export and import.
type testLink struct {
	t        *testing.T
	context  *loop.Context
	sender   Sender
	receiver Receiver

	lossRate, duplicationRate float64
	jitter, writeDuration     time.Duration
	cookie                    uint64
	writeError                error

	metadata, installedMetadata []byte
	chunks, writtenChunks       [][]byte
	readCount                   int
	diskIdleTime                time.Duration
	// unwrittenBytes is what the import has received and not yet written.
	unwrittenBytes, maxUnwrittenBytes int
	// results has the argument isInstalled of each FinishCopy.
	results []bool
}

func newTestLink(t *testing.T, seed uint64, chunkCount int) *testLink {
	l := &testLink{t: t, metadata: storagetest.MakeIncompressible("metadata", 3*maxPieceBytes/2), writeDuration: time.Millisecond, jitter: 1}
	l.context = &loop.Context{Node: senderNode, LoopCount: 1, Random: rand.New(rand.NewPCG(seed, 1)), Logger: slog.New(slog.DiscardHandler)}
	l.context.SetTime(0, 1)
	l.context.TrustWallClock()
	for index := range chunkCount {
		l.chunks = append(l.chunks, storagetest.MakeIncompressible(fmt.Sprint(index), testChunkBytes+index))
	}
	scheduler := &Scheduler{Context: l.context}
	l.sender, l.receiver = MakeSender(scheduler, l), MakeReceiver(scheduler, 0, l, l)
	l.context.SchedulePeriodic(tickInterval, func() {
		scheduler.RunTick()
		l.receiver.RunTick()
	})
	l.sender.Enqueue(receiverNode, 7)
	return l
}

func (l *testLink) runUntil(timeout time.Duration, condition func() bool) {
	for deadline := l.context.Now() + timeout; !condition(); l.context.RunTimers() {
		require.Less(l.t, l.context.Now(), deadline)
		now := l.context.Now() + 250*time.Microsecond
		l.context.SetTime(now, int64(now))
	}
}

func (l *testLink) hasEnded() bool { return len(l.results) > 0 && !l.receiver.IsActive() }

func (l *testLink) transmit(message codec.Value, deliver func(payload []byte)) {
	payload, random := codec.Marshal(message), l.context.Random
	for isFirst := true; isFirst || random.Float64() < l.duplicationRate; isFirst = false {
		if random.Float64() >= l.lossRate {
			l.context.Schedule(time.Millisecond+time.Duration(random.Int64N(int64(l.jitter))), func() { deliver(payload) })
		}
	}
}

func (l *testLink) SendPiece(_ model.NodeID, piece *Piece) {
	l.transmit(piece, func(payload []byte) {
		var received Piece
		require.NoError(l.t, codec.Unmarshal(payload, &received))
		require.True(l.t, received.IsValid())
		l.receiver.HandlePiece(senderNode, &received)
	})
}

func (l *testLink) SendReply(_ model.NodeID, reply *Reply) {
	l.transmit(reply, func(payload []byte) {
		var received Reply
		require.NoError(l.t, codec.Unmarshal(payload, &received))
		l.sender.HandleReply(receiverNode, &received)
	})
}

func (*testLink) GetAppliedIndex() uint64                            { return 1 }
func (l *testLink) OpenExport() ([]byte, storage.Export)             { return l.metadata, l }
func (*testLink) ShouldAbandon(model.NodeID, int, bool) bool         { return false }
func (*testLink) CanImport() bool                                    { return true }
func (*testLink) IsFollowing(model.NodeID) bool                      { return true }
func (l *testLink) IsCookieValid(_ model.NodeID, cookie uint64) bool { return cookie == l.cookie }
func (*testLink) BeginInstall([]byte) func(bool)                     { return func(bool) {} }
func (*testLink) Close()                                             {}
func (*testLink) Abort()                                             {}

func (l *testLink) FinishCopy(_ model.NodeID, _ uint64, isInstalled bool) {
	require.True(l.t, !isInstalled || l.installedMetadata != nil)
	l.results = append(l.results, isInstalled)
}

func (l *testLink) ReadChunk(done func([]byte, bool, error)) {
	l.readCount++
	l.context.Schedule(100*time.Microsecond, func() { done(l.chunks[l.readCount-1], l.readCount == len(l.chunks), nil) })
}

func (l *testLink) OpenImport() storage.Import {
	l.writtenChunks = nil
	return l
}

func (l *testLink) WriteChunk(chunk []byte, done func(error)) {
	l.writtenChunks, l.unwrittenBytes = append(l.writtenChunks, chunk), l.unwrittenBytes+len(chunk)
	l.maxUnwrittenBytes, l.diskIdleTime = max(l.maxUnwrittenBytes, l.unwrittenBytes), max(l.diskIdleTime, l.context.Now())+l.writeDuration
	l.context.Schedule(l.diskIdleTime-l.context.Now(), func() {
		l.unwrittenBytes -= len(chunk)
		done(l.writeError)
	})
}

func (l *testLink) Commit(metadata []byte, done func(error)) {
	require.Zero(l.t, l.unwrittenBytes)
	require.Equal(l.t, l.metadata, metadata)
	require.Equal(l.t, l.chunks, l.writtenChunks)
	l.context.Schedule(l.writeDuration, func() {
		l.installedMetadata = metadata
		done(nil)
	})
}

func TestCopyIsCompleteDespiteLostRepeatedAndReorderedMessages(t *testing.T) {
	for seed := range uint64(50) {
		l := newTestLink(t, seed, 20)
		l.lossRate, l.duplicationRate, l.jitter = 0.05, 0.2, 20*time.Millisecond
		l.runUntil(time.Minute, l.hasEnded)
		require.NotNil(t, l.installedMetadata, "seed %d", seed)
	}
}

func TestSlowDiskOfTheReceiverIsAlwaysBusyAndBoundsItsMemory(t *testing.T) {
	const chunkCount = 200
	l := newTestLink(t, 1, chunkCount)
	l.writeDuration = 200 * time.Millisecond // The whole copy outlasts timeoutTicks.
	l.runUntil((chunkCount+2)*l.writeDuration, l.hasEnded)
	require.Equal(t, []bool{true}, l.results)
	require.Less(t, l.maxUnwrittenBytes, maxBufferedBytes/2+2*testChunkBytes)
}

func TestReceiverLearnsThatItsSenderHasGivenUp(t *testing.T) {
	l := newTestLink(t, 1, 20)
	l.runUntil(time.Second, func() bool { return len(l.writtenChunks) > 0 })
	l.lossRate = 1
	l.sender.CancelAll()
	l.runUntil(2*time.Second, func() bool { return l.context.Now() > time.Second })
	require.True(t, l.receiver.IsActive())
	l.lossRate = 0
	l.runUntil((replyTicks+1)*tickInterval, l.hasEnded)
}

func TestCopyIsNotInstalledIfItsCookieIsRevokedDuringTheWrites(t *testing.T) {
	l := newTestLink(t, 1, 5)
	l.writeDuration = 50 * time.Millisecond
	l.runUntil(time.Second, func() bool { return len(l.writtenChunks) == len(l.chunks) })
	l.cookie++
	l.runUntil(time.Second, l.hasEnded)
	require.Nil(t, l.installedMetadata)
	require.Equal(t, []bool{false}, l.results)
}

func TestCopyThatDoesNotFitIsRepeatedOnlyAfterABackoff(t *testing.T) {
	l := newTestLink(t, 1, 5)
	l.writeError = storage.ErrNoSpace
	l.runUntil(time.Second, l.hasEnded)
	l.runUntil(2*time.Second, func() bool { return l.context.Now() > time.Second })
	l.writeError = nil
	for id := uint64(8); l.installedMetadata == nil; id++ {
		l.results, l.readCount = nil, 0
		l.sender.Enqueue(receiverNode, id)
		l.runUntil(time.Second, l.hasEnded)
		require.Equal(t, l.installedMetadata != nil, l.readCount > 0, "a refused offer opens no export")
		require.Less(t, l.context.Now(), (minBackoffTicks+10)*tickInterval)
	}
	require.Greater(t, l.context.Now(), minBackoffTicks*tickInterval)
}
