package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// stagedCommit has the writes of a transaction whose primary has released its locks before the other shards' votes.
type stagedCommit struct {
	// txn is nil once the commit is proposed or lost.
	txn *transaction
	// number is the position in the commitSequence, or 0 if the commit has not been proposed.
	number      uint64
	writes      []wire.RowWrite
	otherShards []model.ShardID
	callDigest  uint64
	stagedAt    time.Duration
	// depth is at most wire.MaxStagingDepth.
	depth uint8
	// readers have the commit as a predecessor, in the order of their reads. It is nil unless the commit is pending.
	readers []*transaction
}

// stagedWrite is an element of the list of one row's staged writes, which is in the order of staging.
type stagedWrite struct {
	commit *stagedCommit
	value  model.Value
}

func (c *stagedCommit) isPending() bool { return c.txn != nil }

func (c *stagedCommit) isLost() bool { return c.txn == nil && c.number == 0 }

// predecessorList has the staged commits whose writes one transaction has read. A nil list is empty.
type predecessorList struct {
	commit *stagedCommit
	next   *predecessorList
}

func (l *predecessorList) contains(matches func(*stagedCommit) bool) bool {
	for ; l != nil; l = l.next {
		if matches(l.commit) {
			return true
		}
	}
	return false
}

// getDependency returns the highest commit that must be durable for the transaction's reads to be.
func (s *txnState) getDependency() uint64 {
	dependency, depth, hasReadStaged := s.dependency, uint8(0), false
	for l := s.predecessors; l != nil; l = l.next {
		if dependency = max(dependency, l.commit.number); l.commit.number == 0 {
			depth, hasReadStaged = max(depth, l.commit.depth), true
		}
	}
	if hasReadStaged && !seededbug.IsActive(seededbug.ReclaimStagedRead) {
		return wire.MakeStagedDependency(depth)
	}
	return dependency
}

// computeStagingDepth returns the depth at which request would stage the transaction. The readers of one row keep the depth 0,
// because the stagingLimit bounds them. Any other depth grows, or it would pass from reader to reader of a hot row without end.
func (s *txnState) computeStagingDepth(request *wire.CommitRequest) uint8 {
	depth := request.StagingDepth
	for l := s.predecessors; l != nil; l = l.next {
		if l.commit.isPending() && l.commit.depth > 0 {
			depth = max(depth, l.commit.depth+1)
		}
	}
	return depth
}

// commitStager keeps a table's staged commits, and the commit requests of their readers.
//
// A reader neither votes nor proposes until its predecessors are proposed; from then on the log orders it, as after any
// early release. If a predecessor is lost, which takes a fault, the reader cannot commit. These waits form no cycle,
// because a predecessor had all its locks before its reader did. See journal/staged-commits.md.
type commitStager struct {
	env  *environment
	txns *txnRegistry

	limit stagingLimit

	// pending has the staged commits, whose keys and values have pendingBytes.
	pending      map[*transaction]*stagedCommit
	pendingBytes int
	// writes has the writes of pending by key. They are newer than all proposed ones.
	writes map[string][]stagedWrite
	// deferred has at most one request of each transaction and owner; a replaced owner needs its answer too.
	// Coordinators repeat them to the next table.
	deferred map[*transaction][]deferredCommit
	// hasSettled is set if a commit has left pending since the last takeReadyRequests. unblocked has the readers of those.
	hasSettled bool
	unblocked  []*transaction
	// startHandover, unless it is nil, stops further staging. An image has no staged commits, so it must wait for them.
	startHandover func()
}

type deferredCommit struct {
	owner   model.Owner
	message deferredMessage
}

func (s *commitStager) hasSpace() bool {
	return len(s.pending) < s.limit.getMaxCount(s.env.context.Now()) && s.pendingBytes < maxStagedBytes && s.startHandover == nil
}

func (s *commitStager) getEntryCount() int { return len(s.pending) + len(s.deferred) }

func (s *commitStager) addCommit(txn *transaction, request *wire.CommitRequest) {
	if s.pending == nil {
		s.pending, s.writes, s.deferred = map[*transaction]*stagedCommit{}, map[string][]stagedWrite{}, map[*transaction][]deferredCommit{}
	}
	commit := &stagedCommit{
		txn: txn, writes: cloneWrites(request.Writes), otherShards: slices.Clone(request.Participants),
		callDigest: request.CallDigest, stagedAt: s.env.context.Now(), depth: txn.State.computeStagingDepth(request),
	}
	s.pending[txn] = commit
	for _, write := range commit.writes {
		s.writes[string(write.Key)] = append(s.writes[string(write.Key)], stagedWrite{commit, write.Value})
		s.pendingBytes += len(write.Key) + len(write.Value.Data)
	}
}

func cloneWrites(writes []wire.RowWrite) []wire.RowWrite {
	writes = slices.Clone(writes)
	for index := range writes {
		writes[index].Key, writes[index].Value.Data = bytes.Clone(writes[index].Key), bytes.Clone(writes[index].Value.Data)
	}
	return writes
}

