package serializability

import (
	"fmt"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// recentVersion is a value of a key that some snapshot reads. Its commit was called at callTime and returned at endTime.
type recentVersion struct {
	callTime, endTime int64
	valueHash         uint64
	writer            model.TxnID
	// isCertain is false for a commit with an unknown outcome. isAnyValue marks a value that nobody has read.
	isCertain, isAnyValue bool
	// isIncrement means that the commit has added delta, which resulted in operand.
	isIncrement bool
	delta       int64
	operand     addOperand
}

// snapshotState collects what the reads of one snapshot reveal about the commits that overlap its begin.
//
// A snapshot has an instant within its begin call, and each commit has one within its commit call. The snapshot
// must have exactly the commits with an earlier instant. The order of the commit calls says nothing about those instants.
type snapshotState struct {
	name               string
	startTime, endTime int64

	mutex        sync.Mutex
	observations map[model.TxnID]observation
	// lastVisible has the latest call, and firstInvisible the earliest end.
	lastVisible, firstInvisible recentVersion
}

func (r *historyReplay) newSnapshotState(attempt *history.Attempt, endTime int64) *snapshotState {
	return &snapshotState{
		name:      fmt.Sprintf("the snapshot begun at %d us", attempt.StartTime),
		startTime: endTime - (attempt.FinishTime-attempt.StartTime)*steady.Microsecond - r.getClockError(), endTime: endTime + r.getClockError(),
		observations: map[model.TxnID]observation{}, firstInvisible: recentVersion{endTime: steady.MaxTime},
	}
}

// getClockError returns the largest assumed error between the times of two histories.
func (r *historyReplay) getClockError() int64 {
	if input := r.options.Survey.Input; input.HostCount > 1 {
		return input.ClockTolerance
	}
	return 0
}

// trackWrite must precede the change of row. It keeps the versions that a snapshot may still have.
func (p *keyPartition) trackWrite(row *rowState, write *access) {
	clients := p.replay.options.Survey.Clients
	if !clients.SnapshotKeys[write.keyHash] {
		return
	}
	versions := p.getVersions(row, write.keyHash)
	horizon := write.commitTime - clients.MaxSnapshotBeginDuration - 2*p.replay.getClockError() - (p.replay.order.maxLead - p.replay.order.minLead)
	if gap := p.gaps[write.keyHash]; gap != nil && len(gap.snapshotReads) > 0 { // An increment does not end their wait.
		horizon = 0
	}
	for index := 1; index < len(versions) && versions[index].endTime < horizon; index++ {
		if versions[index].isCertain {
			versions, index = versions[index:], 0
		}
	}
	written := recentVersion{
		callTime: write.commitTime, endTime: write.replyTime, valueHash: write.valueHash, writer: write.txn, isCertain: write.kind != accessPossibleWrite,
		operand: write.operand,
	}
	if write.kind == accessIncrement {
		written.isIncrement, written.delta = true, write.increment.Delta
		written.isAnyValue = !row.isKnown || row.hasPossibleWrites || p.gaps[write.keyHash] != nil && p.gaps[write.keyHash].shift.writeCount > 0
	}
	if last := versions[len(versions)-1]; last.writer == write.txn && len(versions) > 1 { // Only a transaction's last write of a key can become visible.
		versions, written.isIncrement, written.delta = versions[:len(versions)-1], written.isIncrement && last.isIncrement, written.delta+last.delta
	}
	p.recentVersions[write.keyHash] = append(versions, written)
}

// trackVersion adds the result of unordered writes. It must precede the change of row.
func (p *keyPartition) trackVersion(row *rowState, keyHash uint64, written recentVersion) {
	if p.replay.options.Survey.Clients.SnapshotKeys[keyHash] {
		p.recentVersions[keyHash] = append(p.getVersions(row, keyHash), written)
	}
}

func (p *keyPartition) getVersions(row *rowState, keyHash uint64) []recentVersion {
	if versions := p.recentVersions[keyHash]; versions != nil {
		return versions
	}
	return []recentVersion{{valueHash: row.valueHash, operand: row.operand, isAnyValue: !row.isKnown}}
}

// checkSnapshotRead runs after all commits that were called before the snapshot's begin returned.
func (p *keyPartition) checkSnapshotRead(row *rowState, read *access) {
	snapshot, versions := read.snapshot, p.getVersions(row, read.keyHash)
	if slices.ContainsFunc(versions, func(v recentVersion) bool { return v.isIncrement }) {
		p.checkIncrementedSnapshotRead(versions, read)
		return
	}
	if laterIndex := slices.IndexFunc(versions, func(v recentVersion) bool { return v.callTime > snapshot.endTime }); laterIndex > 0 {
		versions = versions[:laterIndex]
	}
	firstMatch, lastMatch := -1, -1
	for index, candidate := range slices.Backward(versions) {
		if candidate.isAnyValue || candidate.valueHash == read.valueHash {
			firstMatch, lastMatch = index, max(lastMatch, index)
		}
		if candidate.isCertain && candidate.endTime < snapshot.startTime {
			break
		}
	}
	if firstMatch < 0 {
		p.replay.reportSnapshot(snapshot, read.key, versions[len(versions)-1].writer, "read a value that key %q did not have during its begin", read.key)
		return
	}
	for index, candidate := range versions {
		current := observation{key: read.key, isVisible: index <= firstMatch}
		switch {
		case candidate.isCertain:
			if candidate.endTime >= snapshot.startTime && (index <= firstMatch || index > lastMatch) {
				p.replay.observeVersion(snapshot, candidate, current)
			}
		case candidate.writer != model.TxnID{} && (index > lastMatch || index == firstMatch && firstMatch == lastMatch):
			candidate.endTime = steady.MaxTime // An unknown outcome is no acknowledgment.
			p.replay.observeVersion(snapshot, candidate, current)
		}
	}
}

func (r *historyReplay) observeVersion(snapshot *snapshotState, observed recentVersion, current observation) {
	snapshot.mutex.Lock()
	defer snapshot.mutex.Unlock()
	if first, exists := snapshot.observations[observed.writer]; exists {
		if first.isVisible != current.isVisible {
			r.reportSnapshot(snapshot, current.key, observed.writer, "has only one of the writes of %s to keys %q and %q", observed.writer, first.key, current.key)
		}
		return
	}
	snapshot.observations[observed.writer] = current
	if current.isVisible && observed.callTime > snapshot.lastVisible.callTime {
		snapshot.lastVisible = observed
	} else if !current.isVisible && observed.endTime < snapshot.firstInvisible.endTime {
		snapshot.firstInvisible = observed
	}
	if snapshot.firstInvisible.endTime+r.getClockError() < snapshot.lastVisible.callTime {
		r.reportSnapshot(snapshot, current.key, observed.writer, "has the commit of %s, but not that of %s, which was acknowledged before it was called",
			snapshot.lastVisible.writer, snapshot.firstInvisible.writer)
	}
}

func (r *historyReplay) reportSnapshot(snapshot *snapshotState, key string, txn model.TxnID, format string, arguments ...any) {
	f := findings.NewViolation(report.P5, []model.TxnID{txn}, "%s %s", snapshot.name, fmt.Sprintf(format, arguments...))
	f.Key = key
	r.options.Findings.AddAt(steady.ConvertToTimestamp(snapshot.endTime), f.MarkUnverifiedIf(!r.hasClockEstimates))
}
