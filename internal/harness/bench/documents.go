package bench

import (
	"sync"
	"sync/atomic"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

// documentBuffers is shared because only committing attempts need a buffer, and most open attempts wait for a lock.
var documentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encodeWrites returns the writes to send, which are valid until releaseDocuments. The record keeps only their balances.
func (e *execution) encodeWrites() []client.Write {
	attempt := &e.record
	attempt.encodeWrites()
	e.loop.writes = e.loop.writes[:0]
	for index, changed := range attempt.changes {
		value := attempt.Writes[index].Value.Data
		if changed.valueBytes > 0 {
			value = e.encodeDocument(changed.key, changed.newValue, changed.valueBytes)
		}
		e.loop.writes = append(e.loop.writes, client.Write{Key: changed.key, Row: client.Row{Value: value, Exists: true}})
	}
	return e.loop.writes
}

// encodeDocument returns a value that is valid until releaseDocuments.
func (e *execution) encodeDocument(key string, balance int64, sizeBytes int) []byte {
	if e.documents == nil {
		e.documents, _ = documentBuffers.Get().(*[]byte)
	}
	start := len(*e.documents)
	*e.documents = document.Append(*e.documents, key, balance, sizeBytes)
	return (*e.documents)[start:]
}

func (e *execution) releaseDocuments() {
	if e.documents != nil {
		*e.documents = (*e.documents)[:0]
		documentBuffers.Put(e.documents)
		e.documents = nil
	}
}

// releaseCopiedDocuments follows a commit call. An AsyncTxn has copied its values, so the next commit can use the same cached buffer.
func (e *execution) releaseCopiedDocuments() {
	if _, hasCopy := e.txn.(clusterTxn); hasCopy {
		e.releaseDocuments()
	}
}

func updatesDocument(step trace.Step) bool { return step.ValueBytes > 0 && !step.IsInsert }

// appendAddSteps appends the steps with which a node runs add. Their values are valid until releaseDocuments.
func (e *execution) appendAddSteps(steps []client.Step, add *trace.Step) []client.Step {
	if add.IsInsert {
		steps = append(steps, client.ExpectAbsent(add.Key))
	}
	if add.ValueBytes > 0 {
		return append(steps, client.Put(add.Key, e.encodeDocument(add.Key, add.Delta, add.ValueBytes)))
	}
	return append(steps, client.Add(add.Key, add.Delta))
}

// callLimit keeps the values that one lock call returns within model.MaxReadBytes. It is safe for concurrent use.
type callLimit struct{ largestValueBytes atomic.Int64 }

func (l *callLimit) observeValue(sizeBytes int) {
	for largest := l.largestValueBytes.Load(); int64(sizeBytes) > largest; largest = l.largestValueBytes.Load() {
		l.largestValueBytes.CompareAndSwap(largest, int64(sizeBytes))
	}
}

// truncateSteps returns the leading steps whose locks fit in one call, if no row is larger than those observed.
func (l *callLimit) truncateSteps(steps []trace.Step) []trace.Step {
	remainingCount := model.MaxReadBytes / max(l.largestValueBytes.Load(), 1)
	for index := range steps {
		if steps[index].Op == trace.OpLock {
			if remainingCount--; remainingCount < 0 {
				return steps[:index]
			}
		}
	}
	return steps
}
