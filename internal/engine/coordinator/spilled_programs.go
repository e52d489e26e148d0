package coordinator

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// spilledProgram is the file of a pipelined call that exceeds the programBudget. The call takes all its locks
// without its program, so that the detector sees its waits. It then loads the program in the window of the valueBudget.
type spilledProgram struct {
	// file is nil unless the call is spilled.
	file      loop.SpillFile
	byteCount int
}

// needsLoad accepts nil.
func (p *stepProgram) needsLoad() bool { return p != nil && p.spilled.file != nil && p.encoded == nil }

// unloadSteps accepts nil, and does nothing unless the call is spilled.
func (p *stepProgram) unloadSteps() {
	if p != nil && p.spilled.file != nil {
		*p = stepProgram{spilled: p.spilled}
	}
}

// spillProgram counts the program as a commit until it is written. That waits for no client, so it may block the call's input.
func (d *pipelineDriver) spillProgram(txn *transaction) {
	p, backlog := txn.pipeline.program, txn.backlogShare.backlog
	byteCount := p.estimateBytes()
	backlog.addCommit(byteCount)
	p.spilled = spilledProgram{byteCount: byteCount, file: d.locks.context.WriteSpillFile(p.encoded, func(err error) {
		if backlog.removeCommit(byteCount); err != nil && (txn.lifecycle.isDelayed() || txn.lifecycle.isLocking()) {
			d.txns.fail(txn, makeSpillEnding(err))
		}
	})}
	p.unloadSteps()
	txn.call.targetAllKeys() // To prepare ahead would need the program.
}

// loadProgram continues the call of read, which is in deferralQueued.
func (d *lockDriver) loadProgram(read deferredRead) {
	p := read.txn.pipeline.program
	p.spilled.file.Read(func(data []byte, err error) {
		switch {
		case read.hasEnded():
		case err != nil:
			d.txns.fail(read.txn, makeSpillEnding(err))
		default:
			p.encoded = data
			p.decodeCall()
			d.repeatRead(read.txn)
		}
	})
}

func makeSpillEnding(cause error) ending {
	return ending{outcome: model.OutcomeUnavailable, detail: fmt.Sprintf(
		"pending pipelined calls exceed %d bytes of memory, and the node cannot keep this one on its disk: %v", maxProgramBytes, cause)}
}
