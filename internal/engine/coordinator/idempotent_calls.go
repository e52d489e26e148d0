package coordinator

import (
	"errors"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/requestrecord"
)

// An idempotent call is a pipelined call whose first step has requestrecord.StepKind. It locks its record before any other row.
// If the record exists, that step fails like a condition, so the call validates its read and writes nothing. Otherwise the call commits
// the record: with its writes, or alone if a step fails. It therefore prepares no shard ahead. Its reply has one row, the record.
// See spec/idempotent_calls.pml.

// maxDelegatedResultBytes keeps the record of a delegated call within maxStagedBytes.
const maxDelegatedResultBytes = maxStagedBytes / 4

// CheckSteps returns an error unless a client may send steps.
func CheckSteps(steps []*pb.Step) error {
	if end := checkSteps(steps); end.outcome != model.OutcomeOpen {
		return errors.New(end.detail)
	}
	return nil
}

// FindPrimaryKey returns the key of the last of steps that writes, or nil.
func FindPrimaryKey(steps []*pb.Step) []byte { return findPrimaryKey(&pb.Call{Steps: steps}) }

// AllowRequestRecords lets the session's steps use request records. Its owner must apply CheckSteps to those of clients.
func (s *Session) AllowRequestRecords() { s.allowsRequestRecords = true }

func (s *Session) checkSteps(steps []*pb.Step) ending {
	if s.allowsRequestRecords {
		return ending{}
	}
	return checkSteps(steps)
}

func (p *stepProgram) isIdempotent() bool {
	return p.call.GetSteps()[0].GetKind() == requestrecord.StepKind
}

// getCallerIndex returns the index of a step among those that the client has sent.
func (p *stepProgram) getCallerIndex(stepIndex int) int {
	if p.isIdempotent() {
		return stepIndex - 1
	}
	return stepIndex
}

// claimRecord runs the step with requestrecord.StepKind. The value follows once all steps have run.
func claimRecord(row *stepRow) (cause string) {
	if row.value.Exists && !seededbug.IsActive(seededbug.IgnoreRequestRecord) {
		return "exists"
	}
	row.value, row.isWritten = model.Value{Exists: true}, true
	return ""
}

// continueIdempotentCall follows stepProgram.runSteps.
func (d *pipelineDriver) continueIdempotentCall(txn *transaction, hasSkipped bool) ending {
	p := txn.pipeline.program
	switch {
	case !p.rows[0].isWritten:
		txn.commit.setPrimary(noPrimary)
		return d.startCommit(txn, nil)
	case hasSkipped:
		d.lockRemainingKeys(txn)
		return ending{}
	}
	if !txn.commit.isStaged {
		txn.pipeline.setLockPoint(d.locks.context.NextTimestamp())
	}
	record := requestrecord.Record{
		Digest: requestrecord.Digest(p.call.GetSteps()[0].GetValue()),
		Result: requestrecord.NewResult(txn.id.String(), txn.pipeline.lockPoint, p.results[1:], p.failure),
	}
	if size := record.Result.SizeVT(); size > requestrecord.MaxResultBytes {
		return makeInvalid("the result has %d bytes; the limit with an idempotency_key is %d", size, requestrecord.MaxResultBytes)
	}
	p.rows[0].value.Data = record.Encode()
	p.results = append(p.results[:0], p.rows[0].value)
	if p.failure == "" {
		return d.startCommit(txn, d.collectWrites(p, len(p.rows)))
	}
	if seededbug.IsActive(seededbug.UnrecordedFailure) {
		txn.commit.setPrimary(noPrimary)
		return d.startCommit(txn, nil)
	}
	txn.commit.setPrimary(txn.call.keys[0].shard)
	return d.startCommit(txn, d.collectWrites(p, 1))
}

// mayDelegateRecord follows the run of all steps but those of the last row. A record has no value before that
// row is granted, so the primary cannot stage it.
func mayDelegateRecord(txn *transaction) bool {
	p := txn.pipeline.program
	return !p.isIdempotent() || p.countResultBytes() <= maxDelegatedResultBytes &&
		(txn.call.keys[0].shard != txn.commit.primary || seededbug.IsActive(seededbug.StageEmptyRecord))
}