// removeCommit takes constant time for the oldest writer of each row, which is the only one that can be proposed.
func (s *commitStager) removeCommit(commit *stagedCommit) {
	delete(s.pending, commit.txn)
	for _, write := range commit.writes {
		s.pendingBytes -= len(write.Key) + len(write.Value.Data)
		switch writes := s.writes[string(write.Key)]; {
		case len(writes) == 1:
			delete(s.writes, string(write.Key))
		case writes[0].commit == commit:
			writes[0], s.writes[string(write.Key)] = stagedWrite{}, writes[1:]
		default:
			index := slices.IndexFunc(writes, func(other stagedWrite) bool { return other.commit == commit })
			s.writes[string(write.Key)] = slices.Delete(writes, index, index+1)
		}
	}
}

// readStaged returns the staged value of key, if there is one, and makes its commit a predecessor of reader.
func (s *commitStager) readStaged(reader *transaction, key string) (value model.Value, exists bool) {
	commit, value := s.findWrite(key)
	if commit == nil {
		return model.Value{}, false
	}
	if state := &reader.State; !state.predecessors.contains(func(other *stagedCommit) bool { return other == commit }) {
		state.predecessors, commit.readers = &predecessorList{commit, state.predecessors}, append(commit.readers, reader.Share())
	}
	return value, true
}

// findWrite returns the last staged write of key. The commit is nil if there is none.
func (s *commitStager) findWrite(key string) (*stagedCommit, model.Value) {
	if writes := s.writes[key]; len(writes) > 0 {
		return writes[len(writes)-1].commit, writes[len(writes)-1].value
	}
	return nil, model.Value{}
}

// findWriter returns nil if key has no staged write.
func (s *commitStager) findWriter(key string) *transaction {
	if commit, _ := s.findWrite(key); commit != nil {
		return commit.txn
	}
	return nil
}

// hasStaged reports whether txn has staged exactly writes. A client that resumes a commit could send others.
func (s *commitStager) hasStaged(txn *transaction, writes []wire.RowWrite) bool {
	commit := s.pending[txn]
	return commit != nil && slices.EqualFunc(commit.writes, writes, isSameWrite)
}

// hasStagedOtherCall reports whether claim resumes the staged txn, which may be nil, with a call that would abort it and its readers (P9).
func (s *commitStager) hasStagedOtherCall(txn *transaction, claim *wire.Claim) bool {
	commit := s.pending[txn]
	return claim.IsResume && commit != nil && commit.callDigest != claim.CallDigest
}

func isSameWrite(left, right wire.RowWrite) bool {
	return bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value.Data, right.Value.Data) && left.Value.Exists == right.Value.Exists &&
		left.IsIncrement == right.IsIncrement && left.Delta == right.Delta
}

// settleCommit reports that the commit of txn has been proposed with number, or is lost if that is 0. It may be repeated.
func (s *commitStager) settleCommit(txn *transaction, number uint64) {
	commit := s.pending[txn]
	if commit == nil {
		return
	}
	s.removeCommit(commit)
	readers := commit.readers
	commit.txn, commit.number, commit.writes, commit.readers = nil, number, nil, nil
	s.unblocked, s.hasSettled = append(s.unblocked, readers...), true
	s.env.markDirty()
	if !commit.isLost() {
		s.limit.addProposal(commit.stagedAt, s.env.context.Now())
		return
	}
	for _, reader := range readers {
		if isRemoved := reader.State.listIndex < 0; !isRemoved {
			s.env.recorder.append(eventlog.Record{
				Type: eventlog.Cancel, Subtype: eventlog.CancelLostRead, Txn: reader.ID, Holder: txn.ID, Shards: commit.otherShards,
			})
			s.settleCommit(reader, 0)
		}
	}
}

// refuseCommit answers the reader of a lost commit, once the record of the cause is durable.
func (s *commitStager) refuseCommit(id model.TxnID, owner model.Owner) {
	s.env.recorder.sink.Sync(s.env.recorder.lastRecord.Timestamp, func() { s.env.sendCommitReply(id, owner, wire.CommitLockLost) })
}

func (s *commitStager) deferRequest(txn *transaction, message deferredMessage) {
	owner := txn.State.owner
	others := slices.DeleteFunc(s.deferred[txn], func(request deferredCommit) bool { return request.owner == owner })
	s.deferred[txn], txn.State.hasDeferredCommit = append(others, deferredCommit{owner, message}), true
}

// takeReadyRequests removes the deferred requests that have no pending predecessor. The caller delivers them again.
func (s *commitStager) takeReadyRequests() (ready []deferredMessage) {
	for _, reader := range s.unblocked {
		if state := &reader.State; state.hasDeferredCommit && !state.predecessors.contains((*stagedCommit).isPending) {
			for _, request := range s.deferred[reader] {
				ready = append(ready, request.message)
			}
			state.hasDeferredCommit = false
			delete(s.deferred, reader)
		}
	}
	clear(s.unblocked)
	s.unblocked, s.hasSettled = s.unblocked[:0], false
	return ready
}

// continueStagedCommits runs in each flush.
func (t *table) continueStagedCommits() {
	s := t.stager
	for s.hasSettled {
		t.replica.deliverDeferred(s.takeReadyRequests())
		t.replier.resumeDurableReads()
		t.increments.resumeStagedReads()
	}
	if start := s.startHandover; start != nil && s.getEntryCount() == 0 {
		s.startHandover = nil
		start()
	}
}
