package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// Misses cause no mark while an event loop has at most its share of unmarkedNodeReadCount in flight, or minUnmarkedReadCount.
// Their delay is then the latency of the disk or of a busy CPU, which no smaller window lowers. 32 reads take 11 ms at 3,000 a second.
const unmarkedNodeReadCount, minUnmarkedReadCount = 32, 8

// lockReplier answers lock requests, and reads the granted rows.
type lockReplier struct {
	env     *environment
	group   replication.Group
	rows    storage.Rows
	links   *credit.Links
	commits *commitSequence
	stager  *commitStager
	// runDelegation is table.runDelegation.
	runDelegation func(txn *transaction, stored model.Value)
	increments    *incrementKeeper
	sums          *sumProposer
	selector      *rowSelector
	// conflicts has the results of failWithConflict for conflictRetention, and while a reply may repeat them.
	conflicts    map[model.TxnID]*stored.Conflict
	durableReads []durableRead
	// unloggedRepetitions has the transactions whose stored.KeepRepetition commands are not applied. With a grant, one
	// could reclaim its lock from a leader that lacks them, and commit although that has confirmed the cancel of its earlier ID.
	unloggedRepetitions flatmap.TxnMap[model.TxnID, bool]
}

func (r *lockReplier) send(owner model.Owner, reply wire.LockReply) {
	reply.Shard = r.env.shard
	r.env.buffers.lockReply = reply
	byteCount := len(reply.Certificate) // That of a long cycle needs fragments.
	for _, value := range reply.Values {
		byteCount += len(value.Data)
	}
	node, loopIndex := model.SplitCoordinatorID(owner.GetCoordinator(reply.Wait.Txn))
	r.links.Get(node).Send(wire.Route(loopIndex), credit.Values, &r.env.buffers.lockReply, byteCount)
}

// sendRefusal answers a request without changing its transaction, which need not exist.
func (r *lockReplier) sendRefusal(id model.WaitID, owner model.Owner, outcome model.Outcome) {
	r.send(owner, wire.LockReply{Wait: id, Status: wire.LockFailed, Failure: outcome})
}

// refuseWrongOwner answers a coordinator other than the owner of txn. A restored fence has no owner.
func (r *lockReplier) refuseWrongOwner(id model.WaitID, requester model.Owner, txn *transaction) {
	if txn.State.isReleased() {
		r.sendRefusal(id, requester, model.OutcomeLockLost)
	} else {
		r.send(requester, wire.LockReply{Wait: id, Status: wire.LockNotOwner})
	}
}

// failRequest ends the last request of txn, which must not be queued, with outcome.
func (r *lockReplier) failRequest(txn *transaction, outcome model.Outcome) {
	txn.State.failRequest(outcome)
	r.sendFailure(txn)
}

// sendFailure answers the last request of a transaction in phaseFailed.
func (r *lockReplier) sendFailure(txn *transaction) {
	r.send(txn.State.owner, wire.LockReply{
		Wait: getLastRequestID(txn), Status: wire.LockFailed, Failure: txn.State.request.failure,
		Certificate: txn.State.getCertificate(), Blocker: txn.State.getBlocker(), ConflictKey: r.getConflictKey(txn.ID),
	})
}

// sendGrant answers the last request of txn with the rows of its granted keys.
func (r *lockReplier) sendGrant(txn *transaction, keys [][]byte) {
	if txn.State.hasIncrements && !r.increments.reserveKeys(txn, keys) {
		return
	}
	if len(keys) > 0 && (r.isUnloggedRepetition(txn) || txn.State.request.reads.scan != nil) {
		r.startOrDelayRead(newGrantRead(txn, keys))
		return
	}
	buffers, link, byteCount := r.env.buffers, r.getLink(txn), 0
	buffers.values, buffers.valueBytes = buffers.values[:0], buffers.valueBytes[:0]
	for index, key := range keys {
		// Neither read retains its argument, so the key needs no copy.
		keyText := viewKey(key)
		if r.mustWaitForWriter(txn, keyText) {
			r.startOrDelayRead(newGrantRead(txn, keys))
			return
		}
		value, isCached := r.readFromTable(txn, index, keyText)
		if !isCached {
			value, isCached = r.rows.ReadCached(keyText)
		}
		const maxReusedValueBytes = 64 << 10
		byteCount += len(value.Data)
		if !isCached || byteCount > maxReusedValueBytes || !link.CanSend(byteCount) {
			r.startOrDelayRead(newGrantRead(txn, keys))
			return
		}
		if index < len(keys)-1 || txn.State.request.delegation != nil { // The next read, or a staged write, may overwrite it.
			start := len(buffers.valueBytes)
			buffers.valueBytes = append(buffers.valueBytes, value.Data...)
			value.Data = buffers.valueBytes[start:]
		}
		buffers.values = append(buffers.values, value)
	}
	r.acquireCredit(txn, byteCount)
	r.sendValues(txn, buffers.values)
}

