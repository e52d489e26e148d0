package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// rowOracle checks P5. When every outcome is known, it executes the committed transactions one at a time,
// each at an instant at which it held all its locks, and compares what they read. Every put has a unique value.
type rowOracle struct {
	*world
	// versions has the values of each key that was ever requested, from the absent row on.
	versions map[string][]*version
	ended    []*attempt
	// earlyReleases has the transactions whose writes were readable before they were durable.
	earlyReleases map[shardTxn][]earlyRelease
	// grantEpochs has the epochs in which each transaction got a new lock on each key.
	grantEpochs map[epochGrant]bool
	// sinkEpochs has the epoch in which each event loop last led each shard.
	sinkEpochs map[sinkShard]uint64
	// lostWriters has, for each key in serial order, those of them that did not commit.
	lostWriters                    map[string][]*attempt
	maxValueBytes, incrementCounts map[string]int
	// lastGrants has the instant of each transaction's last new lock. An increment counts from its reply.
	lastGrants map[model.TxnID]int64
	// untestedIncrements has the number of each request that has the grant of an increment, and no reply yet.
	untestedIncrements map[shardTxn]uint32
	// lastInstant numbers events in true order, also within one reading of the clock.
	lastInstant int64
}

type shardTxn struct {
	shard model.ShardID
	txn   model.TxnID
}

type sinkShard struct {
	sink  *eventSink
	shard model.ShardID
}

type earlyRelease struct {
	epoch   uint64
	instant int64
}

type epochGrant struct {
	txn   model.TxnID
	key   string
	epoch uint64
}

// version is one committed value of a key.
type version struct {
	value model.Value
	// writer is nil for the absent row, and overwriter for the last version.
	writer, overwriter *attempt
}

func newRowOracle(w *world) *rowOracle {
	return &rowOracle{
		world: w, versions: map[string][]*version{}, earlyReleases: map[shardTxn][]earlyRelease{}, grantEpochs: map[epochGrant]bool{},
		lostWriters: map[string][]*attempt{}, lastGrants: map[model.TxnID]int64{}, maxValueBytes: map[string]int{}, sinkEpochs: map[sinkShard]uint64{},
		incrementCounts: map[string]int{}, untestedIncrements: map[shardTxn]uint32{},
	}
}

func (o *rowOracle) nextInstant() int64 {
	o.lastInstant++
	return o.lastInstant
}

func (o *rowOracle) addKey(key string) {
	if o.versions[key] == nil {
		o.versions[key] = []*version{{}}
	}
}

func (o *rowOracle) observeRecord(sink *eventSink, record *eventlog.Record) {
	table := o.locks.tables[record.Shard]
	epoch := table.epoch
	if record.Type == eventlog.Grant && sink != table.leader && o.wasGrantedSince(record, o.sinkEpochs[sinkShard{sink, record.Shard}]+1) {
		return // A deposed leader answers a request that a successor has granted. The lock oracle reports that.
	}
	if record.Type == eventlog.TableOpen {
		o.sinkEpochs[sinkShard{sink, record.Shard}] = record.Epoch
	}
	if record.Type == eventlog.Grant && !record.Carried && !record.IsReclaim() && record.Subtype != eventlog.GrantImplied {
		o.grantEpochs[epochGrant{record.Txn, strings.Clone(record.Key), epoch}] = true
		o.lastGrants[record.Txn] = o.nextInstant()
		if id := (shardTxn{record.Shard, record.Txn}); record.Mode == model.Increment {
			o.untestedIncrements[id] = record.Request
		} else if o.untestedIncrements[id] != record.Request {
			delete(o.untestedIncrements, id)
		}
	}
	if record.Type == eventlog.Release && record.Subtype == eventlog.ReleaseProposed {
		id := shardTxn{record.Shard, record.Txn}
		o.earlyReleases[id] = append(o.earlyReleases[id], earlyRelease{epoch, o.nextInstant()})
		o.coverage[counterEarlyReleases]++
	}
}

