package replication

import (
	"math/bits"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// An unanswered chunk is resent after minResendTicks, a power of two, and after each doubling.
const minResendTicks = 8

// snapshotPhase is the state of an outgoingSnapshot. Any phase can end in snapshotClosed.
//
//	queued ──> awaiting reply <──> reading
type snapshotPhase uint8

const (
	snapshotQueued snapshotPhase = iota
	snapshotAwaitingReply
	snapshotReading // the receiver waits for the export
	snapshotClosed
)

// outgoingSnapshot sends a replica's applied state to one member, one chunk at a time.
// A chunk has as many bytes as the link has credit for. The receiver's disk scheduler delays the replies.
type outgoingSnapshot struct {
	sender   *snapshotSender
	receiver *peer
	credit   *credit.Bulk

	phase     snapshotPhase
	chunk     snapshotChunk // the last one sent
	piece     credit.Piece  // the credit of chunk, until its reply
	idleTicks int

	// These are set together once the receiver has accepted the offer, so they describe one applied index.
	export storage.Export
	index  uint64
	// unsent is the rest of the metadata or of a chunk of export. Its end has unsentType.
	unsent     []byte
	unsentType chunkType
	// next is read while unsent is transferred, so that both disks work at once. The export must stay open while isReading.
	next      *exportedChunk
	isReading bool
}

type exportedChunk struct {
	data   []byte
	isLast bool
	err    error
}

func (t *outgoingSnapshot) runTick() {
	if t.phase != snapshotQueued {
		t.idleTicks++
	}
	isResendDue := t.idleTicks >= minResendTicks && bits.OnesCount(uint(t.idleTicks)) == 1
	isMember := t.sender.driver.log.membership.hasMember(t.receiver.node) // Another leader may have removed it.
	if t.idleTicks > snapshotTimeoutTicks || !isMember || t.isReceiverDown() {
		t.sender.finish(t)
	} else if t.phase == snapshotAwaitingReply && isResendDue {
		t.sendChunk()
	}
}

// isReceiverDown allows for the installation, during which a receiver answers no heartbeats.
func (t *outgoingSnapshot) isReceiverDown() bool {
	leader, maxTicks := t.sender.driver.leadership, t.sender.env.electionTicks
	if leader == nil {
		return t.phase == snapshotAwaitingReply && t.idleTicks > t.sender.env.syncs.stallTicks
	}
	if t.chunk.Type == chunkLastRows {
		maxTicks = t.sender.env.syncs.stallTicks
	}
	return leader.followers.get(t.receiver.node).unresponsiveTicks > maxTicks
}

func (t *outgoingSnapshot) sendOffer() {
	t.chunk.Index = t.sender.driver.log.applied.Index
	t.sendNextChunk(chunkOffer, nil)
}

func (t *outgoingSnapshot) sendNextChunk(nextType chunkType, data []byte) {
	assertInvariant(t.phase != snapshotClosed, "a closed snapshot sends nothing")
	t.phase, t.idleTicks = snapshotAwaitingReply, 0
	t.chunk.Sequence++
	t.chunk.Type, t.chunk.Data = nextType, data
	t.sendChunk()
}

func (t *outgoingSnapshot) sendChunk() {
	env, route := t.sender.env, wire.Route(t.sender.driver.log.state.shard)
	t.chunk.Cookie = t.receiver.outgoingCookie
	env.stats.SnapshotBytesSent += uint64(env.context.SendOnLane(t.receiver.node, wire.LaneBulk, route, &t.chunk))
}

func (t *outgoingSnapshot) handleReply(reply *snapshotReply) {
	switch {
	case t.phase != snapshotAwaitingReply || reply.Transfer != t.chunk.Transfer || reply.Sequence != t.chunk.Sequence:
	case !reply.IsAccepted:
		t.sender.finish(t)
	case t.chunk.Type == chunkLastRows:
		t.sender.recordInstalled(t.receiver.node, t.index)
		t.sender.finish(t)
	default:
		if t.piece.ByteCount > 0 {
			t.credit.Acknowledge(t.piece, credit.Sample{ByteCount: t.piece.ByteCount, InputDelay: reply.Delay})
			t.piece = credit.Piece{}
		}
		t.readNextChunk()
	}
}

// sendUnsent sends at least credit.MinPieceBytes, so that a congested link cannot keep a shard without its replica.
func (t *outgoingSnapshot) sendUnsent() {
	t.piece = t.credit.Acquire(min(len(t.unsent), credit.MinPieceBytes), min(len(t.unsent), model.MaxTxnWriteBytes))
	data, nextType := t.unsent[:t.piece.ByteCount], t.unsentType
	if t.unsent = t.unsent[len(data):]; len(t.unsent) > 0 && nextType != chunkMetadata {
		nextType = chunkRowsPrefix
	}
	t.sendNextChunk(nextType, data)
}

func (t *outgoingSnapshot) readNextChunk() {
	if source := t.sender.driver.applier; t.export == nil {
		t.index, t.unsent, t.unsentType = source.log.applied.Index, source.saveMachine(source.log.applied, source.log.membership), chunkMetadata
		t.export = source.rows.OpenExport()
	}
	if len(t.unsent) == 0 && t.next != nil {
		next := t.next
		if next.err != nil {
			t.sender.finish(t)
			return
		}
		if t.unsent, t.unsentType, t.next = next.data, chunkRows, nil; next.isLast {
			t.unsentType = chunkLastRows
		}
	}
	if t.next == nil && !t.isReading && t.unsentType != chunkLastRows {
		t.isReading = true
		t.export.ReadChunk(t.handleRead)
	}
	if len(t.unsent) > 0 {
		t.sendUnsent()
	} else {
		t.phase = snapshotReading
	}
}

func (t *outgoingSnapshot) handleRead(data []byte, isLast bool, err error) {
	t.isReading, t.next = false, &exportedChunk{data, isLast, err}
	switch t.phase {
	case snapshotClosed:
		t.export.Close()
	case snapshotReading:
		t.readNextChunk()
	case snapshotQueued, snapshotAwaitingReply:
	}
}

func (t *outgoingSnapshot) close() {
	assertInvariant(t.phase != snapshotClosed, "a snapshot is closed once")
	if t.export != nil && !t.isReading {
		t.export.Close()
	}
	t.phase = snapshotClosed
}
