package serializability

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/parallel"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

type accessKind uint8

const (
	accessSharedRead accessKind = iota
	accessExclusiveRead
	accessWrite
	// accessPossibleWrite belongs to a commit whose outcome neither the client nor the logs know.
	accessPossibleWrite
	accessSnapshotRead
	accessIncrement
)

func getReadKind(mode model.Mode) accessKind {
	if mode == model.Exclusive {
		return accessExclusiveRead
	}
	return accessSharedRead
}

// access is one read or write of a transaction that called commit at commitTime.
type access struct {
	position   int64 // in the serialOrder
	lockPoint  int64 // 0 if no reply had one
	commitTime int64
	replyTime  int64 // when the client received the lock or, for a write, the outcome
	endTime    int64 // when the client received the outcome
	keyHash    uint64
	valueHash  uint64
	txn        model.TxnID
	key        string
	kind       accessKind
	// snapshot is set for accessSnapshotRead, whose commitTime is the end of the begin call.
	snapshot *snapshotState
	// host timed the access. Its times are exact among those of that host, and otherwise within clockError.
	host       *clocks.HostClock
	clockError int64
	// operand is set only if the histories have an unordered commit or an increment.
	operand addOperand
	// increment is set for accessIncrement.
	increment *history.Increment
}

const absentValueHash = 0

func hashValue(value model.Value) uint64 {
	if !value.Exists {
		return absentValueHash
	}
	return xxhash.Sum64(value.Data)
}

// rowState is one key in the serial execution.
type rowState struct {
	valueHash uint64
	operand   addOperand
	// source wrote the value, or was the first to read it.
	source model.TxnID
	// lastReadTime and lastExclusiveTime are commit calls of transactions that locked the key.
	lastReadTime, lastExclusiveTime int64
	// isKnown is false before the first access: the cluster may have held data before the histories.
	isKnown           bool
	isWritten         bool
	isUnread          bool
	hasPossibleWrites bool
}

// keyPartition replays the accesses of some keys, and checks P5 and the clients' view of P6.
type keyPartition struct {
	replay    *historyReplay
	pending   []access
	order     []accessOrder
	sorted    []access // the buffer of sortByKey
	watermark int64

	rowIndexes     map[uint64]int
	rows           []rowState
	recentVersions map[uint64][]recentVersion
	gaps           map[uint64]*keyGap
	// possibleWrites holds, by key hash, the writes with unknown outcome since the last committed access.
	possibleWrites            map[uint64][]access
	writtenCount, unreadCount int64
	// uncheckedIncrementCount counts the increments of rows whose value is unknown.
	uncheckedIncrementCount int64
}

type accessOrder struct {
	position int64
	index    int
}

func newKeyPartition(replay *historyReplay) *keyPartition {
	keyCount := replay.options.Survey.Clients.EstimateKeyCount() / parallel.PartitionCount / int(replay.passCount)
	return &keyPartition{
		replay:         replay,
		rowIndexes:     make(map[uint64]int, keyCount),
		rows:           make([]rowState, 0, keyCount+keyCount/8),
		recentVersions: make(map[uint64][]recentVersion),
		gaps:           make(map[uint64]*keyGap),
		possibleWrites: make(map[uint64][]access),
	}
}

// replayBefore executes the pending accesses whose position precedes watermark.
func (p *keyPartition) replayBefore(watermark int64) {
	if watermark == p.watermark {
		return
	}
	p.watermark, p.order = watermark, p.order[:0]
	if maxHostError := p.replay.options.Survey.Clocks.GetMaxHostError(); maxHostError > 0 && !p.replay.order.usesLockPoints {
		p.replayByKey(watermark, 2*maxHostError)
		return
	}
	for index := range p.pending {
		if position := p.pending[index].position; position < watermark {
			p.order = append(p.order, accessOrder{position, index})
		}
	}
	slices.SortFunc(p.order, func(a, b accessOrder) int {
		if a.position != b.position {
			return cmp.Compare(a.position, b.position)
		}
		return a.index - b.index
	})
	for _, next := range p.order {
		p.applyAccess(&p.pending[next.index])
	}
	p.pending = slices.DeleteFunc(p.pending, func(a access) bool { return a.position < watermark })
}

