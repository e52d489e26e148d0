package coordinator

import (
	"fmt"
	"math"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// isFutureID reports whether the Timestamp in an ID from a client is over a minute ahead of this node's.
func isFutureID(context *loop.Context, id model.TxnID) bool {
	return id.Sequence > uint64(context.NextTimestamp())+uint64(wire.MaxIDLead)
}

// resumption is the progress of a transaction in stateResuming.
type resumption struct {
	// call, unless it is nil, arrived at callTime and starts when every shard has accepted the claim.
	call     *pb.Call
	callTime time.Duration
	// callCharge and callBacklog account for the memory of call; see chargeResumedCall.
	callCharge  programCharge
	callBacklog backlogShare
	// startTime is when the resume arrived.
	startTime time.Duration
	// pendingShards have not accepted yet. They include all that the interrupted call may have reached,
	// because there the transaction may hold further locks, wait, or have been aborted as a victim.
	pendingShards []model.ShardID
	// heldShards are those of the client's grants that have not answered. Any of them may know of an earlier commit call.
	heldShards []model.ShardID
	// isCheckingStaging is set until the first claims are sent; see startStagingCheck.
	isCheckingStaging bool
	// hasFutureID means that shards may have dropped the claims; see isFutureID.
	hasFutureID bool
	// hasRecordedCancel means that a shard has a cancel or a rollback, so that no owner has committed, or can.
	hasRecordedCancel bool
	// callShards has the shards of the keys that the interrupted call locks, each once.
	callShards []model.ShardID
	// omittedShards are further ones that an earlier owner's call uses.
	omittedShards []model.ShardID
	// firstSentAt is that of an interrupted lock call or pipelined call, or else 0.
	firstSentAt model.Timestamp
	// isCommit is set if the interrupted call is a commit, and repeatsSteps if it is a pipelined call.
	isCommit, repeatsSteps bool
	// primary is the shard on which an earlier owner may have committed the call, or noPrimary.
	primary model.ShardID
	// callPrimary is the initial value of primary, which becomes noPrimary once such a commit is excluded.
	callPrimary model.ShardID
	callDigest  uint64
	// abortOutcome, unless it is OutcomeOpen, ends a pipelined call once mayHaveCommitted is false.
	abortOutcome model.Outcome
	// refusal, unless it is zero, ends the resume once heldShards is empty.
	refusal ending
	// failure, unless its outcome is OutcomeOpen, ends the resume once the only pending shard has excluded a cancel.
	failure ending
}

func (r *resumption) hasCommitCall() bool { return r.isCommit || r.repeatsSteps }

// mayHaveCommitted reports whether an earlier owner may have committed the resumed commit call, or one with another primary.
func (r *resumption) mayHaveCommitted() bool {
	return r.primary != noPrimary || r.hasCommitCall() && len(r.heldShards) > 0
}

// keepsWait reports whether the call's first request will replace the earlier owner's wait. A pipelined call may prepare first.
func (r *resumption) keepsWait() bool { return len(r.callShards) == 1 && !r.repeatsSteps }

// resumeDriver takes over a transaction from another coordinator, with the grantLog that its client has kept.
type resumeDriver struct {
	context     *loop.Context
	routes      shardRoutes
	txns        *txnTable
	claims      *claimDriver
	commits     *commitDriver
	generations generationHistory
}

// startResume adds txn to the table in stateResuming, or returns why it cannot.
func (d *resumeDriver) startResume(txn *transaction, call *pb.Call) ending {
	if end := d.restoreIdentity(txn, call.GetResume()); end.outcome != model.OutcomeOpen {
		return end
	}
	if !d.restoreGrants(txn, call.GetResume().GetState()) {
		return ending{outcome: model.OutcomeLockLost, detail: "resume.state is empty or differs from the replies of resume.txn_id, or the transaction's keys exceed 1 MiB"}
	}
	progress := d.planClaims(txn, call)
	previous := d.txns.find(txn.id)
	previousShards := listUsedShards(previous)
	if previous != nil {
		// A new owner cannot complete a staged pipelined call.
		if previous.commit.forbidStaging(progress.callDigest) || previous.commit.isStaged && progress.repeatsSteps || isDelegated(previous) {
			return makeStagedCallEnding()
		}
		d.txns.finishReplaced(previous)
	}
	d.generations.addGeneration(txn.id, txn.owner.Generation)
	progress.startTime, progress.hasFutureID = d.context.Now(), isFutureID(d.context, txn.id)
	txn.becomeResuming(progress)
	d.txns.addResumed(txn)
	for _, shard := range txn.resumption.pendingShards {
		d.txns.addShard(txn, shard)
	}
	d.addOmittedShards(txn, previousShards)
	if call.GetOperation() != pb.Operation_OPERATION_RESUME {
		d.deferCall(txn, call)
	}
	d.startStagingCheck(txn)
	return ending{}
}

func (d *resumeDriver) restoreIdentity(txn *transaction, resume *pb.Resume) ending {
	switch err := txn.id.UnmarshalText([]byte(resume.GetTxnId())); {
	case err != nil:
		return makeInvalid("resume.txn_id %.32q is not the ID of a transaction", resume.GetTxnId())
	case resume.GetGeneration() == 0 || resume.GetGeneration() > math.MaxUint8:
		return makeInvalid("resume.generation is %d; it must be 1 to %d", resume.GetGeneration(), math.MaxUint8)
	case txn.profile.age == 0:
		return makeInvalid("age is 0, but a resume needs the age of the first reply")
	case txn.id.Sequence > math.MaxInt64:
		return ending{outcome: model.OutcomeLockLost, detail: "the timestamp in resume.txn_id is beyond the range of any clock"}
	case d.txns.find(txn.id) != nil && uint32(d.txns.find(txn.id).owner.Generation) >= resume.GetGeneration():
		return ending{outcome: model.OutcomeLockLost, detail: "the transaction is open on another stream of this node, with at least resume.generation"}
	case uint32(d.generations.getGeneration(txn.id)) >= resume.GetGeneration():
		return ending{outcome: model.OutcomeLockLost, detail: "this node has already resumed the transaction with at least resume.generation"}
	}
	txn.owner = model.Owner{Generation: uint8(resume.GetGeneration()), Coordinator: d.txns.coordinatorID}
	return ending{}
}

func (d *resumeDriver) restoreGrants(txn *transaction, state []byte) (isComplete bool) {
	if len(state) > 2*maxGrantLogBytes {
		return false
	}
	grantCount, isComplete := txn.held.restoreGrants(txn.id, state, d.routes)
	return isComplete && txn.requests.restoreLocks(grantCount)
}

func (d *resumeDriver) planClaims(txn *transaction, call *pb.Call) *resumption {
	r := &resumption{primary: noPrimary, isCommit: call.GetOperation() == pb.Operation_OPERATION_COMMIT}
	r.callShards, r.repeatsSteps = d.listCallShards(call), call.GetOperation() == pb.Operation_OPERATION_COMMIT_STEPS
	if len(r.callShards) > 0 {
		r.firstSentAt = model.Timestamp(call.GetFirstSentAt())
	}
	txn.failureLookup = newFailureLookup(r.callShards)
	r.heldShards = txn.held.appendShards(nil)
	r.pendingShards = slices.Concat(r.callShards, r.heldShards)
	if isRepeatedCommit(call) {
		r.primary, r.callDigest = d.routes.findShard(findPrimaryKey(call)), computeResumeDigest(txn.id, call)
		r.pendingShards = append(r.pendingShards, r.primary)
	}
	r.callPrimary = r.primary
	slices.Sort(r.pendingShards)
	r.pendingShards = slices.Compact(r.pendingShards)
	return r
}

// isRepeatedCommit reports whether an earlier owner may have committed the writes of call.
func isRepeatedCommit(call *pb.Call) bool {
	isCommit := call.GetOperation() == pb.Operation_OPERATION_COMMIT || call.GetOperation() == pb.Operation_OPERATION_COMMIT_STEPS
	return call.GetResume() != nil && isCommit && findPrimaryKey(call) != nil
}

func (d *resumeDriver) deferCall(txn *transaction, call *pb.Call) {
	r := txn.resumption
	r.call, r.callTime = call.CloneVT(), d.context.Now()
	d.txns.chargeResumedCall(txn)
	if call.GetNoWait() || call.GetTimeoutUs() > 0 {
		txn.limits.startGracePeriodAt(r.callTime + convertTimeout(call.GetTimeoutUs()))
	}
}

// sendClaims asks the primary of an interrupted commit first. Until that has accepted,
// the earlier owner may commit, and the other shards may have applied its writes and released.
func (d *resumeDriver) sendClaims(txn *transaction, isSelected func(model.ShardID) bool) {
	r := txn.resumption
	if r.isCheckingStaging {
		r.isCheckingStaging, isSelected = false, selectAllShards
	}
	shards := r.pendingShards
	if r.failure.outcome != model.OutcomeOpen {
		d.sendCancelQuery(txn)
		return
	}
	if slices.Contains(shards, r.primary) {
		shards = []model.ShardID{r.primary}
		d.sendReservations(txn, wire.ActionReserve, isSelected)
	}
	for _, shard := range shards {
		if isSelected(shard) && d.routes.confirmRoute(shard) {
			d.claims.sendClaim(txn, shard, &wire.Claim{
				KeepsWait:   r.keepsWait() && !slices.Contains(r.omittedShards, shard),
				MayBeVictim: slices.Contains(r.callShards, shard), CallTime: r.firstSentAt,
				IsCommitting: r.isCommit, MayHaveCommitted: shard == r.primary, MayRepeatSteps: r.repeatsSteps,
				IsResume: true, Primary: r.callPrimary, CallDigest: r.callDigest,
				StateChecksum: txn.held.grants.checksum, ResumePoints: txn.held.grants.resumePoints,
			})
		}
	}
}

// sendReservations reaches the shards other than the primary on which the transaction has locks.
func (d *resumeDriver) sendReservations(txn *transaction, action wire.ClaimAction, isSelected func(model.ShardID) bool) {
	for index := range txn.held.participants {
		if held := &txn.held.participants[index]; held.shard != txn.resumption.primary && isSelected(held.shard) && d.routes.confirmRoute(held.shard) {
			d.claims.sendClaim(txn, held.shard, &wire.Claim{Action: action})
		}
	}
}

func (d *resumeDriver) handleReply(txn *transaction, reply *wire.ClaimReply) {
	r := txn.resumption
	if reply.Shard == r.primary && reply.Status != wire.ClaimAccepted && reply.Status != wire.ClaimNotOwner {
		d.sendReservations(txn, wire.ActionUnreserve, selectAllShards)
	}
	switch {
	case !slices.Contains(r.pendingShards, reply.Shard):
	case reply.Status == wire.ClaimCanceled:
		r.primary, r.heldShards, r.hasRecordedCancel = noPrimary, nil, true
		if txn.failureLookup != nil {
			txn.failureLookup.isEndFinal = true
		}
		d.txns.failResume(txn, ending{outcome: model.OutcomeCanceled, detail: "an operator or the idle timeout has ended the transaction"})
	case r.failure.outcome != model.OutcomeOpen && reply.Status != wire.ClaimNotOwner:
		d.txns.failResume(txn, r.failure)
	case reply.Status == wire.ClaimCommitted:
		d.txns.finish(txn, ending{outcome: model.OutcomeCommitted})
	case reply.Status == wire.ClaimOutcomeUnknown:
		d.txns.finish(txn, ending{outcome: model.OutcomeUnknown})
	case reply.Status == wire.ClaimCallMismatch:
		d.txns.finish(txn, makeMismatchEnding(reply.Shard))
	case reply.Status == wire.ClaimNotOwner && !seededbug.IsActive(seededbug.ReplacedResumeReleases):
		d.txns.finishReplaced(txn) // A shard that its successor has yet to claim would obey a release.
	case reply.MayHaveVoted:
		d.failUnlessCanceled(txn, reply.Shard, makeMismatchEnding(reply.Shard))
	default:
		d.continueResume(txn, reply)
	}
}

func makeMismatchEnding(shard model.ShardID) ending {
	return ending{outcome: model.OutcomeUnknown, detail: fmt.Sprintf(
		"shard %d may have taken part in a commit of the transaction, and cannot confirm that the resumed call repeats it; look up its outcome", shard)}
}

// continueResume follows an acceptance or a refusal of a shard that knows of no commit by an earlier owner.
func (d *resumeDriver) continueResume(txn *transaction, reply *wire.ClaimReply) {
	r, isPrimary := txn.resumption, reply.Shard == txn.resumption.primary
	r.pendingShards, r.heldShards = deleteShard(r.pendingShards, reply.Shard), deleteShard(r.heldShards, reply.Shard)
	d.excludeEarlierCommit(txn, reply.Shard)
	switch {
	case r.abortOutcome != model.OutcomeOpen:
		r.refusal = ending{outcome: r.abortOutcome}
	case r.refusal.outcome != model.OutcomeOpen:
	case reply.Status != wire.ClaimAccepted, (reply.Token == 0 || txn.held.findParticipant(reply.Shard) == nil) && d.hasWritesOn(r, reply.Shard):
		r.refusal = makeRefusedClaimEnding(reply.Shard)
	default:
		d.adoptShard(txn, reply)
	}
	switch {
	case r.refusal.outcome != model.OutcomeOpen && (len(r.heldShards) == 0 || r.primary != noPrimary):
		d.failUnlessCanceled(txn, reply.Shard, r.refusal)
	case len(r.pendingShards) == 0:
		d.finishResume(txn)
	case isPrimary:
		d.sendClaims(txn, selectAllShards)
	}
}

func (*resumeDriver) adoptShard(txn *transaction, reply *wire.ClaimReply) {
	txn.detection.EndWait(reply.Floor)
	if reply.Token != 0 {
		txn.held.addParticipant(reply.Shard, reply.Token, reply.Epoch)
	} else {
		txn.held.removeParticipant(reply.Shard)
	}
	if call := txn.resumption.call; reply.QueuedAt != 0 && call != nil {
		call.FirstSentAt = uint64(reply.QueuedAt)
	}
}

// excludeEarlierCommit follows an acceptance or a refusal. From the primary of a pipelined call, either
// means that no earlier owner has committed there or can, so a failure may need no lookup, and can name its cause.
func (d *resumeDriver) excludeEarlierCommit(txn *transaction, shard model.ShardID) {
	if r := txn.resumption; r.repeatsSteps && shard == r.primary && !d.isFromOtherHistory(txn) {
		r.primary = noPrimary
	}
}

// isFromOtherHistory must follow a shard's reply, which implies a route, and so a known history.
func (d *resumeDriver) isFromOtherHistory(txn *transaction) bool {
	return txn.held.grants.clusterHistory != 0 && txn.held.grants.clusterHistory != d.context.ClusterHistory
}

// hasWritesOn reports whether the interrupted commit writes to shard. That shard has ended the locks only if it has aborted.
func (d *resumeDriver) hasWritesOn(r *resumption, shard model.ShardID) bool {
	return r.isCommit && slices.ContainsFunc(r.call.GetWrites(), func(write *pb.Write) bool { return d.routes.findShard(write.GetKey()) == shard })
}

func (d *resumeDriver) finishResume(txn *transaction) {
	// A shard accepts the epochs of another history if their numbers match.
	if d.isFromOtherHistory(txn) {
		d.txns.failResume(txn, ending{outcome: model.OutcomeLockLost, detail: "resume.state has locks of another history of the cluster"})
		return
	}
	// Only the client may have received the last lock point. The shards' replies have advanced this clock, so a valid one is near.
	if txn.held.grants.lockPoint > d.context.NextTimestamp()+model.Timestamp(2*loop.MaxWallClockOffset) {
		d.txns.failResume(txn, ending{outcome: model.OutcomeLockLost, detail: "the lock point in resume.state is too far ahead of this node's clock"})
		return
	}
	// Repeated resumes with forged lock points could otherwise advance the cluster's Timestamps without bound. checkResume tries again.
	if txn.held.grants.lockPoint > max(d.context.NextTimestamp(), d.context.GetAgreedTime()+model.Timestamp(2*loop.MaxWallClockOffset)) {
		return
	}
	d.context.ObserveTimestamp(txn.held.grants.lockPoint)
	call, elapsed := txn.resumption.call, d.context.Now()-txn.resumption.callTime
	if txn.resumption.isCommit && txn.resumption.callPrimary == noPrimary { // The votes that it repeats may be those of a commit with writes.
		txn.client.isOutcomePresumed = true
	}
	txn.requests.inheritWait(txn.resumption.keepsWait())
	txn.becomeIdle()
	d.txns.releaseResumedCall(txn.resumption)
	txn.resumption = nil
	d.claims.reclaimLocks(txn, selectAllShards)
	if call == nil {
		txn.limits.startIdlePeriod(d.context.Now())
		if lastReply := txn.held.grants.lockPoint; lastReply != 0 { // Only the idle timeout starts again.
			txn.limits.periodStart -= time.Duration(d.context.NextTimestamp() - lastReply)
		}
		return
	}
	if call.GetTimeoutUs() > 0 {
		call.TimeoutUs -= min(uint64(elapsed.Microseconds()), call.GetTimeoutUs()-1)
	}
	txn.client.session.startCall(txn, call)
}

// announceAbandonment tells the shards of call's keys and grants that its client has given up a transaction of another coordinator.
func (d *resumeDriver) announceAbandonment(call *pb.Call) {
	var notice wire.AbandonNotice
	if notice.Txn.UnmarshalText([]byte(call.GetResume().GetTxnId())) != nil {
		return // A cancel has no reply.
	}
	shards, grants := d.listCallShards(call), grantLog{encoded: call.GetResume().GetState()}
	if len(grants.encoded) <= 2*maxGrantLogBytes {
		grants.visitGrants(func(grant loggedGrant) { shards = append(shards, d.routes.findShard(grant.key)) })
	}
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		if d.routes.confirmRoute(shard) {
			d.routes.Send(shard, &notice)
		}
	}
}

