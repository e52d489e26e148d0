package workload

import (
	"container/heap"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

// Priorities of the two kinds of transaction.
const (
	booking    uint8 = 0
	settlement uint8 = 1
)

var kindNames = [...]string{booking: "/booking", settlement: "/settlement"}

const (
	// maxAmount is large so that a row rarely repeats a value, which lets a checker tell versions apart.
	maxAmount = 1_000_000
	// shardStride is a prime above any shard count, so its multiples visit every shard before any repeats.
	shardStride = 1_000_000_123
)

// scenario builds the transactions of one group, one at a time.
type scenario struct {
	*Generator
	name, class string
	start       time.Duration
	// number is unique among the stream's scenarios in all parts. slot names the private rows.
	number, slot int
	memberCount  int
	// keepsNumbers exempts the rows of the scenario from valueSizes, because increments need decimal values.
	keepsNumbers bool

	member trace.Transaction
	text   []byte
}

func (s *scenario) reset(generator *Generator, source *stream) {
	s.Generator = generator
	s.name, s.class = source.name, source.class
	s.start = source.nextStart
	s.memberCount, s.keepsNumbers = 0, false
	s.number = source.scenarioCount*s.part.Count() + s.part.Index()
	s.slot = s.number
	if source.slotCount > 0 {
		s.slot %= source.slotCount * s.part.Count()
	}
}

func appendNumbered(text []byte, name string, number int) []byte {
	return strconv.AppendInt(append(text, name...), int64(number), 10)
}

// startKey returns "{shard}table/" in the scratch buffer.
func (s *scenario) startKey(shard int) []byte {
	return append(append(append(appendNumbered(s.text[:0], "{", shard), '}'), s.table...), '/')
}

// makeTableKey returns the key of a row that all scenarios of the part share.
func (s *scenario) makeTableKey(row int) string {
	s.text = appendNumbered(s.startKey(row%s.shardCount), "", row)
	return string(s.text)
}

// findTableRow returns the number of this part's index-th row on shard.
func (s *scenario) findTableRow(shard, index int) int {
	return s.findPartRow(index)*s.shardCount + shard
}

// findPartRow returns the number of this part's index-th row on any shard.
func (s *scenario) findPartRow(index int) int { return index*s.part.Count() + s.part.Index() }

func (s *scenario) makePartKey(index int) string { return s.makeTableKey(s.findPartRow(index)) }

// makePrivateKeys returns keys that no other slot uses, on one shard or each on
// another. A wait at a barrier is invisible to the store, so a transaction may hold only
// private rows there: on a shared row it could close a cycle that no detector can see.
func (s *scenario) makePrivateKeys(count int, isCrossShard bool) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = s.makePrivateKey(index, isCrossShard)
	}
	return keys
}

// makePrivateKey returns one element of makePrivateKeys.
func (s *scenario) makePrivateKey(index int, isCrossShard bool) string {
	s.text = appendNumbered(append(s.text[:0], s.table...), s.name, s.slot)
	shard := int(xxhash.Sum64(s.text) % uint64(s.shardCount))
	if isCrossShard {
		shard = (shard + index*shardStride) % s.shardCount
	}
	s.text = appendNumbered(appendNumbered(s.startKey(shard), s.name, s.slot), "/", index)
	return string(s.text)
}

func (s *scenario) addStep(step trace.Step) { s.member.Steps = append(s.member.Steps, step) }

func (s *scenario) addLock(key string, mode model.Mode) {
	s.addStep(trace.Step{Op: trace.OpLock, Key: key, Mode: mode})
}

func (s *scenario) addSleep(duration time.Duration) {
	duration = duration.Truncate(time.Microsecond)
	if duration > 0 {
		s.addStep(trace.Step{Op: trace.OpSleep, Duration: duration})
	}
}

// addBarrier makes the member wait at the scenario's barrier.
func (s *scenario) addBarrier(parties int) {
	s.addStep(trace.Step{Op: trace.OpBarrier, Key: s.name + strconv.Itoa(s.number), Parties: int32(parties)})
}

// addRetriedBarrier is a barrier for members that share rows. A retry that passed it early would wait
// for the members at the barrier and block the locks of the others, in a cycle that the store cannot see.
func (s *scenario) addRetriedBarrier(parties int) {
	s.member.RetryBarriers = true
	s.addBarrier(parties)
}

// addDeposit adds a random amount to a row, and returns it.
func (s *scenario) addDeposit(key string) int64 {
	amount := 1 + s.random.Int64N(maxAmount)
	s.addStep(trace.Step{Op: trace.OpAdd, Key: key, Delta: amount})
	return amount
}

// addTransfer moves random amounts from the member's last exclusively locked row to the others.
func (s *scenario) addTransfer() {
	var previousKey string
	var total int64
	for _, step := range s.member.Steps {
		if step.Mode != model.Exclusive {
			continue
		}
		if previousKey != "" {
			total += s.addDeposit(previousKey)
		}
		previousKey = step.Key
	}
	if total != 0 {
		s.addStep(trace.Step{Op: trace.OpAdd, Key: previousKey, Delta: -total})
	}
}

// emitTransfer ends the member with a balance-preserving transfer and a commit.
func (s *scenario) emitTransfer(offset time.Duration, priority uint8) {
	s.addTransfer()
	s.emitMember(offset, priority)
}

// emitUpdate is emitTransfer for a booking, except that a sole exclusively locked row gets a deposit.
func (s *scenario) emitUpdate(offset time.Duration) {
	stepCount := len(s.member.Steps)
	s.addTransfer()
	index := slices.IndexFunc(s.member.Steps, func(step trace.Step) bool { return step.Mode == model.Exclusive })
	if index >= 0 && len(s.member.Steps) == stepCount {
		s.addDeposit(s.member.Steps[index].Key)
	}
	s.emitMember(offset, booking)
}

// emitMember ends the member with a commit, and schedules it offset after the scenario's start.
func (s *scenario) emitMember(offset time.Duration, priority uint8) {
	if !s.keepsNumbers {
		s.valueSizes.assignSizes(s.member.Steps)
	}
	s.addStep(trace.Step{Op: trace.OpCommit})
	s.text = appendNumbered(appendNumbered(s.text[:0], s.name, s.number), kindNames[priority], s.memberCount)
	s.member.ID, s.member.Class = string(s.text), s.class
	s.member.Start = (s.start + offset).Truncate(time.Microsecond)
	s.member.Priority, s.member.MaxAttempts = priority, s.maxAttempts
	heap.Push(&s.pending, s.member.Clone())
	s.member = trace.Transaction{Steps: s.member.Steps[:0]}
	s.memberCount++
}
