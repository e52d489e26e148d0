package workload

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The workloads of this file congest some rows. Their bystander stream must keep its rate and latency, however keys are spelled.
const bystanderStream = "bystander"

// keyFormat is the spelling of a workload's keys.
type keyFormat string

func readKeyFormat(p *parameters) keyFormat {
	return keyFormat(p.getChoice("key_format", "table-first", "common-prefix", "row-first", "hashed"))
}

func (f keyFormat) makeKey(s *scenario, table string, index int) string {
	switch row := s.findPartRow(index); f {
	case "common-prefix":
		return fmt.Sprintf("prod/%s/%s/%d", s.table, table, row)
	case "row-first":
		return fmt.Sprintf("%d:%s:%s", row, table, s.table)
	case "hashed":
		return fmt.Sprintf("%016x", xxhash.Sum64String(fmt.Sprintln(s.table, table, row)))
	default:
		return fmt.Sprintf("%s/%s/%d", table, s.table, row)
	}
}

// addBystanders adds transfers between rowCount rows of table, from firstRow.
func addBystanders(g *Generator, format keyFormat, share float64, table string, firstRow, rowCount int) {
	g.addStream(stream{name: bystanderStream, share: share, isPoisson: true, build: func(s *scenario) {
		for _, row := range s.drawSortedRows(rowCount, 2) {
			s.addLock(format.makeKey(s, table, firstRow+row), model.Exclusive)
		}
		s.emitUpdate(0)
	}})
}

func (s *scenario) drawSortedRows(rowCount, drawnCount int) []int {
	_, rows := accessPattern{rows: zipf{count: rowCount}, writeCount: drawnCount}.drawRows(s.random)
	slices.Sort(rows)
	return rows
}

func addHeldFeeRow(g *Generator, p *parameters) {
	const customerCount, feeRowCount, bookingShare = 2000, 8, 0.5
	format := readKeyFormat(p)
	g.addStream(stream{name: "booking", share: bookingShare, isPoisson: true, build: func(s *scenario) {
		s.addLock(format.makeKey(s, "customer", s.random.IntN(customerCount)), model.Exclusive)
		s.addLock(format.makeKey(s, "fee", s.random.IntN(feeRowCount)), model.Exclusive)
		s.emitUpdate(0)
	}})
	addBystanders(g, format, 1-bookingShare, "customer", customerCount, customerCount)
	addStall(g, p, 15*time.Second, func(s *scenario) string { return format.makeKey(s, "fee", 0) })
}

func addSlowSettlements(g *Generator, p *parameters) {
	const accountCount, lockCount, settlementShare, otherAccountCount = 400, 4, 0.1, 100_000
	format, stepTime := readKeyFormat(p), p.getDuration("step", 50*time.Millisecond, 0)
	g.addStream(stream{name: "settlement", share: settlementShare, isPoisson: true, build: func(s *scenario) {
		for _, row := range s.drawSortedRows(accountCount, lockCount) {
			s.addLock(format.makeKey(s, "account", row), model.Exclusive)
			s.addSleep(stepTime)
		}
		s.emitTransfer(0, settlement)
	}})
	addBystanders(g, format, 1-settlementShare, "account", accountCount, otherAccountCount)
}

func addTenantOrders(g *Generator, p *parameters) {
	const tenantCount, letterCount, orderShare, otherRowCount = 200, 26, 0.5, 100_000
	format, access := readKeyFormat(p), readAccessPattern(p, readWriteDefaults.access)
	g.addStream(stream{name: "order", share: orderShare, isPoisson: true, build: func(s *scenario) {
		tenant := s.random.IntN(tenantCount)
		s.addLock(format.makeKey(s, fmt.Sprintf("%c%c-freight", 'a'+tenant/letterCount, 'a'+tenant%letterCount), s.number), model.Exclusive)
		access.addLocks(s, func(row int) string { return format.makeKey(s, "stock", row) })
		s.emitUpdate(0)
	}})
	addBystanders(g, format, 1-orderShare, "stock", access.rows.count, otherRowCount)
	addStall(g, p, readWriteDefaults.stall, func(s *scenario) string { return format.makeKey(s, "stock", 0) })
}

func addHotRowReads(g *Generator, p *parameters) {
	const readerShare, customerCount = 0.15, 100_000
	format, hold := readKeyFormat(p), p.getDuration("hold", time.Millisecond, 0)
	g.addStream(stream{name: "writer", share: 1 - readerShare, isPoisson: true, build: func(s *scenario) {
		s.addLock(format.makeKey(s, "customer", s.random.IntN(customerCount)), model.Exclusive)
		s.addLock(format.makeKey(s, "total", 0), model.Exclusive)
		s.addSleep(hold)
		s.emitUpdate(0)
	}})
	g.addStream(stream{name: bystanderStream, share: readerShare, isPoisson: true, build: func(s *scenario) {
		s.addLock(format.makeKey(s, "total", 0), model.Shared)
		s.emitMember(0, booking)
	}})
}