// listCallShards ignores the fields that the operation of call does not use.
func (d *resumeDriver) listCallShards(call *pb.Call) (shards []model.ShardID) {
	keys, steps := call.GetKeys(), call.GetSteps()
	switch call.GetOperation() {
	case pb.Operation_OPERATION_LOCK_SHARED, pb.Operation_OPERATION_LOCK_EXCLUSIVE, pb.Operation_OPERATION_LOCK_IN_ORDER,
		pb.Operation_OPERATION_SCAN, pb.Operation_OPERATION_SCAN_FOR_UPDATE, pb.Operation_OPERATION_LOCK_SKIPPING, pb.Operation_OPERATION_SCAN_SKIPPING:
		steps = nil
	case pb.Operation_OPERATION_COMMIT_STEPS:
		keys = nil
	case pb.Operation_OPERATION_CANCEL:
	default:
		return nil
	}
	for _, key := range keys {
		shards = append(shards, d.routes.findShard(key))
	}
	for _, step := range steps {
		shards = append(shards, d.routes.findShard(step.GetKey()))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// checkResume times out a resume for which a shard has been unreachable.
func (d *resumeDriver) checkResume(txn *transaction) {
	shards := txn.resumption.pendingShards
	index := slices.IndexFunc(shards, func(shard model.ShardID) bool { return !d.routes.confirmRoute(shard) })
	switch {
	case len(shards) == 0:
		d.finishResume(txn)
	case d.context.Now()-txn.resumption.startTime > d.routes.cluster.Timers.Coordinator && isFutureID(d.context, txn.id):
		// A reply from any shard that knows the transaction would have advanced this clock.
		d.txns.failResume(txn, ending{outcome: model.OutcomeLockLost, detail: "the timestamp in resume.txn_id is over a minute ahead of the cluster's clock"})
	case d.routes.trackReachability(txn, index < 0):
		d.failUnlessCanceled(txn, shards[index], makeUnavailable(shards[index]))
	case txn.resumption.hasFutureID && !isFutureID(d.context, txn.id):
		txn.resumption.hasFutureID = false
		d.sendClaims(txn, selectAllShards)
	}
}

// failResume ends a transaction in stateResuming. Only a lookup can tell the outcome of an interrupted commit.
func (t *txnTable) failResume(txn *transaction, end ending) {
	if failure := txn.resumption.failure; failure.outcome != model.OutcomeOpen && end.outcome == model.OutcomeUnavailable {
		end = failure
	}
	for _, shard := range slices.Concat(txn.resumption.callShards, txn.resumption.omittedShards) { // The interrupted call may hold or await a lock there.
		txn.held.addParticipant(shard, 0, 0)
	}
	t.sendReleases(txn, end.outcome)
	if txn.resumption.mayHaveCommitted() {
		end.outcome = model.OutcomeUnknown
	}
	t.finish(txn, end)
}
