package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/requestrecord"
)

// maxScannedSteps is the step count up to which a linear search finds the steps of one row.
const maxScannedSteps = 16

// stepProgram evaluates the steps of one pipelined call. Its memory is reused for later calls.
type stepProgram struct {
	// call is a copy, whose byte slices point into encoded.
	call    pb.Call
	encoded []byte
	// rows has each distinct key, in the order of its first step. rowIndexes has the row of each step.
	rows       []stepRow
	rowIndexes []int32
	// rowIndexesByKey is nil for a short call.
	rowIndexesByKey map[string]int32
	// primaryKey selects the shard that decides the commit. It is nil if the call writes nothing.
	primaryKey []byte
	// hasIncrements means that a row may have model.Increment mode.
	hasIncrements bool
	charge        programCharge
	spilled       spilledProgram

	// The remaining fields are the output of runSteps.
	results []model.Value
	numbers []byte
	// failure explains why the last of results failed, or is empty.
	failure string
}

type stepRow struct {
	key  []byte
	mode model.Mode
	// change is valid in model.Increment mode.
	change model.BoundedDelta
	// buffered is the last of Call.writes for key, or nil.
	buffered  *pb.Write
	value     model.Value
	isWritten bool
	// isOverwritten means that the row's first step does not depend on its value.
	isOverwritten bool
}

func isWriteStep(kind pb.StepKind) bool {
	return kind == pb.StepKind_STEP_KIND_PUT || kind == pb.StepKind_STEP_KIND_DELETE || isAddition(kind) || kind == requestrecord.StepKind
}

func isAddition(kind pb.StepKind) bool {
	return kind == pb.StepKind_STEP_KIND_ADD || kind == pb.StepKind_STEP_KIND_INCREMENT
}

// omitsValue reports whether the result of a successful step has no value.
func omitsValue(kind pb.StepKind) bool {
	return kind == pb.StepKind_STEP_KIND_PUT || kind == pb.StepKind_STEP_KIND_INCREMENT ||
		kind == pb.StepKind_STEP_KIND_EXPECT || kind == pb.StepKind_STEP_KIND_EXPECT_EXISTS
}

// findPrimaryKey returns the key that call names, or else that of the last step that writes, or else of the first write, or nil.
// It must depend on nothing but call: a client asks only that shard after a lost reply, and repeats a call that it has not committed.
func findPrimaryKey(call *pb.Call) []byte {
	hasSteps := call.GetOperation() != pb.Operation_OPERATION_COMMIT // That operation ignores steps.
	if hasSteps && len(call.GetPrimaryKey()) > 0 {
		return call.GetPrimaryKey()
	}
	for _, step := range slices.Backward(call.GetSteps()) {
		if hasSteps && isWriteStep(step.GetKind()) {
			return step.GetKey()
		}
	}
	if writes := call.GetWrites(); len(writes) > 0 {
		return writes[0].GetKey()
	}
	return nil
}

func checkPrimaryKey(call *pb.Call) ending {
	key := call.GetPrimaryKey()
	if len(key) == 0 ||
		slices.ContainsFunc(call.GetSteps(), func(step *pb.Step) bool { return isWriteStep(step.GetKind()) && bytes.Equal(step.GetKey(), key) }) ||
		slices.ContainsFunc(call.GetWrites(), func(write *pb.Write) bool { return bytes.Equal(write.GetKey(), key) }) {
		return ending{}
	}
	return makeInvalid("primary_key %.64q is not the key of a PUT, DELETE, ADD or INCREMENT step, or of one of writes", key)
}

func checkSteps(steps []*pb.Step) ending {
	if len(steps) == 0 || len(steps) > model.MaxTxnLocks {
		return makeInvalid("call has %d steps; it must have 1 to %d", len(steps), model.MaxTxnLocks)
	}
	for index, step := range steps {
		switch end := checkKey("steps", index, step.GetKey()); {
		case end.outcome != model.OutcomeOpen:
			return end
		case step.GetKind() < pb.StepKind_STEP_KIND_READ || step.GetKind() > pb.StepKind_STEP_KIND_EXPECT_EXISTS:
			return makeInvalid("steps[%d]: kind %d is not defined", index, step.GetKind())
		case len(step.GetValue()) > model.MaxValueBytes:
			return makeInvalid("steps[%d]: value has %d bytes; the limit is %d", index, len(step.GetValue()), model.MaxValueBytes)
		case !isAddition(step.GetKind()) && (step.Minimum != nil || step.Maximum != nil):
			return makeInvalid("steps[%d]: only an ADD or INCREMENT step can have a minimum or maximum", index)
		}
	}
	return ending{}
}

// loadCall requires checkSteps.
func (p *stepProgram) loadCall(call *pb.Call) {
	source := pb.Call{Steps: call.GetSteps(), Writes: call.GetWrites(), PrimaryKey: call.GetPrimaryKey()}
	size := source.SizeVT()
	p.encoded = slices.Grow(p.encoded[:0], size)[:size]
	_, _ = source.MarshalToSizedBufferVT(p.encoded) // It cannot fail with a buffer of that size.
	p.decodeCall()
}

// decodeCall derives the call and its rows from encoded.
func (p *stepProgram) decodeCall() {
	p.call.ResetVT()
	_ = p.call.UnmarshalVTUnsafe(p.encoded)

	p.rows, p.rowIndexes, p.rowIndexesByKey, p.primaryKey, p.failure = p.rows[:0], p.rowIndexes[:0], nil, findPrimaryKey(&p.call), ""
	if p.hasIncrements = false; len(p.call.GetSteps()) > maxScannedSteps {
		p.rowIndexesByKey = map[string]int32{}
	}
	for _, step := range p.call.GetSteps() {
		p.addStep(step)
	}
	for _, write := range p.call.GetWrites() {
		if index := p.findRow(write.GetKey()); index >= 0 {
			if p.rows[index].buffered = write; p.rows[index].mode == model.Increment {
				p.rows[index].mode = model.Exclusive
			}
		}
	}
}

