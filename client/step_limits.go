package client

import "cmp"

// stepEffect is what the steps of one call do to one row.
type stepEffect struct {
	mode LockMode
	// writeBytes is 0 unless a step writes the row.
	writeBytes int
}

// getLockMode returns the mode in which the step may need its row.
func (s *Step) getLockMode() LockMode {
	if s.Kind == StepRead || s.Kind == StepExpect || s.Kind == StepExpectAbsent || s.Kind == StepExpectExists {
		return Shared
	}
	return Exclusive
}

// getMinWriteBytes counts one digit for the sum of an Add, which only the node knows.
func (s *Step) getMinWriteBytes() int {
	switch s.Kind {
	case StepPut:
		return len(s.Key) + len(s.Value)
	case StepDelete:
		return len(s.Key)
	case StepAdd, StepIncrement:
		return len(s.Key) + 1
	default:
		return 0
	}
}

// checkStepTotals returns an error if steps take a transaction over MaxTxnLocks or MaxTxnWriteBytes.
// It has requested lockCount locks, and has writeBytes of buffered writes in held.
func checkStepTotals(steps []Step, held *rowSet, lockCount, writeBytes int) error {
	maxWriteBytes := writeBytes
	for index := range steps {
		maxWriteBytes += steps[index].getMinWriteBytes()
	}
	if lockCount+len(steps) <= MaxTxnLocks && maxWriteBytes <= MaxTxnWriteBytes {
		return nil
	}
	effects := map[string]stepEffect{}
	for index := range steps {
		step, earlier := &steps[index], effects[steps[index].Key]
		effects[step.Key] = stepEffect{max(earlier.mode, step.getLockMode()), cmp.Or(step.getMinWriteBytes(), earlier.writeBytes)}
	}
	for key, effect := range effects {
		if !held.isHeld(key, effect.mode) {
			lockCount++
		}
		if effect.writeBytes > 0 {
			writeBytes += effect.writeBytes - held.find(key).getWriteBytes()
		}
	}
	return cmp.Or(
		checkLimit("transaction lock count", lockCount, MaxTxnLocks),
		checkLimit("transaction write size in bytes", writeBytes, MaxTxnWriteBytes),
	)
}
