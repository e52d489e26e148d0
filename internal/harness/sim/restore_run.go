package sim

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/restoreplan"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/verify"
)

// RestoreAtomicity is a restore that is partly visible, mixes with other rows, reports a wrong result or cannot finish.
const RestoreAtomicity verify.Promise = "restore atomicity"

var (
	counterCooperativeRestores   = declareCounter("restore: several callers succeeded")
	counterRepeatedRestores      = declareCounter("restore: finished by a repetition")
	counterRestoredWorkloads     = declareCounter("restore: followed by the workload")
	counterOvertakenRestoreSteps = declareCounter("restore: step overtaken by its caller's cancellation")
	counterRefusedRestores       = declareCounter("restore: refused for the rows of a transaction")
)

// restoreRun races restores of two inputs with each other, with cancellations, with transactions and with faults.
type restoreRun struct {
	*world
	clients        []*restoreClient
	observedStates map[model.RestoreState]bool
	// readers read the restored key of every shard.
	readers []*attempt
}

// runRestores needs an empty cluster, so it precedes the workload. It reports whether the run can continue.
func (w *world) runRestores() bool {
	originalPlan := w.plan
	r := &restoreRun{world: w, observedStates: map[model.RestoreState]bool{}}
	w.faults.startInjection(w.now + w.plan.duration)
	w.schedule(w.random.drawDuration(w.plan.duration/2), r.startRace)
	endRace := w.faults.trackFault("restore", nil, func() {}) // Like a fault, a restore explains UNAVAILABLE.
	w.runFor(w.plan.duration)
	endRace()
	if w.plan.mode == ModeUnreliable {
		w.restoreReliableLinks()
	}
	w.pollUntil(completionTimeout, func() bool { return !w.faults.hasFaultSince(w.now - config.MaxBreakTime) })
	if r.waitForClients() && r.waitForReaders() {
		w.coverage.incrementIf(r.countSuccesses() > 1, counterCooperativeRestores)
		r.repeatRestores()
		r.prepareWorkload(r.checkResult())
		w.restoreEndTimestamp = w.findHighestTimestamp()
	}
	w.plan = originalPlan
	return len(w.violations) == 0
}

// prepareWorkload replaces the attempts so far with the rows that the restore has written.
func (r *restoreRun) prepareWorkload(decision model.RestoreState) {
	for _, a := range r.openAttempts.listAttempts() {
		r.openAttempts.remove(a)
		a.abandonLookup()
	}
	r.rows = newRowOracle(r.world)
	if r.recording != nil {
		r.recording.Attempts = nil
	}
	if decision.Phase == model.RestoreEnded {
		r.coverage[counterRestoredWorkloads]++
		for shard := range model.ShardID(r.plan.shardCount) {
			r.rows.versions[makeRestoredKey(shard)] = []*version{{value: model.Value{Data: makeRestoredValue(decision.Source), Exists: true}}}
		}
	}
}

func (r *restoreRun) startRace() {
	// A restore takes about ten steps, each as slow as its slowest call.
	period := r.random.drawLogUniform(r.plan.networkLatency, min(1000*r.plan.networkLatency, r.plan.duration/4))
	for range r.random.drawInt(1, 4) {
		client := r.addClient(drawElement(r.random, []uint64{1, 1, 1, 2}), r.random.drawDuration(period))
		if r.random.drawBool(60) {
			client.remainingCallCount, client.isKilled = r.random.IntN(6*r.plan.shardCount), r.random.drawBool(30)
			client.cancelPhase = drawElement(r.random, []model.RestorePhase{model.RestoreNone, model.RestoreLoading})
		}
	}
	for range r.random.IntN(6) {
		r.schedule(r.random.drawDuration(2*period), func() { r.startReader(r.random.drawBool(30)) })
	}
}

func (r *restoreRun) addClient(source uint64, delay time.Duration) *restoreClient {
	client := &restoreClient{world: r.world, source: source, remainingCallCount: math.MaxInt, observedStates: r.observedStates}
	r.clients = append(r.clients, client)
	client.startRestore(delay)
	return client
}

func (r *restoreRun) startReader(isWriter bool) {
	target := drawElement(r.random, r.nodes)
	if !target.acceptsClients() {
		return
	}
	var keys []string
	for shard := range model.ShardID(r.plan.shardCount) {
		keys = append(keys, makeRestoredKey(shard))
	}
	steps := []step{{operation: pb.Operation_OPERATION_LOCK_SHARED, keys: keys}}
	if isWriter {
		steps = append(steps, step{operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE, keys: []string{drawElement(r.random, keys) + "/written"}})
	}
	reader := r.beginAttempt(target, 0)
	reader.addSteps(append(steps, step{operation: pb.Operation_OPERATION_COMMIT})...)
	r.readers = append(r.readers, reader)
}

func (r *restoreRun) waitForClients() bool {
	areFinished := r.runUntil(completionTimeout, func() bool {
		return !slices.ContainsFunc(r.clients, func(client *restoreClient) bool { return !client.isFinished })
	})
	if !areFinished {
		r.reportViolation(Liveness, "a restore has not returned %s after the last fault", completionTimeout)
	}
	return areFinished
}

