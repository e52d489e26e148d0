package backup

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// progressBatchRows is the number of rows between two updates of a Progress by one goroutine.
const progressBatchRows = 4096

// Progress writes the current step and its row count once a second, unless the step is empty.
type Progress struct {
	output   io.Writer
	step     atomic.Pointer[string]
	rowCount atomic.Int64
}

// StartProgress reports to output, which must be safe for concurrent use, until stop is called.
func StartProgress(output io.Writer) (progress *Progress, stop func()) {
	progress = &Progress{output: output}
	progress.startStep("starting")
	stopped, start := make(chan struct{}), time.Now()
	go func() {
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
				if step := *progress.step.Load(); step != "" {
					progress.reportLine("%4.0f s  %s: %d done", time.Since(start).Seconds(), step, progress.rowCount.Load())
				}
			}
		}
	}()
	return progress, func() { stopped <- struct{}{} }
}

func (p *Progress) reportLine(format string, arguments ...any) {
	fmt.Fprintf(p.output, format+"\n", arguments...)
}

func (p *Progress) startStep(step string) {
	p.step.Store(&step)
	p.rowCount.Store(0)
}

// reportRow takes the number of a goroutine's latest row, from 1. It returns an error once ctx has ended.
func (p *Progress) reportRow(ctx context.Context, rowNumber int64) error {
	if rowNumber%progressBatchRows != 0 {
		return nil
	}
	p.rowCount.Add(progressBatchRows)
	return context.Cause(ctx)
}

// reportCounted follows each row or request record of a file.
func (p *Progress) reportCounted(ctx context.Context, key []byte, counted Totals) error {
	if model.IsRequestRecordKey(key) {
		return context.Cause(ctx)
	}
	return p.reportRow(ctx, counted.RowCount)
}

// finishFile adds the rows that reportRow has not counted, of a file with rowCount rows.
func (p *Progress) finishFile(rowCount int64) { p.rowCount.Add(rowCount % progressBatchRows) }

// discardFile removes the rows that reportRow has counted, of a file with rowCount rows.
func (p *Progress) discardFile(rowCount int64) { p.rowCount.Add(rowCount%progressBatchRows - rowCount) }
