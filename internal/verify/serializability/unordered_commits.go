package serializability

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/parallel"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// unorderedCommit is a survey.UnorderedCommit on the common clock.
//
// It has no position in the replay. On each key it lies in a gap between two ordered transactions, where it changes
// the value. If it took effect at all, each of its keys needs a gap during its call in which the value may have changed.
type unorderedCommit struct {
	txn         model.TxnID
	call        steady.Interval
	isCommitted bool
	writes      []*unorderedWrite
}

// noGapTime is the earliestTime of a write that fits in no gap so far.
const noGapTime = steady.MaxTime

// unorderedWrite is one key of an unorderedCommit. Only the partition of that key changes it.
type unorderedWrite struct {
	commit       *unorderedCommit
	key          string
	changesValue bool
	// isAdd is false for a put, and if the history does not say.
	isAdd bool
	// valueHash is that of the value that the write leaves in an absent row.
	valueHash uint64
	operand   addOperand
	// matchingRead, unless it is nil, is the key's first read. It returned valueHash, which may also be the initial value.
	matchingRead *access
	// isConsumed means that it has explained one read. It cannot explain another, or it was applied twice.
	isConsumed bool
	// provingRead, unless it is nil, returned a value that only this write can explain.
	provingRead *access
	// earliestTime is the start of the first gap in which the write may have taken effect.
	earliestTime int64
}

// keyGap is the period since the last ordered transaction on a key that has unordered writes.
type keyGap struct {
	previousTxn model.TxnID
	startTime   int64
	// operand is the value that previousTxn left.
	operand addOperand
	// hasIncrements means that ordered increments lie in the gap, which do not end it. operand includes their deltas.
	hasIncrements bool
	shift         shiftRange
	// futureWrites, in the order of their calls, become activeWrites when a gap reaches their call.
	futureWrites, activeWrites []*unorderedWrite
	// snapshotReads wait for the end of the gap, which reveals the written value.
	snapshotReads []access
}

func (r *historyReplay) collectUnorderedCommits() {
	for _, surveyed := range r.options.Survey.Clients.UnorderedCommits {
		clock := r.options.Survey.Clocks.GetHostClock(surveyed.File)
		commit := &unorderedCommit{txn: surveyed.Txn, isCommitted: surveyed.IsCommitted, call: steady.Interval{
			Start: clock.ConvertTime(surveyed.Call.Start) - r.getClockError(), End: clock.ConvertTime(surveyed.Call.End) + r.getClockError(),
		}}
		for _, key := range surveyed.Keys {
			commit.writes = append(commit.writes, &unorderedWrite{
				commit: commit, key: key, changesValue: slices.Contains(surveyed.ChangedKeys, key), earliestTime: noGapTime,
				valueHash: hashValue(surveyed.LastValues[key]), operand: parseOperand(surveyed.LastValues[key]),
				isAdd: slices.Contains(surveyed.AddedKeys, key),
			})
		}
		r.unorderedCommits = append(r.unorderedCommits, commit)
	}
	slices.SortFunc(r.unorderedCommits, func(a, b *unorderedCommit) int { return cmp.Compare(a.call.Start, b.call.Start) })
}

func (r *historyReplay) assignUnorderedWrites() {
	for _, commit := range r.unorderedCommits {
		for _, write := range commit.writes {
			if keyHash := xxhash.Sum64String(write.key); r.isInPass(keyHash) {
				gaps := r.partitions[keyHash%parallel.PartitionCount].gaps
				gaps[keyHash] = cmp.Or(gaps[keyHash], &keyGap{})
				gaps[keyHash].futureWrites = append(gaps[keyHash].futureWrites, write)
			}
		}
	}
}

func (g *keyGap) activateWrites(endTime int64) {
	for ; len(g.futureWrites) > 0 && g.futureWrites[0].commit.call.Start <= endTime; g.futureWrites = g.futureWrites[1:] {
		g.activeWrites = append(g.activeWrites, g.futureWrites[0])
	}
}

// findCandidates returns the writes that can lie in the gap if it ends at endTime.
func (g *keyGap) findCandidates(endTime int64) []*unorderedWrite {
	g.activateWrites(endTime)
	g.shift = shiftRange{}
	g.activeWrites = slices.DeleteFunc(g.activeWrites, func(w *unorderedWrite) bool { return w.provingRead != nil || w.commit.call.End < g.startTime })
	if index := slices.IndexFunc(g.activeWrites, func(w *unorderedWrite) bool { return w.commit.call.Start > endTime }); index >= 0 {
		return g.activeWrites[:index]
	}
	return g.activeWrites
}