func (p *keyPartition) getRow(keyHash uint64) *rowState {
	index, exists := p.rowIndexes[keyHash]
	if !exists {
		index = len(p.rows)
		p.rowIndexes[keyHash] = index
		p.rows = append(p.rows, rowState{})
	}
	return &p.rows[index]
}

func (p *keyPartition) applyAccess(a *access) {
	switch row := p.getRow(a.keyHash); a.kind {
	case accessSnapshotRead:
		if p.mayFollowUnorderedWrite(a) {
			p.gaps[a.keyHash].snapshotReads = append(p.gaps[a.keyHash].snapshotReads, *a)
		} else {
			p.checkSnapshotRead(row, a)
		}
	case accessPossibleWrite:
		p.trackWrite(row, a)
		row.hasPossibleWrites = true
		// Only a transaction's last write of a key can become visible.
		earlier := slices.DeleteFunc(p.possibleWrites[a.keyHash], func(other access) bool { return other.txn == a.txn })
		p.possibleWrites[a.keyHash] = slices.Concat(earlier, []access{*a})
	case accessIncrement:
		p.applyIncrement(row, a)
	case accessWrite:
		p.closeGap(row, a, false)
		p.trackWrite(row, a)
		p.applyWrite(row, a)
	default:
		p.checkLockOverlap(row, a)
		p.applyRead(row, a)
	}
}

func (p *keyPartition) clearPossibleWrites(row *rowState, keyHash uint64) {
	if row.hasPossibleWrites {
		row.hasPossibleWrites = false
		delete(p.possibleWrites, keyHash)
	}
}

// countWrite marks row as written, and as not read back.
func (p *keyPartition) countWrite(row *rowState) {
	if !row.isWritten {
		p.writtenCount++
	}
	if !row.isUnread {
		p.unreadCount++
	}
	row.isWritten, row.isUnread = true, true
}

func (p *keyPartition) applyWrite(row *rowState, write *access) {
	p.clearPossibleWrites(row, write.keyHash)
	p.countWrite(row)
	row.valueHash, row.operand = write.valueHash, write.operand
	row.source = write.txn
	row.isKnown = true
}

func (p *keyPartition) applyRead(row *rowState, read *access) {
	if row.isUnread {
		row.isUnread = false
		p.unreadCount--
	}
	isCurrent := !row.isKnown || row.valueHash == read.valueHash
	needsWrite := !isCurrent
	if row.hasPossibleWrites && p.resolvePossibleWrites(p.possibleWrites[read.keyHash], read, isCurrent) {
		needsWrite = false
	}
	if !p.closeGap(row, read, needsWrite) && needsWrite {
		p.reportWrongRead(row.source, *read, "%s committed after %s, but did not read the value that it left in key %q")
	}
	p.clearPossibleWrites(row, read.keyHash)
	if !row.isKnown || !isCurrent {
		row.valueHash, row.operand = read.valueHash, read.operand
		row.source = read.txn
		row.isKnown = true
	}
}

// resolvePossibleWrites records what read proves about writes, and reports whether one of them explains its value.
func (p *keyPartition) resolvePossibleWrites(writes []access, read *access, isCurrent bool) bool {
	if p.mayFollowUnorderedWrite(read) { // That write may have replaced any of them.
		return slices.ContainsFunc(writes, func(write access) bool { return write.valueHash == read.valueHash })
	}
	for index, write := range slices.Backward(writes) {
		if write.valueHash != read.valueHash {
			p.replay.observeCommit(write.txn, read.commitTime, observation{read.txn, read.key, false})
			continue
		}
		if !isCurrent && !slices.ContainsFunc(writes[:index],
			func(other access) bool { return other.valueHash == read.valueHash }) {
			p.replay.observeCommit(write.txn, read.commitTime, observation{read.txn, read.key, true})
		}
		return true
	}
	return false
}

