package lockreplay

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// minSlowHoldTime is the age from which a grant lets others pass, according to docs/contention.md.
const minSlowHoldTime = model.Timestamp(50 * time.Millisecond)

// writerList has the exclusive waits of a lock, and some that have ended.
type writerList []queuedWriter

type queuedWriter struct {
	entry *txnEntry
	wait  *waitEdge
}

func (w queuedWriter) hasEnded() bool { return w.entry.wait != w.wait }

// addWriter adds the new wait of entry, if it is exclusive. It takes amortized constant time.
func (l *rowLock) addWriter(entry *txnEntry) {
	if entry.wait.mode != model.Exclusive {
		return
	}
	if len(l.writers) > 2*l.waiterCount {
		l.writers = slices.DeleteFunc(l.writers, queuedWriter.hasEnded)
	}
	l.writers = append(l.writers, queuedWriter{entry, entry.wait})
}

// checkPassing checks the grant e of lock, which did not come from the head of the queue. Only a slow holder from before
// every waiting writer allows it, and no waiting upgrade does. Otherwise readers could starve a writer, or deadlock with it (P9).
func (p *shardPartition) checkPassing(lock *rowLock, e *event) {
	if lock.writers = slices.DeleteFunc(lock.writers, queuedWriter.hasEnded); len(lock.writers) == 0 {
		return
	}
	first := lock.writers[0].wait
	for _, writer := range lock.writers {
		if writer.entry.findGrant(lock) != nil {
			p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P9, []model.TxnID{e.txn, writer.wait.txn},
				"shard %d granted key %q to %s at timestamp %d, ahead of the upgrade of %s", e.shard, e.key, e.txn, e.Timestamp, writer.wait.txn))
			return
		}
		if writer.wait.since < first.since {
			first = writer.wait
		}
	}
	if !slices.ContainsFunc(lock.holders, func(g *grant) bool {
		return g.mode == e.mode && g.since < first.since && g.since+minSlowHoldTime <= e.Timestamp
	}) {
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P9, []model.TxnID{e.txn, first.txn},
			"shard %d granted key %q to %s at timestamp %d, ahead of the writer %s, which no earlier slow holder blocked",
			e.shard, e.key, e.txn, e.Timestamp, first.txn))
	}
}
