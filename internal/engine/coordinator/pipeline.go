package coordinator

import (
	"cmp"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// maxPooledPrograms and maxPooledProgramBytes bound the memory of a programPool.
const (
	maxPooledPrograms     = 4096
	maxPooledProgramBytes = 512
)

// pipelineDriver runs a call that locks rows, runs steps on them and commits.
//
// The shards see ordinary lock and commit requests, in one new order: if the last rows are on the primary, the other written
// shards prepare before those rows are requested. They are then held only for one exchange between this coordinator and the
// primary, which clients place on the same event loop. A prepare releases nothing, so locking stays two-phase; read-only
// shards vote after the last grant. See journal/pipelined-calls.md.
type pipelineDriver struct {
	txns    *txnTable
	locks   *lockDriver
	commits *commitDriver

	// Reused buffers. Nothing in them outlives one call.
	writes, stepWrites []*pb.Write
}

func (d *pipelineDriver) startCall(txn *transaction, call *pb.Call) ending {
	if end := cmp.Or(txn.client.session.checkSteps(call.GetSteps()), checkPrimaryKey(call)); end.outcome != model.OutcomeOpen {
		return end
	}
	txn.pipeline.start(&d.txns.programs, call)
	p, keyByteCount := txn.pipeline.program, 0
	for index := range p.rows {
		keyByteCount += len(p.rows[index].key)
	}
	d.locks.resetCall(txn, call, len(p.rows), keyByteCount)
	for index := range p.rows {
		d.locks.addKey(txn, p.rows[index].key, p.rows[index].mode)
		txn.call.keys[index].isUnread = p.rows[index].isOverwritten || p.rows[index].buffered != nil || p.rows[index].mode == model.Increment
	}
	if end := txn.requests.addLocks(len(p.rows) - d.markHeldKeys(txn)); end.outcome != model.OutcomeOpen {
		return end
	}
	if txn.commit.setPrimary(noPrimary); p.primaryKey != nil {
		txn.commit.setPrimary(d.locks.routes.findShard(p.primaryKey))
		txn.call.targetFirstKeys(d.countKeysBeforePrepare(txn))
	}
	if !d.txns.programBudget.tryAddProgram(p, txn.ticket.GetLimiter().GetClassName()) {
		d.spillProgram(txn)
	}
	d.locks.admitCall(txn)
	return ending{}
}

// markHeldKeys returns the number of the call's keys that are no new lock and no upgrade. Any grant that an overflowed log omits may be one.
func (d *pipelineDriver) markHeldKeys(txn *transaction) (heldCount int) {
	keys, omittedCount := txn.call.keys, int(txn.requests.lockCount)
	txn.held.grants.visitGrants(func(grant loggedGrant) {
		if omittedCount--; grant.isPrefix {
			return
		}
		index := txn.pipeline.program.findRow(grant.key)
		if index >= 0 {
			requireExclusiveMode(txn, index)
		}
		if index < 0 || keys[index].isLogged || !grant.mode.Covers(keys[index].mode) {
			return
		}
		heldCount++
		held := txn.held.findParticipant(keys[index].shard)
		keys[index].isLogged = held != nil && held.token == grant.token // Otherwise the shard has released it since.
	})
	return min(heldCount+max(omittedCount, 0), len(keys))
}

// countKeysBeforePrepare returns the index of the call's last run of keys on the primary, or
// the number of all keys if no other shard has a write to prepare.
func (d *pipelineDriver) countKeysBeforePrepare(txn *transaction) int32 {
	p, keys := txn.pipeline.program, txn.call.keys
	if p.isIdempotent() { // It stops after its record, and prepares nothing.
		return 1
	}
	hasOtherWrite := slices.ContainsFunc(p.call.GetWrites(),
		func(write *pb.Write) bool { return d.locks.routes.findShard(write.GetKey()) != txn.commit.primary })
	for index, step := range p.call.GetSteps() {
		hasOtherWrite = hasOtherWrite || isWriteStep(step.GetKind()) && keys[p.rowIndexes[index]].shard != txn.commit.primary
	}
	count := len(keys)
	for hasOtherWrite && count > 0 && keys[count-1].shard == txn.commit.primary {
		count--
	}
	return int32(count)
}

// continueCall runs when the call has its first targetCount keys, whose values lead values.
func (d *pipelineDriver) continueCall(txn *transaction, values []model.Value) {
	if txn.client.isSuspended {
		txn.becomeIdle()
		return
	}
	p, grantedCount := txn.pipeline.program, int(txn.call.grantedCount)
	hasSkipped := p.runSteps(values[:grantedCount])
	var end ending
	switch {
	case p.isIdempotent():
		end = d.continueIdempotentCall(txn, hasSkipped)
	case hasSkipped && p.failure != "": // An earlier step may fail too.
		d.lockRemainingKeys(txn)
	case hasSkipped:
		end = d.commits.prepareAhead(txn, d.collectWrites(p, grantedCount))
	case p.countResultBytes() > model.MaxReadBytes:
		end = makeReadLimitEnding()
	case p.failure != "": // The failure is reported once a commit without writes has validated the rows.
		txn.commit.setPrimary(noPrimary)
		end = d.startCommit(txn, nil)
	default:
		end = d.startCommit(txn, d.collectWrites(p, grantedCount))
	}
	if d.clearWrites(grantedCount); end.outcome != model.OutcomeOpen {
		d.txns.fail(txn, end)
	}
}

func (d *pipelineDriver) startCommit(txn *transaction, writes []*pb.Write) ending {
	if !txn.commit.isStaged {
		txn.pipeline.setLockPoint(d.locks.context.NextTimestamp())
	}
	if !seededbug.IsActive(seededbug.ResumeReleasedRead) {
		d.markClaimableReads(txn, writes)
	}
	return d.commits.commitWrites(txn, writes)
}

// markClaimableReads finds the grants in the client's resume state that are not in writes. It searches only a short list.
func (d *pipelineDriver) markClaimableReads(txn *transaction, writes []*pb.Write) {
	sent := grantLog{encoded: txn.held.grants.encoded[:txn.held.grants.sentBytes]}
	sent.visitGrants(func(grant loggedGrant) {
		isWritten := len(writes) <= maxStagedLocks &&
			slices.ContainsFunc(writes, func(write *pb.Write) bool { return grant.isOfRow(write.GetKey()) })
		if held := txn.held.findParticipant(d.locks.routes.findShard(grant.key)); held != nil && !isWritten {
			held.hasClaimableRead = true
		}
	})
}

// suspendCall lets the client move a pipelined call that has not begun to commit. The call keeps its
// locks and its wait, and forwards probes, until another owner claims it or the client cancels it.
func (d *pipelineDriver) suspendCall(txn *transaction) {
	switch {
	case !txn.pipeline.isPending() || txn.client.isSuspended || txn.commit.isStaged || txn.lifecycle.isCommitting() || txn.lifecycle.isWithdrawing():
	case isDelegated(txn):
		d.locks.recallDelegation(txn.share(), func() { d.suspendCall(txn) })
	default:
		txn.failureLookup = nil
		txn.client.suspend()
	}
}

// finishPrepare continues a call whose other written shards have all prepared.
func (d *pipelineDriver) finishPrepare(txn *transaction) {
	txn.becomeLocking()
	d.lockRemainingKeys(txn)
}

func (d *pipelineDriver) lockRemainingKeys(txn *transaction) {
	txn.call.targetAllKeys()
	d.locks.requestNextKeys(txn)
}

// collectWrites returns the writes to the first rowCount rows of p, and the buffered ones to keys without a step.
func (d *pipelineDriver) collectWrites(p *stepProgram, rowCount int) []*pb.Write {
	for len(d.stepWrites) < rowCount {
		d.stepWrites = append(d.stepWrites, new(pb.Write))
	}
	d.writes = d.writes[:0]
	for _, write := range p.call.GetWrites() {
		if p.findRow(write.GetKey()) < 0 {
			d.writes = append(d.writes, write)
		}
	}
	for index, write := range d.stepWrites[:rowCount] {
		if row := &p.rows[index]; row.isWritten {
			write.Key, write.Value, write.Delete = row.key, row.value.Data, !row.value.Exists
			d.writes = append(d.writes, write)
		}
	}
	return d.writes
}

// clearWrites follows the use of the result of collectWrites.
func (d *pipelineDriver) clearWrites(rowCount int) {
	for _, write := range d.stepWrites[:min(rowCount, len(d.stepWrites))] {
		write.Key, write.Value = nil, nil
	}
	clear(d.writes)
}

// programPool reuses the programs of ended transactions.
type programPool []*stepProgram

func (p *programPool) takeProgram() *stepProgram {
	lastIndex := len(*p) - 1
	if lastIndex < 0 {
		return new(stepProgram)
	}
	program := (*p)[lastIndex]
	*p = slices.Delete(*p, lastIndex, lastIndex+1)
	return program
}

// releaseProgram accepts nil.
func (p *programPool) releaseProgram(program *stepProgram) {
	if program != nil && cap(program.encoded) <= maxPooledProgramBytes && len(*p) < maxPooledPrograms {
		clear(program.rows)
		clear(program.results[:cap(program.results)])
		*p = append(*p, program)
	}
}
