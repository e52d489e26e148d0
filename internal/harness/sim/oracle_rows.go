package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

// rowOracle checks P5 from calls and replies alone. Every write has a unique value, and replaces a value
// that its transaction has read. Committed transactions must be serializable in the order of their commit calls.
type rowOracle struct {
	*world
	// versions is indexed by value.
	versions []*version
	// latest has each key's newest version that is known to be committed.
	latest map[string]*version
	// initial has the absent version of each key.
	initial   map[string]*version
	committed []*attempt
}

// version is one value of one key.
type version struct {
	key    string
	number int      // 0 for the absent row, then consecutive
	writer *attempt // nil for the absent row
	// overwriter and lastReader are committed. lastReader has the latest commit call.
	overwriter, lastReader *attempt
}

// rowAccesses is the oracle's state for one attempt.
type rowAccesses struct {
	// reads is parallel to Attempt.Locks. Until the grant, it has the oldest version that the call may return.
	reads       []*version
	writes      []*version
	commitTime  time.Duration
	isCommitted bool
}

func newRowOracle(w *world) *rowOracle {
	return &rowOracle{world: w, latest: map[string]*version{}, initial: map[string]*version{}}
}

func (o *rowOracle) beginRead(a *attempt, key string) {
	if o.latest[key] == nil {
		o.latest[key] = &version{key: key}
		o.initial[key] = o.latest[key]
	}
	a.accesses.reads = append(a.accesses.reads, o.latest[key])
}

// checkRead checks the value of a.Locks[index].
func (o *rowOracle) checkRead(a *attempt, index int) {
	lock, oldest := &a.Locks[index], a.accesses.reads[index]
	if !lock.Value.Exists && oldest.writer == nil {
		return
	}
	valueIndex, err := strconv.Atoi(string(lock.Value.Data))
	if err != nil || o.versions[valueIndex].key != lock.Key || o.versions[valueIndex].number < oldest.number {
		o.reportViolation(verify.P5,
			"%s read value %q of key %q; expected version %d, which was committed before the call, or a later one",
			a.Txn, lock.Value.Data, lock.Key, oldest.number)
		return
	}
	a.accesses.reads[index] = o.versions[valueIndex]
	o.markCommitted(o.versions[valueIndex].writer)
}

// beginCommit returns a write for each key that a holds in exclusive mode.
func (o *rowOracle) beginCommit(a *attempt) (writes []model.Write) {
	a.accesses.commitTime = o.now
	for index, lock := range a.Locks {
		if lock.Mode == model.Exclusive && a.accesses.findWrite(lock.Key) == nil {
			value := model.Value{Data: strconv.AppendInt(nil, int64(len(o.versions)), 10), Exists: true}
			written := &version{key: lock.Key, number: a.accesses.reads[index].number + 1, writer: a}
			writes = append(writes, model.Write{Key: lock.Key, Value: value})
			o.versions = append(o.versions, written)
			a.accesses.writes = append(a.accesses.writes, written)
		}
	}
	return writes
}

func (r *rowAccesses) findWrite(key string) *version {
	if index := slices.IndexFunc(r.writes, func(written *version) bool { return written.key == key }); index >= 0 {
		return r.writes[index]
	}
	return nil
}

func (o *rowOracle) checkEnd(a *attempt) {
	if a.Outcome == model.OutcomeCommitted || a.accesses.isCommitted {
		o.markCommitted(a)
	}
}

// markCommitted runs when a commit is acknowledged or one of its writes is read. From then on all must be visible.
func (o *rowOracle) markCommitted(a *attempt) {
	if a.hasEnded() && a.Outcome != model.OutcomeCommitted {
		o.reportViolation(verify.P5, "%s ended as %s, but one of its writes was read", a.Txn, a.Outcome)
	}
	if a.accesses.isCommitted {
		return
	}
	a.accesses.isCommitted = true
	o.committed = append(o.committed, a)
	for _, read := range a.accesses.reads {
		if read.lastReader == nil || read.lastReader.accesses.commitTime < a.accesses.commitTime {
			read.lastReader = a
		}
		if written := a.accesses.findWrite(read.key); written != nil {
			o.replaceVersion(read, written)
		}
		if read.overwriter != nil && read.overwriter.accesses.commitTime < read.lastReader.accesses.commitTime {
			o.reportViolation(verify.P5, "%s committed with version %d of key %q, which the earlier commit of %s had replaced",
				read.lastReader.Txn, read.number, read.key, read.overwriter.Txn)
		}
	}
}

func (o *rowOracle) replaceVersion(read, written *version) {
	if read.overwriter != nil && read.overwriter != written.writer || read.number+1 != written.number {
		o.reportViolation(verify.P5, "%s committed, but another transaction also replaced version %d of key %q",
			written.writer.Txn, read.number, read.key)
	}
	read.overwriter = written.writer
	if written.number > o.latest[read.key].number {
		o.latest[read.key] = written
	}
}
