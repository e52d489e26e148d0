package bench

import (
	"github.com/go-faster/jx"

	"github.com/edgechase/edgechase/internal/base/model"
)

// resultsWriter writes one JSON line per transaction.
type resultsWriter struct {
	output *outputFile
	// origin is the start of the run in Unix microseconds.
	origin int64
	line   jx.Writer
}

// writeLine leaves errors to the output's close.
func (w *resultsWriter) writeLine(id string, attempts []attemptResult) {
	line := &w.line
	line.Reset()
	line.RawStr(`{"id":`)
	line.Str(id)
	line.RawStr(`,"attempts":[`)
	for index, attempt := range attempts {
		if index > 0 {
			line.Comma()
		}
		line.RawStr(`{"txn_id":"`)
		if attempt.txn != (model.TxnID{}) {
			line.Buf, _ = attempt.txn.AppendText(line.Buf)
		}
		line.RawStr(`","outcome":`)
		line.Str(attempt.outcome.String())
		line.RawStr(`,"start_us":`)
		line.Int64(attempt.startTime - w.origin)
		line.RawStr(`,"end_us":`)
		line.Int64(attempt.endTime - w.origin)
		line.ObjEnd()
	}
	line.RawStr("]}\n")
	_, _ = w.output.Write(line.Buf)
}