// getLink returns the link to the coordinator of txn. One release can grant a row to any number of readers,
// so a local coordinator needs credit too: copying all their values in one iteration would stall the loop.
func (r *lockReplier) getLink(txn *transaction) *credit.Link {
	node, _ := model.SplitCoordinatorID(getCoordinator(txn))
	return r.links.Get(node)
}

func (r *lockReplier) acquireCredit(txn *transaction, byteCount int) {
	node, loopIndex := model.SplitCoordinatorID(getCoordinator(txn))
	r.links.Get(node).Reserve(wire.Route(loopIndex), byteCount)
}

// grantRead is a grant whose reply waits for the disk or for credit. The locks keep its rows unchanged meanwhile.
type grantRead struct {
	txn     *transaction
	request uint32
	keys    []string
	// isResumed means that the reply has acquired its credit.
	isResumed bool
	// hasFailed means that a row is damaged. It must not be sent as absent.
	hasFailed bool
	// retryCount counts the repetitions of a failed read.
	retryCount int
	// values is nil once the reply cannot be sent.
	values                    []model.Value
	remainingCount, byteCount int
}

func newGrantRead(txn *transaction, keys [][]byte) *grantRead {
	read := &grantRead{txn: txn.Share(), request: txn.State.request.number, keys: make([]string, len(keys))}
	for index, key := range keys {
		read.keys[index] = string(key)
	}
	return read
}

func (r *lockReplier) isReadPending(read *grantRead) bool {
	return r.env.isCurrent && read.txn.State.isRequestGranted() && read.txn.State.request.number == read.request
}

func (r *lockReplier) startRead(read *grantRead) {
	read.values = make([]model.Value, len(read.keys))
	read.remainingCount = len(read.keys)
	read.byteCount = 0
	context, startTime, mayMark := r.env.context, r.env.context.Now(), false
	for index, key := range read.keys {
		r.readRow(read.txn, index, key, func(value model.Value, err error) {
			read.hasFailed = read.hasFailed || err != nil
			read.byteCount += len(value.Data)
			if read.byteCount > model.MaxReadBytes || !read.isResumed && !r.getLink(read.txn).CanSend(read.byteCount) {
				read.values = nil
			} else if read.values != nil {
				read.values[index] = model.Value{Data: slices.Clone(value.Data), Exists: value.Exists}
			}
			read.remainingCount--
			if read.remainingCount == 0 && r.isReadPending(read) {
				if mayMark { // Cache misses take no credit, so only this mark keeps their queue short.
					r.env.sendMark(read.txn, wire.Mark{Cause: wire.CauseDisk, Node: context.Node, Weight: wire.WeighDelay(context.Now() - startTime)})
				}
				r.finishRead(read)
			}
		})
	}
	r.env.missCount += read.remainingCount
	mayMark = read.txn.State.request.reads.scan != nil || r.env.buffers.pendingReadCount > max(unmarkedNodeReadCount/context.LoopCount, minUnmarkedReadCount)
}

func (r *lockReplier) readUnapplied(reader *transaction, key string) (value model.Value, exists bool) {
	if value, exists = r.stager.readStaged(reader, key); exists {
		return value, true
	}
	if value, exists = r.increments.readLoggedSum(reader, key); exists {
		return value, true
	}
	return r.commits.readUnapplied(reader, key)
}