// waitForReaders excuses a writer that is looking up its commit, because that outcome stays unknown after a restore.
func (r *restoreRun) waitForReaders() bool {
	return r.runUntil(completionTimeout, func() bool {
		return !slices.ContainsFunc(r.openAttempts.listAttempts(), func(a *attempt) bool { return len(a.Writes) == 0 })
	}) || r.waitForAttempts()
}

func (r *restoreRun) countSuccesses() (count int) {
	for _, client := range r.clients {
		if client.err == nil {
			count++
		}
	}
	return count
}

// repeatRestores runs each input once more, alone. Afterwards the cluster must serve.
func (r *restoreRun) repeatRestores() {
	r.runFor(cleanupTimeout)
	successCount := r.countSuccesses()
	for source := range uint64(2) {
		r.addClient(source+1, r.plan.networkLatency)
		r.waitForClients()
	}
	r.coverage.incrementIf(r.countSuccesses() > successCount, counterRepeatedRestores)
}

// checkResult returns the decision.
func (r *restoreRun) checkResult() model.RestoreState {
	var decision *model.RestoreState
	observer := &restoreClient{world: r.world, remainingCallCount: math.MaxInt, observedStates: r.observedStates}
	observer.callShard(model.RestoreDecisionShard, wire.RestoreRequest{}, func(reply restoreplan.Reply, _ error) { decision = &reply.State })
	r.runUntil(completionTimeout, func() bool { return decision != nil })
	isRestored := decision.Phase == model.RestoreEnded
	for _, client := range r.clients {
		if client.err == nil && (!isRestored || client.source != decision.Source) {
			r.reportViolation(RestoreAtomicity, "the restore of source %d succeeded, but the decision is %+v", client.source, *decision)
		}
	}
	r.startReader(false)
	if last := r.readers[len(r.readers)-1]; r.waitForReaders() && last.Outcome != model.OutcomeCommitted {
		r.reportViolation(RestoreAtomicity, "after the repetitions, the decision is %+v and a read ends as %s", *decision, last.Outcome)
	}
	for _, reader := range r.readers {
		r.checkReader(reader, *decision)
	}
	if isRestored {
		r.checkForeignOutcome()
	} else {
		r.checkRefusal()
	}
	return *decision
}

func hasWrittenRow(a *attempt) bool {
	return slices.ContainsFunc(a.Writes, func(write model.Write) bool { return write.Value.Exists })
}

// checkReader requires all rows of the input or none. A row that was written before the restore must have prevented it.
func (r *restoreRun) checkReader(reader *attempt, decision model.RestoreState) {
	if reader.Outcome != model.OutcomeCommitted {
		return
	}
	existingCount, restoredCount := 0, 0
	for index := range reader.Locks {
		if lock := &reader.Locks[index]; lock.Value.Exists && lock.Mode == model.Shared {
			if existingCount++; bytes.Equal(lock.Value.Data, makeRestoredValue(decision.Source)) {
				restoredCount++
			}
		}
	}
	isRestored := decision.Phase == model.RestoreEnded
	mustSeeRows := isRestored && (hasWrittenRow(reader) && !r.isDeletedBeforeRestore(reader) || reader == r.readers[len(r.readers)-1])
	if (mustSeeRows || existingCount > 0) && (!isRestored || restoredCount < r.plan.shardCount) {
		r.reportViolation(RestoreAtomicity, "%s read %d of %d restored rows, and the decision is %+v", reader.Txn, restoredCount, r.plan.shardCount, decision)
	}
}

// isDeletedBeforeRestore reports whether a transaction that saw no restored row may have deleted the row of writer after that write.
func (r *restoreRun) isDeletedBeforeRestore(writer *attempt) bool {
	return slices.ContainsFunc(r.readers, func(a *attempt) bool {
		write := a.findWrite(writer.Writes[0].Key)
		mayCommitLater := !a.hasEnded() || a.Outcome == model.OutcomeCommitted && a.EndTime >= writer.FinishTime
		return write != nil && !write.Value.Exists && !a.Locks[0].Value.Exists && mayCommitLater
	})
}

func (r *restoreRun) checkRefusal() {
	r.coverage[counterRefusedRestores]++
	r.waitForAttempts()
	err, conflict := r.clients[len(r.clients)-1].err, new(restoreplan.ConflictError)
	if !errors.As(err, &conflict) || !conflict.Reply.HasRows || !slices.ContainsFunc(r.readers, hasWrittenRow) {
		r.reportViolation(RestoreAtomicity, "the last repetition was refused without a cause: %v", err)
	}
}

// checkForeignOutcome looks up a transaction from before this cluster, whose commit the input may contain.
func (r *restoreRun) checkForeignOutcome() {
	var result *coordinator.LookupResult
	l := drawElement(r.random, drawElement(r.random, r.nodes).loops)
	l.post(func() {
		request := coordinator.LookupRequest{Txn: model.TxnID{Sequence: uint64(startWallTime - int64(time.Minute))}, FirstWriteKey: "key", IsKeyShardOnly: true}
		l.engine.Coordinator().LookUpOutcome(request, func(actual coordinator.LookupResult) { result = &actual })
	})
	if !r.runUntil(completionTimeout, func() bool { return result != nil }) || *result != (coordinator.LookupResult{Outcome: model.OutcomeUnknown}) {
		r.reportViolation(RestoreAtomicity, "the lookup of a transaction from before the restore returned %+v", result)
	}
}