// unknownCommits collects what reads reveal about commits with unknown outcome.
type unknownCommits struct {
	mutex        sync.Mutex
	observations map[model.TxnID]observation
}

type observation struct {
	reader    model.TxnID
	key       string
	isVisible bool
}

// observeCommit checks that all writes of txn took effect, or none.
func (r *historyReplay) observeCommit(txn model.TxnID, readTime int64, current observation) {
	r.unknown.mutex.Lock()
	defer r.unknown.mutex.Unlock()
	first, exists := r.unknown.observations[txn]
	if !exists {
		r.unknown.observations[txn] = current
		return
	}
	if first.isVisible == current.isVisible {
		return
	}
	if current.isVisible {
		first, current = current, first
	}
	r.options.Findings.AddAt(steady.ConvertToTimestamp(readTime), findings.NewViolation(report.P5, []model.TxnID{txn, first.reader, current.reader},
		"the commit of %s is not atomic: %s read its write of key %q, but %s did not read its write of key %q",
		txn, first.reader, first.key, current.reader, current.key).MarkUnverifiedIf(!r.hasClockEstimates))
}

// reportWrongRead passes the reader, previous and the key to format.
func (p *keyPartition) reportWrongRead(previous model.TxnID, read access, format string) {
	p.reportUnlessWrittenOutside(findings.NewViolation(report.P5, []model.TxnID{read.txn, previous}, format, read.txn, previous, read.key), previous, read)
}

// reportUnlessWrittenOutside adds f, as unverified if a transaction outside the histories may have changed the row between previous and read.
func (p *keyPartition) reportUnlessWrittenOutside(f *findings.Finding, previous model.TxnID, read access) {
	f.Key = read.key
	f.Review = func(f *findings.Finding, e *findings.Evidence) {
		isGrantOfKey := func(r findings.NodeRecord) bool {
			return r.Type == eventlog.Grant && r.Key == read.key && !r.Carried && !r.IsReclaim()
		}
		for _, timestamp := range e.ExclusiveGrants[read.key] {
			// Any increment since the last read changes the sum, and previous is only the last of them.
			isAfterPrevious := p.replay.options.Survey.Clients.HasIncrements ||
				!e.HasRecord(previous, func(r findings.NodeRecord) bool { return isGrantOfKey(r) && r.Timestamp > timestamp })
			if isAfterPrevious &&
				!e.HasRecord(read.txn, func(r findings.NodeRecord) bool { return isGrantOfKey(r) && r.Timestamp < timestamp }) {
				f.Severity = findings.SeverityUnverified
				f.Message += "; a transaction outside the histories locked the key in between"
				return
			}
		}
	}
	p.replay.options.Findings.AddAt(steady.ConvertToTimestamp(read.commitTime), f.MarkUnverifiedIf(!p.replay.hasClockEstimates))
}

// checkLockOverlap checks P6 without the logs: a transaction that commits cannot receive
// a lock before an earlier, conflicting one has called commit. It needs a single clock.
func (p *keyPartition) checkLockOverlap(row *rowState, read *access) {
	conflictTime := row.lastExclusiveTime
	if read.kind == accessExclusiveRead {
		conflictTime, row.lastExclusiveTime = row.lastReadTime, read.commitTime
	}
	row.lastReadTime = read.commitTime
	if read.replyTime < conflictTime && conflictTime != read.commitTime && p.replay.options.Survey.Input.HostCount == 1 {
		p.replay.options.Findings.AddAt(steady.ConvertToTimestamp(read.commitTime), findings.NewViolation(report.P6, []model.TxnID{read.txn, row.source},
			"%s received its lock on key %q %s before a conflicting holder called commit, and both committed",
			read.txn, read.key, time.Duration(conflictTime-read.replyTime)))
	}
}