// readFromTable returns the value of the key at keyIndex in the last request of reader, if that needs no stored row.
func (r *lockReplier) readFromTable(reader *transaction, keyIndex int, key string) (value model.Value, isKnown bool) {
	if findIncrementGrant(r.increments.locks, reader, key) != nil {
		return model.Value{}, true
	}
	value, isKnown = r.readUnapplied(reader, key) // An overwrite also depends on the row's provisional writer.
	if reader.State.request.reads.unreadKeys.Contains(keyIndex) {
		return model.Value{}, true
	}
	return value, isKnown
}

func (r *lockReplier) readRow(reader *transaction, keyIndex int, key string, done func(model.Value, error)) {
	if prefix, isPrefixLock := model.ParsePrefixLockKey(key); isPrefixLock {
		r.readScan(reader, prefix, done)
	} else if value, isKnown := r.readFromTable(reader, keyIndex, key); isKnown {
		done(value, nil)
	} else {
		r.env.buffers.pendingReadCount++
		r.rows.Read(key, func(value model.Value, err error) {
			r.env.buffers.pendingReadCount--
			done(value, err)
		})
	}
}

func (r *lockReplier) finishRead(read *grantRead) {
	switch {
	case read.txn.State.phase == phasePrepared && (read.hasFailed || read.byteCount > model.MaxReadBytes):
		r.sendRefusal(getLastRequestID(read.txn), read.txn.State.owner, model.OutcomeLockLost) // Only an abort may end a prepare.
	case read.hasFailed:
		r.handleDamagedRead(read)
	case read.byteCount > model.MaxReadBytes:
		r.keepInvalidCall(read.txn.ID)
		r.failRequest(read.txn, model.OutcomeInvalidArgument)
	case read.values == nil:
		r.env.sendMark(read.txn, r.getLink(read.txn).Enqueue(credit.Work{
			Class: read.txn.State.request.class, ByteCount: read.byteCount, Run: func() { r.resumeRead(read) },
		}))
	default:
		if !read.isResumed {
			r.acquireCredit(read.txn, read.byteCount)
		}
		r.sendValues(read.txn, read.values)
	}
}

// handleDamagedRead leaves the request unanswered while an intact replica may take over. A damaged leader hands over
// with its locks, and the coordinator then repeats the request there. Failing it would end a transaction that the shard can serve (P9).
func (r *lockReplier) handleDamagedRead(read *grantRead) {
	timers := &r.env.cluster.Timers
	if !r.group.MayHaveIntactFollower() || time.Duration(read.retryCount)*timers.Election >= timers.Unavailable {
		r.failRequest(read.txn, model.OutcomeUnavailable)
		return
	}
	read.hasFailed = false
	read.retryCount++
	r.env.context.Schedule(timers.Election, func() {
		if r.isReadPending(read) {
			r.startRead(read)
		}
	})
}

// resumeRead reads the rows again, so that a deferred reply holds no values.
func (r *lockReplier) resumeRead(read *grantRead) {
	switch {
	case !r.isReadPending(read):
	case read.txn.State.isReleased():
		r.sendRefusal(getLastRequestID(read.txn), read.txn.State.owner, model.OutcomeLockLost)
	default:
		read.isResumed = true
		r.acquireCredit(read.txn, read.byteCount)
		r.startRead(read)
	}
}

func (r *lockReplier) sendValues(txn *transaction, values []model.Value) {
	if txn.State.isReleased() {
		r.sendRefusal(getLastRequestID(txn), txn.State.owner, model.OutcomeLockLost)
		return
	}
	request := &txn.State.request
	if request.delegation != nil && request.delegation.stagedAt == 0 && len(values) == 1 {
		r.runDelegation(txn, values[0])
	}
	var stagedAt model.Timestamp
	if request.delegation != nil {
		stagedAt = request.delegation.stagedAt
	}
	reply := wire.LockReply{
		Wait: getLastRequestID(txn), Token: txn.State.token, Floor: request.rankFloor, HasQueue: request.hasQueue, Values: values,
		DowngradedMode: getDowngradedMode(txn), Dependency: txn.State.getDependency(), StagedAt: stagedAt,
	}
	if len(values) == 0 {
		if grant := findLastPrefixLock(txn); grant != nil {
			reply.PrefixLock, reply.PrefixMode = viewBytes(grant.GetKey()), grant.Mode
		}
	}
	r.send(txn.State.owner, reply)
}
