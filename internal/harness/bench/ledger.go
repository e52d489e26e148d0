package bench

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/cpu"

	"github.com/edgechase/edgechase/internal/base/model"
)

// maxLedgerRows bounds the ledger to about 2 GiB. The summary counts writes to further rows.
const maxLedgerRows = 32_000_000

// ledger holds the value that each written row must have at the end of the run: the value
// that the run's first writer read, plus the deltas of all commits.
//
// Changes are applied before their commit is sent, while the rows are locked. So a row's
// first entry precedes all of the run's commits to it, in whatever order replies arrive.
type ledger struct {
	shards []ledgerShard
	// initialValues, unless it is nil, has every balance other than 0 from before the run, and replaces what the first writers read.
	initialValues map[uint64]int64
	maxRowCount   int64

	_                   cpu.CacheLinePad // Each new row changes rowCount.
	rowCount            atomic.Int64
	untrackedWriteCount atomic.Uint64
}

// ledgerShard has no pointer per row, so the garbage collector does not scan the rows.
type ledgerShard struct {
	mutex sync.Mutex
	// expectedValues and isUncertain are indexed by the hash of a key.
	expectedValues map[uint64]int64
	// isUncertain marks rows written by a commit whose outcome is unknown.
	isUncertain map[uint64]bool
	// baselines is used only by applyEndedCommit.
	baselines map[uint64]baseline
	// keys holds every key after its 2-byte length.
	keys []byte
}

func newLedger(shardCount int) *ledger {
	created := &ledger{shards: make([]ledgerShard, shardCount), maxRowCount: maxLedgerRows}
	for index := range created.shards {
		created.shards[index].expectedValues = map[uint64]int64{}
		created.shards[index].baselines = map[uint64]baseline{}
		created.shards[index].isUncertain = map[uint64]bool{}
	}
	return created
}

func (l *ledger) lockShard(key string) (shard *ledgerShard, hash uint64) {
	shard, hash = &l.shards[model.FindShard(key, len(l.shards))], xxhash.Sum64String(key)
	shard.mutex.Lock()
	return shard, hash
}

func (l *ledger) applyChanges(changes []change) {
	for _, changed := range changes {
		shard, hash := l.lockShard(changed.key)
		l.applyChange(shard, hash, changed)
		shard.mutex.Unlock()
	}
}

func (l *ledger) applyChange(shard *ledgerShard, hash uint64, changed change) (isApplied bool) {
	switch value, isTracked := shard.expectedValues[hash]; {
	case isTracked:
		shard.expectedValues[hash] = value + changed.newValue - changed.oldValue
	case l.rowCount.Add(1) <= l.maxRowCount:
		if shard.expectedValues[hash] = changed.newValue; l.initialValues != nil {
			shard.expectedValues[hash] += l.initialValues[hash] - changed.oldValue
		}
		shard.keys = append(binary.LittleEndian.AppendUint16(shard.keys, uint16(len(changed.key))), changed.key...)
	default:
		l.untrackedWriteCount.Add(1)
		return false
	}
	return true
}

// baseline is the earliest known commit to a row. firstEndTime is when any commit to it first ended.
type baseline struct {
	lockPoint, oldValue, firstEndTime int64
}

// applyEndedCommit replaces applyChanges in a pipelined run, which learns a row's value only from the reply to its commit.
// Replies arrive in any order, so the run's first writer is the one with the earliest lock point. A commit
// without a reply has none, and makes the row uncertain unless another commit had ended before it was sent.
func (l *ledger) applyEndedCommit(attempt *record, isOutcomeUnknown bool, now int64) {
	for _, changed := range attempt.changes {
		shard, hash := l.lockShard(changed.key)
		first, exists := shard.baselines[hash]
		switch {
		case !l.applyChange(shard, hash, changed), l.initialValues != nil && !isOutcomeUnknown:
		case isOutcomeUnknown, attempt.LockPoint == 0 && (!exists || attempt.FinishTime <= first.firstEndTime):
			shard.isUncertain[hash] = true
		case !exists:
			shard.baselines[hash] = baseline{attempt.LockPoint, changed.oldValue, now}
		case attempt.LockPoint != 0 && attempt.LockPoint < first.lockPoint:
			shard.expectedValues[hash] += changed.oldValue - first.oldValue
			shard.baselines[hash] = baseline{attempt.LockPoint, changed.oldValue, first.firstEndTime}
		}
		shard.mutex.Unlock()
	}
}

// revertChanges undoes applyChanges for a commit that failed or has an unknown outcome.
func (l *ledger) revertChanges(changes []change, isOutcomeUnknown bool) {
	for _, changed := range changes {
		shard, hash := l.lockShard(changed.key)
		if _, isTracked := shard.expectedValues[hash]; isTracked {
			shard.expectedValues[hash] -= changed.newValue - changed.oldValue
			if isOutcomeUnknown {
				shard.isUncertain[hash] = true
			}
		}
		shard.mutex.Unlock()
	}
}

// listKeys must not be called until the load has ended.
func (s *ledgerShard) listKeys() []string {
	keys := make([]string, 0, len(s.expectedValues))
	text := string(s.keys)
	for end := 0; end < len(text); {
		start := end + 2
		end = start + int(binary.LittleEndian.Uint16(s.keys[end:]))
		keys = append(keys, text[start:end])
	}
	return keys
}

// getExpectedValue must not be called until the load has ended.
func (s *ledgerShard) getExpectedValue(key string) (value int64, isCertain bool) {
	hash := xxhash.Sum64String(key)
	return s.expectedValues[hash], !s.isUncertain[hash]
}
