package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/locktable"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// clusterModel is a queueing model of a cluster: real gates and lock queues, random latencies and an ideal detector.
type clusterModel struct {
	clock       loop.Context
	random      *rand.Rand
	controllers []*Controller
	locks       *locktable.Table[modelAttempt]
	// roundTrip is the mean duration of a lock call without a wait. A commit takes 2.5 times as long, and releases after half of that.
	roundTrip time.Duration
	// commitCounts is indexed by second.
	commitCounts [120]int
}

type modelTxn = locktable.Txn[modelAttempt]

// modelRequest is a transaction that locks keys in order, the first readCount of them in shared mode.
type modelRequest struct {
	keys      [][]byte
	readCount int
	hold      time.Duration
	arrival   time.Duration
}

type modelAttempt struct {
	modelRequest
	ticket    Ticket
	hasWaiter bool
}

func newClusterModel(seed uint64, loopCount int, roundTrip time.Duration) *clusterModel {
	m := &clusterModel{random: rand.New(rand.NewPCG(seed, 0)), locks: locktable.New[modelAttempt](), roundTrip: roundTrip}
	for range loopCount {
		m.controllers = append(m.controllers, NewController(&m.clock, func() loop.Load { return loop.LoadNormal }))
	}
	return m
}

func (m *clusterModel) runUntil(end time.Duration) {
	for m.clock.GetNextDeadline() < end {
		m.clock.SetTime(m.clock.GetNextDeadline(), 1)
		m.clock.RunTimers()
	}
}

func (m *clusterModel) runAfterRoundTrips(count float64, callback func()) {
	m.clock.Schedule(time.Duration(count*float64(m.roundTrip)*(1+m.random.ExpFloat64())/2), callback)
}

func (m *clusterModel) startAttempt(request modelRequest) {
	txn := &modelTxn{State: modelAttempt{modelRequest: request}}
	start := func() { m.runAfterRoundTrips(0.1, func() { m.requestLock(txn) }) }
	if m.controllers[m.random.IntN(len(m.controllers))].RequestAdmission(&txn.State.ticket, request.keys[0], math.MaxInt) == Admitted {
		start()
	} else {
		txn.State.ticket.Delay(uint64(request.arrival), start)
	}
}

func (m *clusterModel) requestLock(txn *modelTxn) {
	index, mode, class := len(txn.Grants), model.Exclusive, locktable.ClassHolder
	if index < txn.State.readCount {
		mode = model.Shared
	}
	key := txn.State.keys[index]
	if grant := m.locks.TryAcquire(txn, key, mode, 0); grant != nil {
		m.handleGrant(grant)
		return
	}
	if txn.State.hasWaiter {
		class = locktable.ClassQueueBlocker
	} else if index == 0 {
		class = locktable.ClassEntrant
	}
	wait := m.locks.Enqueue(txn, key, mode, uint32(index), class)
	wait.Since = model.Timestamp(m.clock.Now())
	txn.State.ticket.ReportWait(Wait{HoldsLocks: index > 0, IsFirstEntrant: wait.IsFirstEntrant(), IsShared: mode == model.Shared})
	for _, holder := range wait.GetHolders() {
		if holder.Txn.State.hasWaiter = true; holder.Txn.Wait != nil {
			m.locks.MarkAsQueueBlocker(holder.Txn.Wait)
		}
	}
	if wait.DetectStall(m.clock.Now()) {
		m.expediteHolders(wait)
	}
	m.runAfterRoundTrips(4, func() { m.breakCycles(txn, wait) })
	m.locks.GrantWaiters(m.clock.Now(), m.handleGrant)
}

func (m *clusterModel) expediteHolders(wait *locktable.Request[modelAttempt]) {
	for range 4 {
		holder := wait.GetHolders()[m.random.IntN(len(wait.GetHolders()))].Txn
		if wait = holder.Wait; wait == nil {
			return
		}
		holder.State.ticket.ReportStalledQueue()
		m.locks.Expedite(wait)
	}
}

func (m *clusterModel) handleGrant(grant *locktable.Request[modelAttempt]) {
	txn, attempt := grant.Txn, &grant.Txn.State
	attempt.hasWaiter = attempt.hasWaiter || grant.HasWaiters()
	attempt.ticket.ReportGrant(grant.HasWaiters())
	if len(txn.Grants) < len(attempt.keys) {
		m.runAfterRoundTrips(1, func() { m.requestLock(txn) })
		return
	}
	m.clock.Schedule(attempt.hold+1, func() {
		m.runAfterRoundTrips(1.75, func() {
			m.releaseLocks(txn)
			m.runAfterRoundTrips(1.25, func() {
				m.commitCounts[m.clock.Now()/time.Second]++
				attempt.ticket.ReportEnd(true)
			})
		})
	})
}

func (m *clusterModel) releaseLocks(txn *modelTxn) {
	m.locks.Release(txn)
	m.locks.GrantWaiters(m.clock.Now(), m.handleGrant)
}

// breakCycles grants a wait that only queue order blocks, or else aborts the youngest member, while wait is on a cycle.
func (m *clusterModel) breakCycles(txn *modelTxn, wait *locktable.Request[modelAttempt]) {
	for txn.Wait == wait {
		members := findCycle(wait, wait.GetKey(), map[string]bool{})
		if members == nil {
			return
		}
		if slices.ContainsFunc(members, m.tryGrantEarly) {
			continue
		}
		victim := slices.MaxFunc(members, func(a, b *modelTxn) int { return int(a.State.arrival - b.State.arrival) })
		m.locks.Withdraw(victim)
		m.releaseLocks(victim)
		victim.State.ticket.ReportEnd(false)
		m.runAfterRoundTrips(1, func() { m.startAttempt(victim.State.modelRequest) })
	}
}

func (m *clusterModel) tryGrantEarly(txn *modelTxn) bool {
	grant := m.locks.GrantIfCompatible(txn.Wait)
	if grant != nil {
		m.handleGrant(grant)
	}
	return grant != nil
}

// findCycle returns blocked holders that lead from the row of wait to targetKey, or nil.
func findCycle(wait *locktable.Request[modelAttempt], targetKey string, visitedKeys map[string]bool) []*modelTxn {
	visitedKeys[wait.GetKey()] = true
	for _, holder := range wait.GetHolders() {
		switch next := holder.Txn.Wait; {
		case next == nil:
		case next.GetKey() == targetKey:
			return []*modelTxn{holder.Txn}
		case !visitedKeys[next.GetKey()]:
			if members := findCycle(next, targetKey, visitedKeys); members != nil {
				return append(members, holder.Txn)
			}
		}
	}
	return nil
}
