package sim

import (
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

// loadClass is one kind of transaction, with a stream to every event loop, and the results so far.
type loadClass struct {
	*world
	name    string
	client  loadClient
	streams []*loadStream
	oracle  *loadOracle
	// hasShardAffinity begins each transaction on the leader of its first row, as package client does, instead of on a random loop.
	hasShardAffinity bool
	// deadline, unless it is 0, is the DeadlineHint of each transaction.
	deadline time.Duration
	// lockTimeout, unless it is 0, limits each lock call but the first.
	lockTimeout              time.Duration
	openCount, peakOpenCount int
	samples                  []loadSample
}

// loadSample is one ended transaction. Its admission is its first record on any shard.
type loadSample struct {
	arrivalTime, admissionTime, endTime time.Duration
	outcome                             model.Outcome
}

// loadOracle has what the transactions of all classes share.
type loadOracle struct {
	// versions has the highest acknowledged version of each written row. A write increments the version that it has read.
	versions map[string]uint64
	written  map[rowVersion]bool
	// admissionTimes has the transactions with a lock record whose client has not learned their ID.
	admissionTimes map[model.TxnID]time.Duration
}

type rowVersion struct {
	key     string
	version uint64
}

func newLoadOracle(w *world) *loadOracle {
	o := &loadOracle{versions: map[string]uint64{}, written: map[rowVersion]bool{}, admissionTimes: map[model.TxnID]time.Duration{}}
	w.onRecord = func(record *eventlog.Record) {
		if isRequest := record.Type == eventlog.Grant || record.Type == eventlog.Wait; isRequest && o.admissionTimes[record.Txn] == 0 {
			o.admissionTimes[record.Txn] = w.now
		}
	}
	return o
}

func (w *world) newLoadClass(name string, oracle *loadOracle) *loadClass {
	c := &loadClass{world: w, name: name, oracle: oracle}
	for l := range w.listLoops {
		c.streams = append(c.streams, openLoadStream(l, &c.client))
	}
	return c
}

// rowAccess is one lock call. It is shared if writeBytes is 0, and otherwise the commit writes a value of that size.
type rowAccess struct {
	key        string
	writeBytes int
	version    uint64 // as read
}

// loadTransaction locks its rows one call at a time, and commits. It is not retried.
type loadTransaction struct {
	*loadClass
	stream      *loadStream
	handle      uint64
	id          model.TxnID
	arrivalTime time.Duration
	accesses    []rowAccess
	lockedCount int
	callTime    time.Duration // of the last lock call after the first
	// onBarrier runs once barrierIndex rows are locked, unless that is 0, and must cause a call of sendNextCall.
	barrierIndex int
	onBarrier    func()
	onEnd        func()
}

func (c *loadClass) newTransaction(accesses ...rowAccess) *loadTransaction {
	stream := drawElement(c.random, c.streams)
	for stream.loop.engine.IsAvoided() {
		stream = drawElement(c.random, c.streams)
	}
	if leader := c.locks.tables[c.rows.findShard(accesses[0].key)].leader; c.hasShardAffinity && leader != nil {
		stream = c.streams[slices.IndexFunc(c.streams, func(s *loadStream) bool { return s.loop == leader.eventLoop })]
	}
	stream.lastHandle++
	c.openCount++
	c.peakOpenCount = max(c.peakOpenCount, c.openCount)
	return &loadTransaction{loadClass: c, stream: stream, handle: stream.lastHandle, arrivalTime: c.now, accesses: accesses}
}

func (t *loadTransaction) sendNextCall() {
	call := &pb.Call{Handle: t.handle, AcceptsProvisional: true, Resumable: true}
	if t.lockedCount == len(t.accesses) {
		t.sendCommit(call)
		return
	}
	access := &t.accesses[t.lockedCount]
	call.Operation, call.Keys = pb.Operation_OPERATION_LOCK_SHARED, [][]byte{[]byte(access.key)}
	if access.writeBytes > 0 {
		call.Operation = pb.Operation_OPERATION_LOCK_EXCLUSIVE
	}
	if t.lockedCount == 0 {
		call.Begin, call.Class, call.DeadlineUs = true, t.name, uint64(t.deadline.Microseconds())
	} else {
		call.TimeoutUs, t.callTime = uint64(t.lockTimeout.Microseconds()), t.now
	}
	minVersion := t.oracle.versions[access.key]
	t.stream.startCall(call, func(received loadReply) {
		if t.lockedCount == 0 {
			t.id = received.txn
		}
		if received.outcome != model.OutcomeOpen {
			t.end(received)
			return
		}
		if access.version = received.version; access.version < minVersion {
			t.reportViolation(verify.P5, "%s read version %d of key %q after version %d had committed", t.id, access.version, access.key, minVersion)
		}
		if t.lockedCount++; t.lockedCount == t.barrierIndex {
			t.onBarrier()
		} else {
			t.sendNextCall()
		}
	})
}

func (t *loadTransaction) sendCommit(call *pb.Call) {
	call.Operation = pb.Operation_OPERATION_COMMIT
	for _, access := range t.accesses {
		if access.writeBytes > 0 {
			call.Writes = append(call.Writes, &pb.Write{Key: []byte(access.key), Value: makeRow(access.version+1, access.writeBytes)})
		}
	}
	t.stream.startCall(call, t.end)
}

// end checks P8 and P9: without faults, only a victim, a transaction without locks, and a call whose timeout has passed may fail.
func (t *loadTransaction) end(last loadReply) {
	admissionTime, isVictim := t.oracle.admissionTimes[t.id], t.locks.victims[t.id] != nil
	delete(t.oracle.admissionTimes, t.id)
	switch {
	case last.outcome == model.OutcomeCommitted && !isVictim:
		t.recordWrites()
	case last.outcome == model.OutcomeDeadlock && isVictim, last.outcome == model.OutcomeOverloaded && admissionTime == 0:
	case last.outcome == model.OutcomeLockTimeout && !isVictim && t.hasTimedOut():
	case isVictim || last.outcome == model.OutcomeDeadlock:
		t.reportViolation(verify.P8, "%s ended as %s; its abort record exists: %t", t.id, last.outcome, isVictim)
	default:
		t.reportViolation(verify.P9, "%s of class %s ended as %s without a fault, %s after its first call, with %d locks: %s",
			t.id, t.name, last.outcome, t.now-t.arrivalTime, t.lockedCount, last.detail)
	}
	t.openCount--
	t.samples = append(t.samples, loadSample{t.arrivalTime, admissionTime, t.now, last.outcome})
	if t.onEnd != nil {
		t.onEnd()
	}
}

func (t *loadTransaction) hasTimedOut() bool {
	return t.lockTimeout > 0 && t.lockedCount > 0 && t.lockedCount < len(t.accesses) && t.now-t.callTime >= t.lockTimeout
}

func (t *loadTransaction) recordWrites() {
	for _, access := range t.accesses {
		if access.writeBytes == 0 {
			continue
		}
		write := rowVersion{access.key, access.version + 1}
		if t.oracle.written[write] {
			t.reportViolation(verify.P5, "%s is the second transaction that committed version %d of key %q", t.id, write.version, write.key)
		}
		t.oracle.written[write], t.oracle.versions[write.key] = true, max(t.oracle.versions[write.key], write.version)
	}
}

func (c *loadClass) countStarted() int { return c.openCount + len(c.samples) }
