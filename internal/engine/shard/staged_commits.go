package shard

import (
	"bytes"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// maxStagedCommits bounds the writers that one late vote can take with it, and the search of each grant.
const maxStagedCommits = 16

// stagedCommit has the writes of a transaction whose primary has released its locks before the other shards' votes.
type stagedCommit struct {
	// txn is nil once the commit is proposed or lost.
	txn *transaction
	// number is the position in the commitSequence, or 0 if the commit has not been proposed.
	number      uint64
	writes      []wire.RowWrite
	otherShards []model.ShardID
	callDigest  uint64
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
	dependency := s.dependency
	for l := s.predecessors; l != nil; l = l.next {
		if l.commit.number == 0 && !seededbug.IsActive(seededbug.ReclaimStagedRead) {
			return wire.UnknownDependency
		}
		dependency = max(dependency, l.commit.number)
	}
	return dependency
}

// commitStager keeps a table's staged commits, and the commit requests of their readers.
//
// A reader neither votes nor proposes until its predecessors are proposed; from then on the log orders it, as after any
// early release. If a predecessor is lost, which takes a fault, the reader cannot commit. These waits form no cycle,
// because a predecessor had all its locks before its reader did. See journal/staged-commits.md.
type commitStager struct {
	env  *environment
	txns *txnRegistry

	// pending is in the order of staging. Its writes are newer than all proposed ones.
	pending []*stagedCommit
	// deferred has at most one request of each transaction and owner; a replaced owner needs its answer too.
	// Coordinators repeat them to the next table.
	deferred []deferredCommit
	// mayHaveReady is set if a commit has left pending since the last takeReadyRequests.
	mayHaveReady bool
	// startHandover, unless it is nil, stops further staging. An image has no staged commits, so it must wait for them.
	startHandover func()
}

type deferredCommit struct {
	txn     *transaction
	owner   model.Owner
	message deferredMessage
}

func (s *commitStager) hasSpace() bool {
	return len(s.pending) < maxStagedCommits && s.startHandover == nil
}

func (s *commitStager) getEntryCount() int { return len(s.pending) + len(s.deferred) }

func (s *commitStager) addCommit(txn *transaction, request *wire.CommitRequest) {
	writes := slices.Clone(request.Writes)
	for index := range writes {
		writes[index].Key, writes[index].Value.Data = bytes.Clone(writes[index].Key), bytes.Clone(writes[index].Value.Data)
	}
	s.pending = append(s.pending, &stagedCommit{txn: txn, writes: writes, otherShards: slices.Clone(request.Participants), callDigest: request.CallDigest})
}

// readStaged returns the staged value of key, if there is one, and makes its commit a predecessor of reader.
func (s *commitStager) readStaged(reader *transaction, key string) (value model.Value, exists bool) {
	commit, value := s.findWrite(key)
	if commit == nil {
		return model.Value{}, false
	}
	if state := &reader.State; !state.predecessors.contains(func(other *stagedCommit) bool { return other == commit }) {
		state.predecessors = &predecessorList{commit, state.predecessors}
	}
	return value, true
}

// findWrite returns the last staged write of key. The commit is nil if there is none.
func (s *commitStager) findWrite(key string) (*stagedCommit, model.Value) {
	for _, commit := range slices.Backward(s.pending) {
		for _, write := range slices.Backward(commit.writes) {
			if string(write.Key) == key {
				return commit, write.Value
			}
		}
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

func (s *commitStager) findIndex(txn *transaction) int {
	return slices.IndexFunc(s.pending, func(commit *stagedCommit) bool { return commit.txn == txn })
}

// hasStaged reports whether txn has staged exactly writes. A client that resumes a commit could send others.
func (s *commitStager) hasStaged(txn *transaction, writes []wire.RowWrite) bool {
	index := s.findIndex(txn)
	return index >= 0 && slices.EqualFunc(s.pending[index].writes, writes, isSameWrite)
}

// hasStagedOtherCall reports whether claim resumes the staged txn, which may be nil, with a call that would abort it and its readers (P9).
func (s *commitStager) hasStagedOtherCall(txn *transaction, claim *wire.Claim) bool {
	index := s.findIndex(txn)
	return claim.IsResume && index >= 0 && s.pending[index].callDigest != claim.CallDigest
}

func isSameWrite(left, right wire.RowWrite) bool {
	return bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value.Data, right.Value.Data) && left.Value.Exists == right.Value.Exists
}

// settleCommit reports that the commit of txn has been proposed with number, or is lost if that is 0. It may be repeated.
func (s *commitStager) settleCommit(txn *transaction, number uint64) {
	index := s.findIndex(txn)
	if index < 0 {
		return
	}
	commit := s.pending[index]
	s.pending, s.mayHaveReady = slices.Delete(s.pending, index, index+1), true
	commit.txn, commit.number, commit.writes = nil, number, nil
	s.env.markDirty()
	if !commit.isLost() {
		return
	}
	for _, reader := range s.txns.list {
		if reader.State.predecessors.contains(func(other *stagedCommit) bool { return other == commit }) {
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
	if txn.State.hasDeferredCommit {
		s.deferred = slices.DeleteFunc(s.deferred, func(request deferredCommit) bool { return request.txn == txn && request.owner == txn.State.owner })
	}
	txn.State.hasDeferredCommit = true
	s.deferred = append(s.deferred, deferredCommit{txn, txn.State.owner, message})
}

// takeReadyRequests removes the deferred requests that have no pending predecessor. The caller delivers them again.
func (s *commitStager) takeReadyRequests() (ready []deferredMessage) {
	s.mayHaveReady = false
	s.deferred = slices.DeleteFunc(s.deferred, func(request deferredCommit) bool {
		state := &request.txn.State
		if state.hasDeferredCommit = state.predecessors.contains((*stagedCommit).isPending); !state.hasDeferredCommit {
			ready = append(ready, request.message)
		}
		return !state.hasDeferredCommit
	})
	return ready
}

// continueStagedCommits runs in each flush.
func (t *table) continueStagedCommits() {
	s := t.stager
	for s.mayHaveReady {
		t.replica.deliverDeferred(s.takeReadyRequests())
		t.replier.resumeDurableReads()
	}
	if start := s.startHandover; start != nil && s.getEntryCount() == 0 {
		s.startHandover = nil
		start()
	}
}
