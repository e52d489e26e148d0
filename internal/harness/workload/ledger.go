package workload

import (
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

// ledger has transfers among skewed accounts, and batches that hold uniformly chosen ones.
type ledger struct {
	// accounts is this part's share of the table.
	accounts       zipf
	feeShare       float64
	documentBytes  int
	batchSize      int
	batchHold      time.Duration
	usesIncrements bool
	// minimum, unless it is nil, bounds the balance after a debit.
	minimum *int64
}

func addLedger(g *Generator, p *parameters) {
	l := &ledger{
		accounts: zipf{count: p.getInt("rows", defaultRowCount, 1, maxRowCount) / g.part.Count(), exponent: p.getFloat("skew", 0.99, 0, 2)},
		feeShare: p.getFloat("fee_share", 0.05, 0, 1), documentBytes: p.getInt("document_bytes", 1000, minValueBytes, model.MaxValueBytes),
		batchSize: p.getInt("batch", 500, minLockCount, model.MaxTxnLocks), batchHold: p.getDuration("hold", 2*time.Second, 0),
	}
	l.usesIncrements = p.getChoice("step", "increment", "add") == "increment"
	if creditLimit := p.getInt("credit_limit", 0, 0, math.MaxInt32); creditLimit > 0 {
		if l.minimum = new(-int64(creditLimit)); !l.usesIncrements {
			p.addError("parameter credit_limit needs step=increment")
		}
	}
	g.hasIncrements = l.usesIncrements
	if l.accounts.count < l.batchSize {
		p.addError("parameter rows gives each part %d accounts; expected at least batch, which is %d", l.accounts.count, l.batchSize)
	}
	partBatchRate := p.getFloat("batch_rate", 2, 0, maxRate) / float64(g.part.Count())
	g.addStream(stream{name: "transfer", share: 1, isPoisson: true, build: l.buildTransfer})
	g.addStream(stream{name: "batch", share: partBatchRate / g.rate, build: l.buildBatch})
}

// buildTransfer locks the accounts in the order in which they are drawn, so adds between hot accounts can deadlock.
func (l *ledger) buildTransfer(s *scenario) {
	receiptKey := s.makePrivateKey(int(s.seed), false) // Runs with different seeds can share a table.
	s.addLock(receiptKey, model.Exclusive)
	s.addStep(trace.Step{Op: trace.OpAdd, Key: receiptKey, ValueBytes: l.documentBytes, IsInsert: true})
	rows := drawDistinctRows(s, l.accounts, minLockCount)
	debitKey, creditKey := s.makePartKey(rows[0]), s.makePartKey(rows[1])
	amount, fee := 1+s.random.Int64N(maxAmount), int64(0)
	if s.random.Float64() < l.feeShare {
		fee = 1 + s.random.Int64N(maxAmount)
	}
	l.addChange(s, trace.Step{Key: debitKey, Delta: -amount - fee, Minimum: l.minimum})
	l.addChange(s, trace.Step{Key: creditKey, Delta: amount})
	if fee > 0 {
		feeKey := string(appendNumbered(s.startKey(s.shardCount/2), "fee", s.part.Index())) // The hottest accounts are on the first shards.
		l.addChange(s, trace.Step{Key: feeKey, Delta: fee})
	}
	s.emitMember(0, booking)
}

// addChange adds step as an increment, or as a lock and an add.
func (l *ledger) addChange(s *scenario, step trace.Step) {
	if step.Op = trace.OpIncrement; !l.usesIncrements {
		s.addLock(step.Key, model.Exclusive)
		step.Op = trace.OpAdd
	}
	s.addStep(step)
}

// HasIncrements reports whether any transaction has an increment step.
func (g *Generator) HasIncrements() bool { return g.hasIncrements }

func (l *ledger) buildBatch(s *scenario) {
	for _, row := range slices.Sorted(slices.Values(drawDistinctRows(s, zipf{count: l.accounts.count}, l.batchSize))) {
		s.addLock(s.makePartKey(row), model.Exclusive)
	}
	s.addSleep(l.batchHold)
	s.member.BatchLocks, s.keepsNumbers = true, l.usesIncrements
	s.emitTransfer(0, settlement)
}

func drawDistinctRows(s *scenario, distribution zipf, count int) []int {
	rows := make([]int, 0, count)
	for len(rows) < count {
		if row := distribution.drawIndex(s.random); !slices.Contains(rows, row) {
			rows = append(rows, row)
		}
	}
	return rows
}
