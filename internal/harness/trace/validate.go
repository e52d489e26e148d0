package trace

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/edgechase/edgechase/internal/base/model"
)

// stepFieldNames is indexed by the bit number of a stepField.
var stepFieldNames = [...]string{
	"key", "mode", "timeout_us", "cancel_after_us", "delta", "duration_us", "name", "parties", "value_bytes", "insert", "minimum", "maximum",
}

var fieldsByOp = [len(opNames)]struct{ required, optional stepField }{
	OpLock:         {required: fieldKey | fieldMode, optional: fieldTimeout | fieldCancelAfter},
	OpAdd:          {required: fieldKey | fieldDelta, optional: fieldValueBytes | fieldInsert},
	OpIncrement:    {required: fieldKey | fieldDelta, optional: fieldMinimum | fieldMaximum},
	OpExpectExists: {required: fieldKey},
	OpSleep:        {required: fieldDuration},
	OpBarrier:      {required: fieldName | fieldParties},
}

func (f stepField) getFirstName() string { return stepFieldNames[bits.TrailingZeros16(uint16(f))] }

func validateStepFields(op Op, fields stepField) error {
	if op == 0 {
		return errors.New("op: required field is missing")
	}
	expected := fieldsByOp[op]
	if missing := expected.required &^ fields; missing != 0 {
		return fmt.Errorf("%s: required field of op %q is missing", missing.getFirstName(), op)
	}
	if extra := fields &^ (expected.required | expected.optional); extra != 0 {
		return fmt.Errorf("%s: op %q has no such field", extra.getFirstName(), op)
	}
	return nil
}

func validateTransaction(transaction *Transaction) error {
	if transaction.ID == "" {
		return errors.New("id: required field is missing")
	}
	if len(transaction.Steps) == 0 {
		return errors.New("steps: required field is missing or empty")
	}
	lockCount := 0
	for index := range transaction.Steps {
		op := transaction.Steps[index].Op
		if isLast := index == len(transaction.Steps)-1; isLast != (op == OpCommit || op == OpRollback) {
			return fmt.Errorf("steps[%d].op: found %q; the last step, and no other, must be commit or rollback", index, op)
		}
		if op == OpLock || op == OpIncrement {
			lockCount++
		}
	}
	if lockCount > model.MaxTxnLocks {
		return fmt.Errorf("steps: %d lock steps exceed the limit of %d", lockCount, model.MaxTxnLocks)
	}
	return validateReferences(transaction.Steps)
}

// validateReferences checks each step against the steps before it.
func validateReferences(steps []Step) error {
	lockModes, barrierNames, lastAdds := map[string]model.Mode{}, map[string]bool{}, map[string]*Step{}
	for index := range steps {
		switch step := &steps[index]; {
		case step.Op == OpLock:
			lockModes[step.Key] = max(lockModes[step.Key], step.Mode)
		case step.Op == OpExpectExists && (lockModes[step.Key] == 0 || lastAdds[step.Key] != nil):
			return fmt.Errorf("steps[%d].key: expect_exists of %q must follow a lock on it, and precede any add to it", index, step.Key)
		case step.Op == OpAdd && lockModes[step.Key] != model.Exclusive:
			return fmt.Errorf("steps[%d].key: add to %q needs an earlier exclusive lock on it", index, step.Key)
		case step.Op == OpAdd && lastAdds[step.Key] != nil && (step.IsInsert || lastAdds[step.Key].IsInsert):
			return fmt.Errorf("steps[%d].key: an insert of %q must be the only add to it", index, step.Key)
		case step.Op == OpAdd:
			lastAdds[step.Key] = step
		case step.Op == OpBarrier && barrierNames[step.Key]:
			return fmt.Errorf("steps[%d].name: the transaction already uses barrier %q", index, step.Key)
		case step.Op == OpBarrier:
			barrierNames[step.Key] = true
		}
	}
	return nil
}