func (p *stepProgram) addStep(step *pb.Step) {
	index := p.findRow(step.GetKey())
	if index < 0 {
		isOverwritten := step.GetKind() == pb.StepKind_STEP_KIND_PUT || step.GetKind() == pb.StepKind_STEP_KIND_DELETE
		index, p.rows = int32(len(p.rows)), append(p.rows, stepRow{key: step.GetKey(), isOverwritten: isOverwritten})
		if p.rowIndexesByKey != nil {
			p.rowIndexesByKey[string(step.GetKey())] = index
		}
	}
	p.rowIndexes = append(p.rowIndexes, index)
	row, mode := &p.rows[index], model.Shared
	if step.GetKind() == pb.StepKind_STEP_KIND_INCREMENT && p.spilled.file == nil { // A spilled call takes its locks without its deltas.
		mode, p.hasIncrements = row.addIncrement(step), true
	} else if isWriteStep(step.GetKind()) || step.GetKind() == pb.StepKind_STEP_KIND_READ_FOR_UPDATE {
		mode = model.Exclusive
	}
	row.mode = row.mode.Combine(mode)
}

// findRow returns -1 if no step has key.
func (p *stepProgram) findRow(key []byte) int32 {
	if p.rowIndexesByKey == nil {
		return int32(slices.IndexFunc(p.rows, func(row stepRow) bool { return bytes.Equal(row.key, key) }))
	}
	if index, exists := p.rowIndexesByKey[string(key)]; exists {
		return index
	}
	return -1
}

// runSteps runs, until one fails, the steps of the leading rows that have storedValues. It reports whether it skipped any other.
func (p *stepProgram) runSteps(storedValues []model.Value) (hasSkipped bool) {
	p.results, p.numbers, p.failure = p.results[:0], p.numbers[:0], ""
	for index, value := range storedValues {
		row := &p.rows[index]
		if row.value, row.isWritten = value, row.buffered != nil; row.isWritten {
			row.value = convertWrite(row.buffered).Value
		}
	}
	for index, step := range p.call.GetSteps() {
		if int(p.rowIndexes[index]) >= len(storedValues) {
			hasSkipped = true
			continue
		}
		row := &p.rows[p.rowIndexes[index]]
		cause := p.runStep(step, row)
		p.results = append(p.results, row.value)
		if cause != "" {
			p.failure = fmt.Sprintf("steps[%d]: key %q %s", p.getCallerIndex(index), model.DescribeKey(string(row.key)), cause)
			break
		}
		if omitsValue(step.GetKind()) {
			p.results[len(p.results)-1].Data = nil
		}
	}
	return hasSkipped
}

// runStep changes row, or returns why step fails.
func (p *stepProgram) runStep(step *pb.Step, row *stepRow) (cause string) {
	switch step.GetKind() {
	case pb.StepKind_STEP_KIND_PUT:
		row.value, row.isWritten = model.Value{Data: step.GetValue(), Exists: true}, true
	case pb.StepKind_STEP_KIND_DELETE:
		row.value, row.isWritten = model.Value{}, true
	case pb.StepKind_STEP_KIND_EXPECT, pb.StepKind_STEP_KIND_EXPECT_EXISTS:
		if !row.value.Exists {
			return "does not exist"
		}
		if step.GetKind() == pb.StepKind_STEP_KIND_EXPECT && !bytes.Equal(row.value.Data, step.GetValue()) {
			return fmt.Sprintf("has value %.40q, expected %.40q", row.value.Data, step.GetValue())
		}
	case pb.StepKind_STEP_KIND_EXPECT_ABSENT:
		if row.value.Exists {
			return "exists"
		}
	case requestrecord.StepKind:
		return claimRecord(row)
	case pb.StepKind_STEP_KIND_ADD:
		return p.addDelta(step, row)
	case pb.StepKind_STEP_KIND_INCREMENT:
		if row.mode != model.Increment {
			return p.addDelta(step, row)
		}
		row.value, row.isWritten = model.Value{Exists: true}, true // The shard has tested it.
	default:
	}
	return ""
}

func (p *stepProgram) addDelta(step *pb.Step, row *stepRow) (cause string) {
	var number int64
	if row.value.Exists {
		var err error
		if number, err = strconv.ParseInt(string(row.value.Data), 10, 64); err != nil {
			return fmt.Sprintf("has value %.40q, which is not a decimal int64", row.value.Data)
		}
	}
	sum := number + step.GetDelta()
	switch {
	case (sum < number) != (step.GetDelta() < 0):
		return fmt.Sprintf("is %d, and adding %d overflows int64", number, step.GetDelta())
	case step.Minimum != nil && sum < step.GetMinimum():
		return fmt.Sprintf("would be %d, below the minimum of %d", sum, step.GetMinimum())
	case step.Maximum != nil && sum > step.GetMaximum():
		return fmt.Sprintf("would be %d, above the maximum of %d", sum, step.GetMaximum())
	}
	start := len(p.numbers)
	p.numbers = strconv.AppendInt(p.numbers, sum, 10)
	row.value, row.isWritten = model.Value{Data: p.numbers[start:], Exists: true}, true
	return ""
}

func (p *stepProgram) countResultBytes() (byteCount int) {
	for _, result := range p.results {
		byteCount += len(result.Data)
	}
	return byteCount
}
