package coordinator

const (
	// maxProgramBytes of a loop's pending pipelined calls stop the classes that have over maxExemptClassBytes of them from beginning transactions.
	maxProgramBytes     = 256 << 20
	maxExemptClassBytes = 1 << 20
	// Limits.MaxOpenTransactions bounds the programs of up to maxUnchargedProgramBytes.
	maxUnchargedProgramBytes = 4 << 10
	// programElementBytes is the approximate memory of a decoded step or write, without its data.
	programElementBytes = 256
)

// programBudget bounds the steps and writes of pending pipelined calls. They cannot be discarded, and to stop reading their stream
// could block the holder that they wait for. So it refuses new transactions, which have no lock, also those that begin with a small call.
// The further calls of open transactions become a spilledProgram.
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

// tryAddProgram reports whether program may stay in memory.
func (b *programBudget) tryAddProgram(program *stepProgram, className string) bool {
	byteCount := program.estimateBytes()
	if byteCount <= maxUnchargedProgramBytes {
		return true
	}
	if b.shouldRefuse(className) || b.totalBytes > 2*maxProgramBytes {
		return false
	}
	if b.bytesByClass == nil {
		b.bytesByClass = map[string]int{}
	}
	program.charge = programCharge{className, byteCount}
	b.totalBytes += byteCount
	b.bytesByClass[className] += byteCount
	return true
}

// removeProgram accepts nil.
func (b *programBudget) removeProgram(program *stepProgram) {
	if program != nil && program.spilled.file != nil {
		program.spilled.file.Delete()
		program.spilled = spilledProgram{}
	}
	if program == nil || program.charge.byteCount == 0 {
		return
	}
	charge := program.charge
	program.charge, b.totalBytes = programCharge{}, b.totalBytes-charge.byteCount
	if b.bytesByClass[charge.className] -= charge.byteCount; b.bytesByClass[charge.className] == 0 {
		delete(b.bytesByClass, charge.className)
	}
}

func (b *programBudget) shouldRefuse(className string) bool {
	return b.totalBytes > maxProgramBytes && b.bytesByClass[className] > maxExemptClassBytes
}