// observeSentFrame finds the replies to untestedIncrements. A shard tests an increment at any time between
// its grant and that reply, and counts the increments that have committed meanwhile.
func (o *rowOracle) observeSentFrame(frame []byte) {
	if len(o.untestedIncrements) == 0 {
		return
	}
	_, envelopes, _ := wire.ParseFrame(frame, nil) // network.deliverFrame reports an error.
	for _, envelope := range envelopes {
		if envelope.Kind != wire.KindLockReply {
			continue
		}
		reply := message{Envelope: envelope}.decodePayload().(*wire.LockReply)
		id := shardTxn{reply.Shard, reply.Wait.Txn}
		if request, isUntested := o.untestedIncrements[id]; isUntested && reply.Wait.Request >= request {
			o.lastGrants[id.txn] = o.nextInstant()
			delete(o.untestedIncrements, id)
		}
	}
}

func (o *rowOracle) wasGrantedSince(grant *eventlog.Record, firstEpoch uint64) bool {
	for epoch := firstEpoch; epoch <= o.locks.tables[grant.Shard].epoch; epoch++ {
		if o.grantEpochs[epochGrant{grant.Txn, grant.Key, epoch}] {
			return true
		}
	}
	return false
}

// beginCommit returns a write for each key that a holds in exclusive mode.
func (o *rowOracle) beginCommit(a *attempt) (writes []model.Write) {
	a.serialInstant = o.nextInstant()
	for _, lock := range a.Locks {
		if lock.Mode == model.Exclusive && !slices.ContainsFunc(writes, func(write model.Write) bool { return write.Key == lock.Key }) {
			writes = append(writes, model.Write{Key: lock.Key, Value: a.drawValue(lock.Key)})
		}
	}
	return writes
}

// checkAttempts must run once, after all attempts have ended.
func (o *rowOracle) checkAttempts() {
	for _, a := range o.ended {
		if a.IsPipelined {
			a.serialInstant = max(a.serialInstant, o.lastGrants[a.Txn])
		}
	}
	slices.SortStableFunc(o.ended, func(left, right *attempt) int { return cmp.Compare(left.serialInstant, right.serialInstant) })
	for _, a := range o.ended {
		if a.Outcome == model.OutcomeCommitted || a.Outcome == model.OutcomeConditionFailed {
			o.executeAttempt(a)
		}
		for _, write := range a.Writes {
			if a.Outcome != model.OutcomeCommitted && len(o.listEarlyReleases(a, write.Key)) > 0 {
				o.lostWriters[write.Key] = append(o.lostWriters[write.Key], a)
			}
		}
	}
	o.checkLockPoints()
	for _, a := range o.ended {
		a.checkOperatorReports()
		a.countTraitPairs()
		for index := range a.Locks {
			if lock := &a.Locks[index]; lock.Granted {
				o.checkFreshness(a, lock)
			}
		}
	}
}

func (o *rowOracle) getLatest(key string) *version { return o.versions[key][len(o.versions[key])-1] }

func (o *rowOracle) executeAttempt(a *attempt) {
	for _, lock := range a.Locks {
		if lock.Mode != model.Increment {
			a.readVersions = append(a.readVersions, o.getLatest(lock.Key))
		}
		if expected := o.getLatest(lock.Key).value; lock.Granted && !areValuesEqual(lock.Value, expected) {
			o.reportViolation(verify.P5, "%s ended as %s with value %.32q of key %q; expected %.32q",
				a.Txn, a.Outcome, lock.Value.Data, lock.Key, expected.Data)
		}
	}
	o.checkConditions(a)
	for index := range a.Writes {
		write := &a.Writes[index]
		a.applyDelta(write.Key, o.getLatest(write.Key).value)
		o.coverage.incrementIf(!write.Value.Exists, counterDeletes)
		o.coverage.incrementIf(len(write.Value.Data) >= minLargeValueBytes, counterLargeValues)
		o.getLatest(write.Key).overwriter = a
		o.versions[write.Key] = append(o.versions[write.Key], &version{value: write.Value, writer: a})
	}
}

