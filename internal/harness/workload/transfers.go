package workload

import (
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

const (
	defaultRowCount = 10_000_000
	maxRowCount     = math.MaxInt32

	// A transfer locks minLockCount to maxLockCount rows, or one on each shard if that is more.
	minLockCount      = 2
	maxLockCount      = 4
	maxTransferShards = 6

	crossShardShare = 1.0 / 3
	settlementShare = 0.2
	sharedLockShare = 0.25
)

// spanWeights are the probabilities that a cross-shard transfer has 2 to 6 shards, and
// that a short cycle has 2 to 6 members.
var spanWeights = [...]float64{2: 0.55, 3: 0.25, 4: 0.10, 5: 0.06, maxTransferShards: 0.04}

func (g *Generator) drawSpan() int {
	remaining := g.random.Float64()
	for span, weight := range spanWeights {
		remaining -= weight
		if remaining < 0 {
			return span
		}
	}
	return maxTransferShards
}

// transfers builds independent transactions on the shared table.
type transfers struct {
	// shardRowCount is the number of this part's rows on each shard.
	shardRowCount   int
	crossShardShare float64
	// sharedLockShare applies to the locks between a transfer's first and last.
	sharedLockShare float64
	// hotShare of the transfers take their last lock in the shard's hot set: a window of
	// hotRowCount rows that slides by its own length every hotPeriod. The holder of a hot
	// row thus waits for nothing else, and a backlog always drains.
	hotShare    float64
	hotRowCount float64
	hotPeriod   time.Duration
	// hotShardShare of the transfers use only one shard, which is another in each hotShardPeriod.
	hotShardShare  float64
	hotShardPeriod time.Duration
}

func newTransfers(g *Generator, p *parameters) *transfers {
	rowCount := p.getInt("rows", defaultRowCount, 1, maxRowCount)
	partitionCount := g.shardCount * g.part.Count()
	if rowCount/partitionCount < maxTransferShards {
		p.addError("parameter rows is %d; expected at least %d for each shard and part", rowCount, maxTransferShards)
	}
	return &transfers{shardRowCount: rowCount / partitionCount, crossShardShare: crossShardShare, sharedLockShare: sharedLockShare}
}

// addHotSet sizes the hot set so that its first row is locked about hot_rate times a second.
func (t *transfers) addHotSet(p *parameters, shardRate float64) {
	t.hotShare = p.getFloat("hot_share", 0.5, 0, 1)
	t.hotPeriod = p.getDuration("hot_period", 10*time.Second, time.Millisecond)
	// The row at hotRowCount * u * u, for uniform u, is the first with probability 1/sqrt(hotRowCount).
	ratio := shardRate * t.hotShare / p.getFloat("hot_rate", 20, 1, maxRate)
	t.hotRowCount = min(math.Ceil(ratio*ratio), float64(t.shardRowCount))
}

func (t *transfers) build(s *scenario) {
	shards := make([]int, 0, maxTransferShards)
	shardCount := 1
	if t.hotShardShare > 0 && s.random.Float64() < t.hotShardShare {
		shards = append(shards, int(s.start/t.hotShardPeriod)%s.shardCount)
	} else if s.random.Float64() < t.crossShardShare {
		shardCount = min(s.drawSpan(), s.shardCount)
	}
	for len(shards) < shardCount {
		if shard := s.random.IntN(s.shardCount); !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	rows := t.appendRows(s, make([]int, 0, maxTransferShards), shards)
	for index, row := range slices.Backward(rows) {
		mode := model.Exclusive
		if index > 0 && index < len(rows)-1 && s.random.Float64() < t.sharedLockShare {
			mode = model.Shared
		}
		s.addLock(s.makeTableKey(row), mode)
	}
	priority := booking
	if s.random.Float64() < settlementShare {
		priority = settlement
	}
	s.emitTransfer(0, priority)
}

// appendRows draws distinct rows on shards. Only the first can come from the hot set.
func (t *transfers) appendRows(s *scenario, rows, shards []int) []int {
	rowCount := max(len(shards), minLockCount+s.random.IntN(maxLockCount-minLockCount+1))
	if s.random.Float64() < t.hotShare {
		uniform := s.random.Float64()
		windowStart := int(t.hotRowCount * float64(s.start) / float64(t.hotPeriod))
		index := (windowStart + int(t.hotRowCount*uniform*uniform)) % t.shardRowCount
		rows = append(rows, s.findTableRow(shards[0], index))
	}
	for len(rows) < rowCount {
		if row := s.findTableRow(shards[len(rows)%len(shards)], s.random.IntN(t.shardRowCount)); !slices.Contains(rows, row) {
			rows = append(rows, row)
		}
	}
	return rows
}

func addUniform(g *Generator, p *parameters) {
	t := newTransfers(g, p)
	t.hotShardShare, t.hotShardPeriod = p.getFloat("hot_shard_share", 0, 0, 1), p.getDuration("hot_shard_period", 30*time.Second, time.Millisecond)
	g.addStream(stream{name: "transfer", share: 1, isPoisson: true, build: t.build})
}

// addHotAccount locks the hot row last. The rows of the second shard are used in rotation, so that they are rarely contended.
func addHotAccount(g *Generator, p *parameters) {
	shardRowCount := newTransfers(g, p).shardRowCount
	hasSecondShard := p.getInt("shards", 1, 1, 2) == 2
	g.addStream(stream{name: "update", share: 1, isPoisson: true, build: func(s *scenario) {
		if hasSecondShard {
			index := 1 + s.number/s.part.Count()%(shardRowCount-1)
			s.addLock(s.makeTableKey(s.findTableRow(1%s.shardCount, index)), model.Exclusive)
		}
		s.addLock(s.makeTableKey(s.findTableRow(0, 0)), model.Exclusive)
		s.emitUpdate(0)
	}})
}

// addLoad adds balance to every row of the table once, in single-shard batches.
func addLoad(g *Generator, p *parameters) {
	rowCount := p.getInt("rows", defaultRowCount, 1, maxRowCount)
	g.valueSizes = readValueSizes(p, bookingSizes)
	const maxBatchSize, batchBytes = 250, 250_000
	batchSize := p.getInt("batch", min(max(batchBytes/max(g.valueSizes.meanBytes, 1), 1), maxBatchSize), 1, model.MaxTxnLocks)
	balance := int64(p.getInt("balance", maxAmount, 0, math.MaxInt32))
	g.duration = maxDuration
	g.addStream(stream{name: "load", share: 1, build: func(s *scenario) {
		batchIndex := s.number / s.part.Count()
		shard, firstIndex := batchIndex%s.shardCount, batchIndex/s.shardCount*batchSize
		for index := firstIndex; index < firstIndex+batchSize && s.findTableRow(shard, index) < rowCount; index++ {
			s.addLock(s.makeTableKey(s.findTableRow(shard, index)), model.Exclusive)
		}
		if len(s.member.Steps) == 0 {
			return
		}
		for _, lock := range s.member.Steps {
			s.addStep(trace.Step{Op: trace.OpAdd, Key: lock.Key, Delta: balance})
		}
		s.member.BatchLocks = true
		s.emitMember(0, settlement)
	}})
}
