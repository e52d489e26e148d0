package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// readOptions are the fields of a lock request that still apply after its grant. A handover
// resets them until the coordinator repeats the request.
type readOptions struct {
	// deadline is 0 if the request has no limit.
	deadline           time.Duration
	noWait             bool
	acceptsProvisional bool
	unreadKeys         wire.KeySet
	scan               *wire.Scan
}

func makeReadOptions(request *wire.LockRequest, now time.Duration) readOptions {
	options := readOptions{
		noWait: request.NoWait, acceptsProvisional: request.AcceptsProvisional && request.Scan == nil,
		unreadKeys: request.UnreadKeys, scan: request.Scan,
	}
	if request.NoWait {
		options.deadline = now + blockerQueryTimeout
	} else if request.Timeout > 0 {
		options.deadline = now + request.Timeout
	}
	return options
}

// durableRead is a grant whose reply waits until no value of its rows is provisional. If the writer is lost, the
// reader gets the previous value and continues. The wait cannot be part of a deadlock, because the writer has all its locks.
type durableRead struct {
	read  *grantRead
	timer *timers.Timer
}

// mustWaitForWriter reports whether key has a value that is not durable, which the last request of reader does not accept.
func (r *lockReplier) mustWaitForWriter(reader *transaction, key string) bool {
	return !reader.State.request.reads.acceptsProvisional &&
		(r.findProvisionalCommit(key) != 0 || r.stager.findWriter(key) != nil) && findIncrementGrant(r.increments.locks, reader, key) == nil
}

// findProvisionalCommit returns the last unapplied commit whose write of key is readable, or 0.
func (r *lockReplier) findProvisionalCommit(key string) (commit uint64) {
	if exposed := r.commits.writes[key]; exposed != nil {
		commit = exposed.commit
	}
	return max(commit, r.increments.findProvisionalCommit(key))
}

// findAwaitedKey returns "" unless read must wait for the writer of a row.
func (r *lockReplier) findAwaitedKey(read *grantRead) string {
	if scan := read.txn.State.request.reads.scan; scan != nil && !scan.SkipsLocked {
		return r.findUnappliedWrite(read.keys[0])
	}
	if index := slices.IndexFunc(read.keys, func(key string) bool { return r.mustWaitForWriter(read.txn, key) }); index >= 0 {
		return read.keys[index]
	}
	return ""
}

func (r *lockReplier) isUnloggedRepetition(txn *transaction) bool {
	return r.unloggedRepetitions.Len() > 0 && r.unloggedRepetitions.Get(txn.ID)
}

func (r *lockReplier) mustDelayRead(read *grantRead) bool {
	return r.isUnloggedRepetition(read.txn) || r.findAwaitedKey(read) != ""
}

func (r *lockReplier) startOrDelayRead(read *grantRead) {
	if !r.mustDelayRead(read) {
		r.startRead(read)
		return
	}
	waiting := durableRead{read: read}
	if deadline := read.txn.State.request.reads.deadline; deadline != 0 {
		waiting.timer = r.env.context.Schedule(max(deadline-r.env.context.Now(), 1), func() { r.expireDurableRead(read) })
	}
	r.durableReads = append(r.durableReads, waiting)
}

// resumeDurableReads must follow each applied entry, and each loss of a staged commit.
func (r *lockReplier) resumeDurableReads() {
	r.durableReads = slices.DeleteFunc(r.durableReads, func(waiting durableRead) bool {
		if r.isReadPending(waiting.read) {
			if r.mustDelayRead(waiting.read) && !waiting.read.txn.State.isReleased() {
				return false
			}
			r.startRead(waiting.read)
		}
		waiting.timer.Stop()
		return true
	})
}

// expireDurableRead ends the request as if the writer still held the row.
func (r *lockReplier) expireDurableRead(read *grantRead) {
	key := r.findAwaitedKey(read)
	hasOpenWriter := r.findProvisionalCommit(key) != 0 || r.stager.findWriter(key) != nil // That of a prepared increment has ended.
	if !hasOpenWriter || !r.isReadPending(read) || read.txn.State.isReleased() {
		return
	}
	outcome := model.OutcomeLockTimeout
	if read.txn.State.request.reads.noWait {
		outcome = model.OutcomeLockNotAvailable
	}
	r.failWithConflict(read.txn, outcome, key, r.findWriter(key))
}

// findWriter requires that key has a provisional value.
func (r *lockReplier) findWriter(key string) *transaction {
	if writer := r.stager.findWriter(key); writer != nil {
		return writer
	}
	commit := r.findProvisionalCommit(key)
	for _, txn := range r.stager.txns.list {
		if txn.State.commit.number == commit {
			return txn
		}
	}
	return nil
}
