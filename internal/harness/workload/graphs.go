package workload

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// ageInterval separates the arrivals of members whose order of age matters.
const ageInterval = 50 * time.Millisecond

// addDense makes members share random rows, pass a barrier, and then request one row exclusively.
func addDense(g *Generator, p *parameters) {
	memberCount := p.getInt("members", 300, 1, maxMemberCount)
	access := readAccessPattern(p, accessPattern{rows: zipf{count: 50}, readCount: 5, writeCount: 1})
	g.addStream(stream{name: "dense", share: 1, build: func(s *scenario) {
		for range memberCount {
			readRows, writtenRows := access.drawRows(s.random)
			for _, row := range readRows {
				s.addLock(s.makePrivateKey(row, true), model.Shared)
			}
			s.addRetriedBarrier(memberCount)
			s.addLock(s.makePrivateKey(writtenRows[0], true), model.Exclusive)
			s.emitUpdate(0)
		}
	}})
}

// addWideVictims closes several cycles at once, whose members each hold a row on many shards.
func addWideVictims(g *Generator, p *parameters) {
	const maxCycleCount, maxSize = 1000, 100
	cycleCount, size := p.getInt("cycles", 20, 1, maxCycleCount), p.getInt("size", 2, 2, maxSize)
	heldRowCount := p.getInt("held_rows", 400, 1, model.MaxTxnLocks-1)
	g.addStream(stream{name: "wide", share: 1, build: func(s *scenario) {
		for member := range cycleCount * size {
			// Rotation by member puts the rows that close the cycles on different shards.
			makeKey := func(member, index int) string {
				return s.makePrivateKey(member*heldRowCount+(member+index)%heldRowCount, true)
			}
			for index := range heldRowCount {
				s.addLock(makeKey(member, index), model.Exclusive)
			}
			s.addRetriedBarrier(cycleCount * size)
			successorKey := makeKey(member-member%size+(member+1)%size, 0)
			s.addLock(successorKey, model.Exclusive)
			s.addDeposit(successorKey)
			s.member.BatchLocks = true
			s.emitMember(0, booking)
		}
	}})
}

// addHub makes readers share one row and wait for rows of the hub, which then requests the
// shared row and closes a cycle with each. If any reader is older, the hub alone is the proper victim.
func addHub(g *Generator, p *parameters) {
	readerCount := p.getInt("readers", 1000, 1, maxMemberCount)
	olderCount := p.getInt("older_readers", 1, 0, readerCount)
	hubRowCount := p.getInt("held_rows", min(readerCount, model.MaxTxnLocks-1), 1, model.MaxTxnLocks-1)
	closeDelay := p.getDuration("close_delay", lockMargin, 0)
	g.addStream(stream{name: "hub", share: 1, build: func(s *scenario) {
		keys := s.makePrivateKeys(1+hubRowCount, true)
		sharedKey, hubKeys := keys[0], keys[1:]
		for _, key := range hubKeys {
			s.addLock(key, model.Exclusive)
		}
		s.addRetriedBarrier(readerCount + 1)
		s.addSleep(closeDelay)
		s.addLock(sharedKey, model.Exclusive)
		s.member.BatchLocks = true
		s.emitUpdate(ageInterval)
		for index := range readerCount {
			arrival := 2 * ageInterval
			if index < olderCount {
				// An older reader shares the row last, so that a search in grant order finds its cycle last.
				arrival = 0
				s.addLock(s.makePrivateKey(len(keys)+index, true), model.Shared)
				s.addSleep(2*ageInterval + lockMargin)
			}
			s.addLock(sharedKey, model.Shared)
			s.addRetriedBarrier(readerCount + 1)
			s.addLock(hubKeys[index%hubRowCount], model.Exclusive)
			s.emitUpdate(arrival)
		}
	}})
}
