package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/verify"
)

const (
	loadedRowCount = 10_000_000
	smallRowBytes  = 16
)

// loadTraffic is the clients of a LoadCase: the flood that loads the cluster, and bystanders and cycles at fixed rates.
type loadTraffic struct {
	*world
	load                       *LoadCase
	flood, bystanders, members *loadClass
	// cycles has one sample per broken cycle, which arrives with its last edge.
	cycles     []loadSample
	lastNumber int
	isStopped  bool
}

// startLoadTraffic starts the cluster, and once its leaders have settled, the bystanders and cycles.
func (w *world) startLoadTraffic(load *LoadCase) *loadTraffic {
	w.startCluster()
	w.runFor(time.Second)
	oracle := newLoadOracle(w)
	t := &loadTraffic{
		world: w, load: load,
		flood: w.newLoadClass("flood", oracle), bystanders: w.newLoadClass("bystander", oracle), members: w.newLoadClass("cycle", oracle),
	}
	for _, stream := range slices.Concat(t.flood.streams, t.bystanders.streams, t.members.streams) {
		if load.IgnoresCredits {
			stream.placement.InitialCreditCount = 0
		}
	}
	t.flood.deadline = time.Duration(load.DeadlineMilliseconds) * time.Millisecond
	t.bystanders.lockTimeout = time.Duration(load.LockTimeoutMilliseconds) * time.Millisecond
	w.onBrokenCycle = func(lifetime time.Duration) {
		if lifetime > config.MaxBreakTime {
			w.reportViolation(verify.P3, "a cycle has lasted %s without a fault", lifetime)
		}
		t.cycles = append(t.cycles, loadSample{arrivalTime: w.now - lifetime, admissionTime: w.now - lifetime, endTime: w.now})
	}
	if pauseTime := time.Duration(load.PauseMilliseconds) * time.Millisecond; pauseTime > 0 {
		for _, n := range w.nodes {
			n.faults.repeatFault(pauseTime, 9*pauseTime, func() func() {
				n.setPaused(true)
				return func() { n.setPaused(false) }
			})
		}
	}
	t.startArrivals(float64(load.BystanderRate), t.startBystander)
	t.startArrivals(float64(load.CycleRate), t.startCycle)
	return t
}

// startArrivals calls arrive at a mean rate per second, whether or not earlier transactions have ended, until stop.
func (t *loadTraffic) startArrivals(rate float64, arrive func()) (stop func()) {
	isStopped := rate <= 0
	var scheduleNext func()
	scheduleNext = func() {
		t.schedule(t.random.drawDuration(time.Duration(2*float64(time.Second)/rate)), func() {
			if !isStopped && !t.isStopped {
				arrive()
				scheduleNext()
			}
		})
	}
	if !isStopped {
		scheduleNext()
	}
	return func() { isStopped = true }
}

// makeSmallAccess writes a new row on a random shard.
func (t *loadTraffic) makeSmallAccess() rowAccess {
	t.lastNumber++
	return rowAccess{key: fmt.Sprintf("{%d}small%d", t.random.IntN(t.plan.shardCount), t.lastNumber), writeBytes: smallRowBytes}
}

// drawFloodAccess returns a row whose number has the given parity. Locking even rows before odd ones avoids cycles.
func (t *loadTraffic) drawFloodAccess(parity int) rowAccess {
	shard := 0
	if t.load.Limit != LimitShardDisks {
		shard = t.random.IntN(t.plan.shardCount)
	}
	access := rowAccess{key: makeLoadedRowKey(shard, 2*t.random.IntN(loadedRowCount/2/t.plan.shardCount)+parity)}
	if !t.load.IsRead {
		access.writeBytes = t.load.RowBytes
	}
	return access
}

func (t *loadTraffic) newFloodTransaction() *loadTransaction {
	first := rowAccess{key: "{0}hot", writeBytes: smallRowBytes}
	if t.load.Limit != LimitRow {
		first = t.drawFloodAccess(0)
	}
	return t.flood.newTransaction(first, t.drawFloodAccess(1))
}

func (t *loadTraffic) startFloodTransaction() { t.newFloodTransaction().sendNextCall() }

// startFloodClient begins each transaction when its previous one has ended.
func (t *loadTraffic) startFloodClient() {
	if !t.isStopped {
		txn := t.newFloodTransaction()
		txn.onEnd = t.startFloodClient
		txn.sendNextCall()
	}
}

func (t *loadTraffic) startBystander() {
	t.bystanders.newTransaction(t.makeSmallAccess(), t.makeSmallAccess()).sendNextCall()
}

// startCycle has CycleLength transactions each request the row of the next, once each has its own or has ended.
func (t *loadTraffic) startCycle() {
	rows := make([]rowAccess, t.load.CycleLength)
	for index := range rows {
		rows[index] = t.makeSmallAccess()
	}
	var holders []*loadTransaction
	replyCount := 0
	countFirstReply := func() {
		if replyCount++; replyCount == len(rows) {
			for _, holder := range holders {
				holder.sendNextCall()
			}
		}
	}
	for index, row := range rows {
		member := t.members.newTransaction(row, rows[(index+1)%len(rows)])
		member.onEnd = countFirstReply
		member.barrierIndex, member.onBarrier = 1, func() {
			holders, member.onEnd = append(holders, member), nil
			countFirstReply()
		}
		member.sendNextCall()
	}
}

func (t *loadTraffic) getOpenCount() int {
	return t.flood.openCount + t.bystanders.openCount + t.members.openCount
}
