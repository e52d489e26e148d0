package sim

import (
	"slices"
	"strconv"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// deltaShift keeps sums of unique deltas apart from the unique values of puts.
const deltaShift = 24

// pipelinedCall is what the row oracle needs to execute a pipelined call itself.
type pipelinedCall struct {
	// deltas has the keys that get an add. Their elements of Attempt.Writes have no value until the reply.
	deltas map[string]int64
	// absentKey, unless it is empty, must not exist.
	absentKey string
}

// preparePipelinedCall reads the keys of current, and writes those that are not in its sharedKeys.
func (a *attempt) preparePipelinedCall(call *pb.Call, current *step) {
	a.prepareCommitCall(call)
	a.IsPipelined, a.pipeline.deltas = true, map[string]int64{}
	a.prepareLockCall(call, current)
	call.Keys, call.Exclusive = nil, nil
	locks := a.Locks[len(a.Locks)-len(current.keys):]
	a.bufferedWriteCount = len(a.Writes)
	for index := range locks {
		first := &pb.Step{Kind: pb.StepKind_STEP_KIND_READ, Key: []byte(locks[index].Key)}
		if increment, isSelected := a.selectIncrement(current, &locks[index]); isSelected {
			first = a.addIncrementStep(&locks[index], increment)
		}
		call.Steps = append(call.Steps, first)
	}
	if key := drawElement(a.random, locks).Key; current.hasCondition && a.findWrite(key) == nil {
		a.pipeline.absentKey = key
		call.Steps = append(call.Steps, &pb.Step{Kind: pb.StepKind_STEP_KIND_EXPECT_ABSENT, Key: []byte(key)})
	}
	for _, lock := range locks {
		if lock.Mode == model.Exclusive && a.findWrite(lock.Key) == nil {
			call.Steps, a.primaryKey = append(call.Steps, a.addWriteStep(lock.Key, current.prefersAdds)), lock.Key
		}
	}
	if current.namesPrimary && len(a.Writes) > 0 {
		a.primaryKey = drawElement(a.random, a.Writes).Key
		call.PrimaryKey = []byte(a.primaryKey)
		a.coverage[counterNamedPrimaries]++
	}
}

func (a *attempt) addWriteStep(key string, prefersAdd bool) *pb.Step {
	if !a.mayHaveLargeValue(key) && (prefersAdd || a.random.drawBool(50)) {
		a.Writes, a.pipeline.deltas[key] = append(a.Writes, model.Write{Key: key}), a.rows.nextInstant()<<deltaShift
		return &pb.Step{Kind: pb.StepKind_STEP_KIND_ADD, Key: []byte(key), Delta: a.pipeline.deltas[key]}
	}
	value := a.drawValue(key)
	a.Writes = append(a.Writes, model.Write{Key: key, Value: value})
	if !value.Exists {
		return &pb.Step{Kind: pb.StepKind_STEP_KIND_DELETE, Key: []byte(key)}
	}
	return &pb.Step{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte(key), Value: value.Data}
}

func (a *attempt) findWrite(key string) *model.Write {
	if index := slices.IndexFunc(a.Writes, func(write model.Write) bool { return write.Key == key }); index >= 0 {
		return &a.Writes[index]
	}
	return nil
}

// reserveID gives a first call the ID with which it can be looked up or abandoned.
func (a *attempt) reserveID(call *pb.Call) model.TxnID {
	reserved := a.connection.session.ReserveIDs()
	call.TxnSequence = reserved.GetFirstSequence()
	return model.TxnID{Sequence: reserved.GetFirstSequence(), Coordinator: reserved.GetCoordinator()}
}

// handlePipelinedRows records the stored values that the leading read steps returned.
func (a *attempt) handlePipelinedRows(values []model.Value) {
	for index := range min(len(a.steps[0].keys), len(values)) { // A failed increment ends them.
		lock := &a.Locks[len(a.Locks)-len(a.steps[0].keys)+index]
		if lock.Mode != model.Increment && !slices.ContainsFunc(a.Writes[:a.bufferedWriteCount], func(write model.Write) bool { return write.Key == lock.Key }) {
			lock.Granted, lock.Value, lock.EndTime = true, values[index], a.getUnixMicroseconds()
			a.applyDelta(lock.Key, lock.Value)
		}
	}
}

// applyDelta completes the write of key, if that is an add.
func (a *attempt) applyDelta(key string, stored model.Value) {
	if delta, isAdd := a.pipeline.deltas[key]; isAdd {
		a.findWrite(key).Value = model.Value{Data: strconv.AppendInt(nil, parseNumber(stored)+delta, 10), Exists: true}
	}
}

// subtractDelta is the inverse of applyDelta. isPossible is false if no add of the attempt can have given sum.
func (a *attempt) subtractDelta(key string, sum model.Value) (operand model.Value, isPossible bool) {
	delta, isAdd := a.pipeline.deltas[key]
	number := parseNumber(sum)
	if number > delta {
		operand = model.Value{Data: strconv.AppendInt(nil, number-delta, 10), Exists: true}
	}
	return operand, isAdd && number >= delta
}

// convertToPipelined merges some last lock steps, or all, with the commit that follows them.
func (c *client) convertToPipelined(steps []step) []step {
	firstIndex := c.random.IntN(2) * c.random.IntN(len(steps)-1)
	for index := range steps {
		if steps[index].scan != nil {
			firstIndex = max(firstIndex, index+1)
		}
	}
	merged := steps[firstIndex]
	merged.operation, merged.keys, merged.hasCondition = pb.Operation_OPERATION_COMMIT_STEPS, nil, c.random.drawBool(15)
	merged.namesPrimary = c.random.drawBool(50)
	if c.plan.features.contains(featureIncrements) {
		merged.incrementPercent = 80
	}
	for _, lock := range steps[firstIndex : len(steps)-1] {
		merged.keys = append(merged.keys, lock.keys...)
		if lock.operation == pb.Operation_OPERATION_LOCK_SHARED {
			merged.sharedKeys = slices.Concat(merged.sharedKeys, lock.keys)
		}
	}
	return append(steps[:firstIndex], merged)
}
