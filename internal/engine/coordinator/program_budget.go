package coordinator

import "github.com/edgechase/edgechase/internal/base/memorybudget"

const (
	// Above memorybudget.PendingCalls, the classes that have over maxExemptClassBytes of them begin no transactions.
	maxExemptClassBytes = 1 << 20
	// Limits.MaxOpenTransactions bounds the programs of up to maxUnchargedProgramBytes.
	maxUnchargedProgramBytes = 4 << 10
	// programElementBytes is the approximate memory of a decoded step or write, without its data.
	programElementBytes = 256
)

// programBudget bounds the keys, steps and writes of pending calls. They cannot be discarded, and to stop reading their stream
// could block the holder that they wait for. So it refuses new transactions, which have no lock, also those that begin with a small call.
// The further calls of open transactions move to files: see spilledProgram and largeKeyList.
type programBudget struct {
	totalBytes   int
	bytesByClass map[string]int
}

// programCharge is one call's part of a programBudget.
type programCharge struct {
	className string
	byteCount int
}

func (p *stepProgram) estimateBytes() int {
	return len(p.encoded) + programElementBytes*(len(p.call.GetSteps())+len(p.call.GetWrites()))
}

// tryAddProgram reports whether program may stay in memory, with the keys of its call.
func (b *programBudget) tryAddProgram(program *stepProgram, className string) (isAdded bool) {
	program.charge, isAdded = b.tryCharge(program.estimateBytes(), className)
	return isAdded
}

// tryCharge reports whether byteCount bytes may stay in memory.
func (b *programBudget) tryCharge(byteCount int, className string) (programCharge, bool) {
	if byteCount <= maxUnchargedProgramBytes {
		return programCharge{}, true
	}
	if b.shouldRefuse(className) || b.totalBytes > 2*memorybudget.PendingCalls.GetBytes() {
		return programCharge{}, false
	}
	if b.bytesByClass == nil {
		b.bytesByClass = map[string]int{}
	}
	b.totalBytes += byteCount
	b.bytesByClass[className] += byteCount
	return programCharge{className, byteCount}, true
}

// removeProgram accepts nil.
func (b *programBudget) removeProgram(program *stepProgram) {
	if program == nil {
		return
	}
	if program.spilled.file != nil {
		program.spilled.file.Delete()
	}
	b.removeCharge(program.charge)
	program.charge, program.spilled = programCharge{}, spilledProgram{}
}

func (b *programBudget) removeCharge(charge programCharge) {
	if charge.byteCount == 0 {
		return
	}
	b.totalBytes -= charge.byteCount
	if b.bytesByClass[charge.className] -= charge.byteCount; b.bytesByClass[charge.className] == 0 {
		delete(b.bytesByClass, charge.className)
	}
}

func (b *programBudget) shouldRefuse(className string) bool {
	return b.totalBytes > memorybudget.PendingCalls.GetBytes() && b.bytesByClass[className] > maxExemptClassBytes
}
