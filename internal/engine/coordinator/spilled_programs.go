package coordinator

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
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

func (d *pipelineDriver) spillProgram(txn *transaction) {
	p := txn.pipeline.program
	byteCount := p.estimateBytes()
	for index := range int32(len(p.rows)) {
		requireExclusiveMode(txn, index)
	}
	p.spilled = spilledProgram{byteCount: byteCount, file: d.locks.writeSpillFile(txn, p.encoded, byteCount)}
	p.unloadSteps()
	txn.call.targetAllKeys() // To prepare ahead would need the program.
	d.locks.spillKeys(txn)
}

// writeSpillFile counts byteCount as a commit until data is written. That waits for no client, so it may block the call's input.
func (d *lockDriver) writeSpillFile(txn *transaction, data []byte, byteCount int) loop.SpillFile {
	backlog := txn.share().backlogShare.backlog
	backlog.addCommit(byteCount)
	return d.context.WriteSpillFile(data, func(err error) {
		if backlog.removeCommit(byteCount); err != nil && (txn.lifecycle.isDelayed() || txn.lifecycle.isLocking()) {
			d.txns.fail(txn, makeSpillEnding(err))
		}
	})
}

// makeSpillReader returns a callback that passes a file's data to useData, unless the call of read has ended. Any error ends it.
func (d *lockDriver) makeSpillReader(read deferredRead, useData func(data []byte) error) func([]byte, error) {
	return func(data []byte, err error) {
		if read.hasEnded() {
			return
		}
		if err == nil {
			err = useData(data)
		}
		if err != nil {
			d.txns.fail(read.txn, makeSpillEnding(err))
		}
	}
}

// loadProgram continues the call of read, which is in deferralQueued.
func (d *lockDriver) loadProgram(read deferredRead) {
	p := read.txn.pipeline.program
	p.spilled.file.Read(d.makeSpillReader(read, func(data []byte) error {
		p.encoded = data
		p.decodeCall()
		d.repeatRead(read.txn)
		return nil
	}))
}

func makeSpillEnding(cause error) ending {
	return ending{outcome: model.OutcomeUnavailable, detail: fmt.Sprintf(
		"pending calls exceed %d bytes of memory, and the node cannot keep this one on its disk: %v", memorybudget.PendingCalls.GetBytes(), cause)}
}