// checkFreshness also covers transactions that did not commit. They may have read a write that a leader change then lost.
func (o *rowOracle) checkFreshness(a *attempt, lock *history.LockCall) {
	// A stale leader answers the reads of a transaction that cannot commit, as in TestHiddenPauseGivesALockNoSecondHolder.
	isKnownIssue := o.hasHiddenPause && a.Outcome != model.OutcomeCommitted && a.Outcome != model.OutcomeConditionFailed
	isReplaced := false
	for _, candidate := range slices.Backward(o.versions[lock.Key]) {
		if areValuesEqual(candidate.value, lock.Value) {
			if isReplaced && !o.isLostWrite(a, lock) { // A lost delete looks like any earlier absence.
				o.reportClassifiedViolation(verify.P5, isKnownIssue, "%s read value %.32q of key %q, which was replaced before the call", a.Txn, lock.Value.Data, lock.Key)
			}
			return
		}
		isReplaced = isReplaced || candidate.writer != nil && candidate.writer.EndTime < lock.StartTime
	}
	o.coverage[counterLostReads]++
	if !o.isLostWrite(a, lock) {
		o.reportClassifiedViolation(verify.P5, isKnownIssue, "%s read value %.32q of key %q, which no transaction committed", a.Txn, lock.Value.Data, lock.Key)
	}
}

func (o *rowOracle) findShard(key string) model.ShardID {
	return model.FindShard(key, o.plan.shardCount)
}

// listEarlyReleases returns several if writer has reclaimed its locks and repeated its commit.
func (o *rowOracle) listEarlyReleases(writer *attempt, key string) []earlyRelease {
	return o.earlyReleases[shardTxn{o.findShard(key), writer.Txn}]
}

// isLostWrite reports whether lock returned the very value of another transaction that had called commit,
// released that row early, and then did not commit. Only a reader that accepts provisional values may see it,
// and only in the epoch of that release, until a later commit of the row is acknowledged.
func (o *rowOracle) isLostWrite(reader *attempt, lock *history.LockCall) bool {
	var lastAcknowledged int64
	for _, v := range o.versions[lock.Key] {
		if v.writer != nil && v.writer.EndTime < lock.StartTime {
			lastAcknowledged = v.writer.serialInstant
		}
	}
	writers := slices.DeleteFunc(slices.Clone(o.lostWriters[lock.Key]), func(writer *attempt) bool {
		isReadable := slices.ContainsFunc(o.listEarlyReleases(writer, lock.Key), func(release earlyRelease) bool {
			return release.instant > lastAcknowledged && o.grantEpochs[epochGrant{reader.Txn, lock.Key, release.epoch}]
		})
		return writer == reader || writer.FinishTime > lock.EndTime || !isReadable
	})
	return !reader.needsCommittedValues && o.isResultOf(lock.Key, lock.Value, writers)
}

// isResultOf reports whether one of writers put value, or computed it from a committed value or from that of another of them.
func (o *rowOracle) isResultOf(key string, value model.Value, writers []*attempt) bool {
	for index, writer := range writers {
		operand, isAdd := writer.subtractDelta(key, value)
		isOperand := func(v *version) bool { // A restored value has a leading zero.
			return areValuesEqual(model.Value{Data: bytes.TrimPrefix(v.value.Data, []byte("0")), Exists: v.value.Exists}, operand)
		}
		if !isAdd {
			if _, hasDelta := writer.pipeline.deltas[key]; !hasDelta && areValuesEqual(writer.findWrite(key).Value, value) {
				return true
			}
		} else if slices.ContainsFunc(o.versions[key], isOperand) || o.isResultOf(key, operand, writers[:index]) {
			return true
		}
	}
	return false
}

func areValuesEqual(left, right model.Value) bool {
	return left.Exists == right.Exists && bytes.Equal(left.Data, right.Data)
}
