package snapshot

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// rowSource has the credit for one event loop's reads from the replicas of one node.
// It follows the delay of the link and the loops, and the time that the node takes to read a piece.
type rowSource struct {
	*credit.Bulk
	// isSilent is set from an unanswered read until the next reply. Nothing waits for the credit of a silent node.
	isSilent bool
}

// pieceRead asks the leader and then the other replicas for one piece, one at a time.
type pieceRead struct {
	call
	driver  *Driver
	request wire.SnapshotRead
	// minBytes and maxBytes are the arguments of credit.Bulk.Acquire.
	minBytes, maxBytes int
	isCanceled         func() bool
	done               func(*wire.CallReply)

	// askedNodes are those of the current round, and refusalCount is the number of its refusals.
	askedNodes   []model.NodeID
	refusalCount int
	// requiredIndex is the first wire.CallReply.AppliedIndex with IsCurrent, or 0. mayGetView is set
	// if a replica of this round lacks the view, and is not known to have applied that much.
	requiredIndex uint64
	mayGetView    bool
	// previousMayGetView is mayGetView of the previous round.
	previousMayGetView bool
	// attempt is nil until a replica is known, and after a reply.
	attempt   *readAttempt
	sentCount int
	askTime   time.Duration
	// failure is the result if no replica returns rows. Damage outranks a missing view, which outranks silence.
	failure wire.CallStatus
}

type readAttempt struct {
	source *rowSource
	// piece is empty while the attempt waits for credit.
	piece credit.Piece
}

func (a *readAttempt) isQueued() bool { return a.piece.ByteCount == 0 }

func (d *Driver) readPiece(read *pieceRead) {
	read.driver, read.failure, read.id = d, wire.StatusSilent, d.context.NextTimestamp()
	read.request.Call, read.poll, read.handle = read.id, read.repeatIfSilent, read.handleReply
	d.startCall(&read.call, d.cluster.Timers.Unavailable)
}

func (d *Driver) getSource(node model.NodeID) *rowSource {
	if d.sources[node] == nil {
		d.sources[node] = &rowSource{Bulk: credit.NewBulk(d.context, node)}
	}
	return d.sources[node]
}

func (r *pieceRead) repeatIfSilent() {
	switch attempt := r.attempt; {
	case attempt != nil && attempt.isQueued() && !attempt.source.isSilent:
		r.remainingTime += routePollInterval // A wait for credit is not silence.
		return
	case attempt != nil && attempt.isQueued():
		if r.askNextReplica() {
			return
		}
	default:
	}
	awaitsCatchUp := r.mayGetView && r.refusalCount >= len(r.askedNodes)
	if len(r.askedNodes) > 0 && r.driver.context.Now()-r.askTime < repeatInterval && !awaitsCatchUp {
		return
	}
	if r.attempt != nil && !r.attempt.isQueued() {
		r.attempt.source.isSilent = true
	}
	if !r.askNextReplica() {
		r.askedNodes, r.refusalCount, r.mayGetView, r.previousMayGetView = nil, 0, false, r.mayGetView
		r.askNextReplica()
	}
}

// isContinuedScan reports whether only the replica that has begun an unordered scan can answer.
func (r *pieceRead) isContinuedScan() bool { return r.request.Position.Node != 0 }

// askNextReplica returns false if this round has asked all.
func (r *pieceRead) askNextReplica() bool {
	nodes := []model.NodeID{r.request.Position.Node}
	if !r.isContinuedScan() {
		nodes = r.driver.router.ListReplicaHints(r.shard)
	}
	for _, node := range nodes {
		if !slices.Contains(r.askedNodes, node) {
			r.endAttempt()
			attempt := &readAttempt{source: r.driver.getSource(node)}
			r.askedNodes, r.attempt, r.askTime = append(r.askedNodes, node), attempt, r.driver.context.Now()
			class := scanClass
			if len(r.request.Keys) > 0 {
				class = keyReadClass
			}
			r.driver.queue.Add(credit.Work{Source: attempt.source, Class: class, ByteCount: r.minBytes, Run: func() { r.sendRequest(attempt, node) }})
			return true
		}
	}
	return false
}

func (r *pieceRead) sendRequest(attempt *readAttempt, node model.NodeID) {
	switch {
	case attempt != r.attempt:
	case r.isCanceled():
		r.handleReply(&wire.CallReply{Status: wire.StatusSilent})
	default:
		attempt.piece = attempt.source.Acquire(r.minBytes, r.maxBytes)
		r.sentCount, r.askTime = r.sentCount+1, r.driver.context.Now()
		// The slack lets a row of an ordinary size end the piece, so that only a large one is read twice.
		request := r.request
		request.MaxPageBytes = min(request.MaxPageBytes, attempt.piece.ByteCount+credit.MinPieceBytes/2)
		r.driver.context.Send(node, wire.Route(r.shard), &request)
	}
}

func (r *pieceRead) endAttempt() {
	if r.attempt != nil {
		r.attempt.source.Release(r.attempt.piece)
		r.attempt = nil
	}
}

func (r *pieceRead) recordRefusal(reply *wire.CallReply) {
	if r.refusalCount++; r.failure != wire.StatusDamaged {
		r.failure = reply.Status
	}
	if reply.IsCurrent && r.requiredIndex == 0 {
		r.requiredIndex = reply.AppliedIndex
	}
	if reply.Status == wire.StatusMissing && (r.requiredIndex == 0 || reply.AppliedIndex < r.requiredIndex) {
		r.mayGetView = true
	}
}

func (r *pieceRead) handleReply(reply *wire.CallReply) {
	// After several requests, the reply may answer any of them.
	if attempt := r.attempt; attempt != nil && !attempt.isQueued() && reply.Status != wire.StatusSilent {
		if attempt.source.isSilent = false; r.sentCount == 1 && reply.Status == wire.StatusOK {
			sample := credit.Sample{ByteCount: len(reply.Rows), SyncDelay: reply.ReadDuration}
			if r.request.IsUnordered { // Its disk reads follow the replica's scheduler, whatever the size of the pieces is.
				sample.InputDelay = reply.ReadDuration
			}
			attempt.source.Acknowledge(attempt.piece, sample)
			r.attempt = nil
		}
		r.endAttempt()
	}
	if r.isContinuedScan() {
		r.failure = wire.StatusInterrupted
	} else if isRefusal := reply.Status != wire.StatusOK && reply.Status != wire.StatusSilent; isRefusal {
		r.recordRefusal(reply)
		if r.attempt != nil || r.askNextReplica() || r.refusalCount < len(r.askedNodes) || r.mayGetView || r.driver.router.GetEpoch(r.shard) == 0 {
			return
		}
	}
	// A timeout beside a replica that may yet get the view stays wire.StatusSilent, so that the client repeats the read.
	awaitsCatchUp := reply.Status == wire.StatusSilent && r.requiredIndex != 0 && (r.mayGetView || r.previousMayGetView)
	if reply.Status != wire.StatusOK && !awaitsCatchUp {
		reply.Status = r.failure
	}
	r.endAttempt()
	r.driver.endCall(&r.call)
	r.done(reply)
}
