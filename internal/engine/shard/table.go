package shard

import (
	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// table is a leader's volatile state, from one stored.Open command to a handover or the end of the term.
// It passes messages and applied commands to its components.
type table struct {
	replica   *replica
	env       *environment
	epoch     uint64
	openTerm  uint64
	openIndex uint64
	// restoredAt is the Timestamp of the last record that restated the content with which the table opened.
	restoredAt model.Timestamp
	leaseTimer *timers.Timer
	handover   handoverProgress

	locks    *lockTable
	txns     *txnRegistry
	detector *deadlock.Detector

	proposer    *proposer
	lease       *leaseExtender
	commits     *commitSequence
	stager      *commitStager
	votes       *readVoter
	replier     *lockReplier
	waits       *waitManager
	prefixes    *prefixLocker
	selector    *rowSelector
	acquirer    *lockAcquirer
	noWait      *noWaitChecker
	releaser    *lockReleaser
	primary     *commitPrimary
	participant *commitParticipant
	victims     *victimKeeper
	sweeper     *livenessSweeper
	auditor     *txnAuditor
	restrictor  *restrictor
	claims      *claimKeeper
	intents     *intentKeeper
	restores    *restoreKeeper
	snapshots   *snapshotCutter
	feed        *feedKeeper
	increments  *incrementKeeper
	sums        *sumProposer
}

// isFull reports whether the shard lacks the memory for a transaction that holds no lock.
func (t *table) isFull() bool {
	const maxLockedRows = 1 << 20
	return t.locks.GetLockCount() > maxLockedRows
}

// close records the end of the table, with the cause in record. Coordinators repeat its waits to the next one.
func (t *table) close(record eventlog.Record) {
	record.Type, record.Term, record.Epoch, record.Voters = eventlog.TableClose, t.openTerm, t.epoch, t.replica.group.GetReplicaNodes()
	t.env.recorder.append(record)
	for _, txn := range t.txns.list {
		if txn.Wait != nil {
			txn.State.waiting.timer.Stop()
		}
	}
}