// closeGap must precede the change of row by next. needsWrite means that no ordered write explains the value that
// next read. The result says whether an unordered one does.
func (p *keyPartition) closeGap(row *rowState, next *access, needsWrite bool) (isExplained bool) {
	gap := p.gaps[next.keyHash]
	if gap == nil {
		return false
	}
	defer func() { gap.operand, gap.hasIncrements = next.operand, false }()
	if gap.previousTxn == next.txn && next.txn != (model.TxnID{}) {
		return false
	}
	candidates := gap.findCandidates(next.replyTime)
	if next.kind != accessWrite && next.valueHash == absentValueHash && !row.hasPossibleWrites && !slices.ContainsFunc(candidates, mayLeaveNoRow) {
		candidates = nil // The row would exist after any of them, whatever its earlier value.
	}
	if !row.isKnown && next.kind != accessWrite && !row.hasPossibleWrites && len(candidates) == 1 &&
		next.valueHash != absentValueHash && next.valueHash == candidates[0].valueHash {
		candidates[0].matchingRead = new(*next)
	}
	isExplained = needsWrite && consumeWrite(candidates)
	// A second write can restore the value that the first replaced.
	mayHaveChanged := !row.isKnown || next.kind == accessWrite || row.valueHash != next.valueHash || row.hasPossibleWrites || len(candidates) > 1
	if len(candidates) > 0 && mayHaveChanged {
		possible := candidates
		// A put without a reply can lie anywhere among the increments.
		hasPutAmongIncrements := gap.hasIncrements && slices.ContainsFunc(candidates, func(w *unorderedWrite) bool { return !w.isAdd })
		if row.isKnown && next.kind != accessWrite && !row.hasPossibleWrites && !hasPutAmongIncrements {
			possible = p.checkGapValue(gap, candidates, row, next)
		}
		for _, write := range possible {
			write.earliestTime = min(write.earliestTime, gap.startTime)
		}
		first := candidates[0].commit
		written := recentVersion{callTime: first.call.Start, endTime: next.endTime, valueHash: next.valueHash, operand: next.operand, isAnyValue: true}
		if isExplained && len(candidates) == 1 {
			candidates[0].provingRead = new(*next)
		}
		if isExplained && len(candidates) == 1 && !gap.hasIncrements {
			written.writer, written.endTime, written.isCertain, written.isAnyValue = first.txn, min(first.call.End, next.endTime), true, false
		}
		p.trackVersion(row, next.keyHash, written)
	}
	for index := range gap.snapshotReads {
		p.checkSnapshotRead(row, &gap.snapshotReads[index])
	}
	gap.previousTxn, gap.startTime, gap.snapshotReads = next.txn, max(gap.startTime, next.commitTime), nil
	return isExplained
}

// checkGapValue returns the candidates that can have taken effect. After a finding it returns all, so that no second one follows.
func (p *keyPartition) checkGapValue(gap *keyGap, candidates []*unorderedWrite, row *rowState, read *access) []*unorderedWrite {
	possible, verdict := gap.selectPossibleWrites(candidates, row, read)
	switch verdict {
	case gapExplained:
		return possible
	case gapUnexplained:
		p.reportWrongRead(row.source, *read, "%s committed after %s, and read a value of key %q that no order of the commits without a reply explains")
	case gapUndecided:
		p.replay.options.Findings.AddAt(steady.ConvertToTimestamp(read.commitTime), findings.NewUnverified(report.P5, []model.TxnID{read.txn},
			"%s read key %q after %d commits without a reply, which have too many possible sums", read.txn, read.key, len(candidates)))
	}
	return candidates
}

func mayLeaveNoRow(w *unorderedWrite) bool { return w.valueHash == absentValueHash || !w.changesValue }

// consumeWrite uses the candidate whose call ends first, which leaves the most for later reads.
func consumeWrite(candidates []*unorderedWrite) (isFound bool) {
	available := slices.DeleteFunc(slices.Clone(candidates), func(w *unorderedWrite) bool { return w.isConsumed })
	if len(available) > 0 {
		slices.MinFunc(available, func(a, b *unorderedWrite) int { return cmp.Compare(a.commit.call.End, b.commit.call.End) }).isConsumed = true
	}
	return len(available) > 0
}

// mayFollowUnorderedWrite reports whether one can lie between the key's last ordered transaction and read.
func (p *keyPartition) mayFollowUnorderedWrite(read *access) bool {
	gap := p.gaps[read.keyHash]
	return gap != nil && len(gap.findCandidates(read.replyTime)) > 0
}

// closeFinalGaps treats the end of the histories as a write without a read: it reveals nothing about the last value.
func (p *keyPartition) closeFinalGaps() {
	for keyHash, gap := range p.gaps {
		row := p.getRow(keyHash)
		if slices.ContainsFunc(gap.findCandidates(steady.MaxTime), func(w *unorderedWrite) bool {
			return w.commit.isCommitted && w.changesValue && w.earliestTime == noGapTime
		}) {
			p.countWrite(row)
		}
		p.closeGap(row, &access{kind: accessWrite, keyHash: keyHash, replyTime: steady.MaxTime, endTime: steady.MaxTime}, false)
	}
}

// checkUnorderedCommit runs after the last pass. It checks that all writes of commit took effect, or none.
func (r *historyReplay) checkUnorderedCommit(commit *unorderedCommit) {
	hasEffect, latestTime, matchTime := commit.isCommitted, commit.call.End, int64(steady.MaxTime)
	for _, write := range commit.writes {
		if write.provingRead != nil {
			hasEffect, latestTime = true, min(latestTime, write.provingRead.replyTime+r.getClockError())
		}
		if write.matchingRead != nil {
			matchTime = min(matchTime, write.matchingRead.replyTime+r.getClockError())
		}
	}
	verb := "committed"
	if !hasEffect {
		if matchTime == steady.MaxTime {
			return
		}
		verb, latestTime = "appears to have committed", min(latestTime, matchTime)
	}
	isMissing := func(w *unorderedWrite) bool { return w.changesValue && w.earliestTime > latestTime }
	if index := slices.IndexFunc(commit.writes, isMissing); index >= 0 {
		f := findings.NewViolation(report.P5, []model.TxnID{commit.txn},
			"%s %s, but key %q kept its value, so the commit is lost or not atomic", commit.txn, verb, commit.writes[index].key)
		f.Key = commit.writes[index].key
		r.options.Findings.AddAt(steady.ConvertToTimestamp(latestTime), f.MarkUnverifiedIf(!r.hasClockEstimates || !hasEffect))
	}
}
