package survey

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// UnorderedCommit is a pipelined call that may have committed, but whose reply was lost.
// Neither its values nor its lock point are known. Call is on the clock of File.
type UnorderedCommit struct {
	File *source.HistoryFile
	Txn  model.TxnID
	// ChangedKeys are those of Keys whose value a commit certainly changes.
	ChangedKeys []string
	// AddedKeys are those of Keys whose entry in LastValues is certainly a delta.
	AddedKeys []string
	Keys      []string
	// LastValues has the last entry of each key in history.Attempt.Writes: its value, or the delta of an add.
	LastValues  map[string]model.Value
	Call        steady.Interval
	IsCommitted bool
}

// GetLockPoint returns the lock point of attempt or, if it has none, the time of its commit call.
func GetLockPoint(attempt *history.Attempt) int64 {
	return cmp.Or(attempt.LockPoint, attempt.FinishTime*steady.Microsecond)
}

// lockPointSummary is what a replay in the order of lock points needs to know of one chunk.
type lockPointSummary struct {
	hasPipelinedCommit, hasIncrements bool
	minLead, maxLead                  int64
	unorderedCommits                  []UnorderedCommit
}

func (l *lockPointSummary) addCommit(attempt *history.Attempt) {
	l.hasPipelinedCommit = l.hasPipelinedCommit || attempt.IsPipelined
	l.hasIncrements = l.hasIncrements || len(attempt.Increments) > 0
	call := steady.Interval{Start: attempt.FinishTime * steady.Microsecond, End: attempt.EndTime * steady.Microsecond}
	lead := GetLockPoint(attempt) - call.Start
	l.minLead, l.maxLead = min(l.minLead, lead), max(l.maxLead, lead)
	if attempt.Outcome == model.OutcomeUnknown {
		call.End = steady.MaxTime
	} else if attempt.Outcome != model.OutcomeCommitted {
		return
	}
	if attempt.IsPipelined && attempt.LockPoint == 0 {
		var keys, changedKeys, addedKeys []string
		lastValues := map[string]model.Value{}
		for _, write := range attempt.Writes {
			keys = append(keys, strings.Clone(write.Key))
			lastValues[keys[len(keys)-1]] = model.Value{Data: slices.Clone(write.Value.Data), Exists: write.Value.Exists}
			if changesValue(attempt, write) {
				changedKeys = append(changedKeys, keys[len(keys)-1])
			}
			if isUnreadAdd(attempt, write.Key) {
				addedKeys = append(addedKeys, keys[len(keys)-1])
			}
		}
		for _, increment := range attempt.Increments {
			key := strings.Clone(increment.Key)
			earlier, isWritten := lastValues[key]
			number, _ := strconv.ParseInt(string(earlier.Data), 10, 64)
			lastValues[key] = model.Value{Data: strconv.AppendInt(nil, number+increment.Delta, 10), Exists: true}
			if changedKeys = slices.DeleteFunc(changedKeys, func(changed string) bool { return changed == key }); !isWritten {
				keys, addedKeys = append(keys, key), append(addedKeys, key)
			}
			if number+increment.Delta != 0 && slices.Contains(addedKeys, key) {
				changedKeys = append(changedKeys, key)
			}
		}
		slices.Sort(keys)
		l.unorderedCommits = append(l.unorderedCommits, UnorderedCommit{
			Txn: attempt.Txn, Keys: slices.Compact(keys), ChangedKeys: changedKeys, AddedKeys: addedKeys, LastValues: lastValues,
			Call: call, IsCommitted: attempt.Outcome == model.OutcomeCommitted,
		})
	}
}

func isUnreadAdd(attempt *history.Attempt, key string) bool {
	return attempt.HasOnlyAddSteps && slices.ContainsFunc(attempt.Locks, func(call history.LockCall) bool { return call.Key == key && !call.Granted })
}

func changesValue(attempt *history.Attempt, write model.Write) bool {
	return string(write.Value.Data) != "0" && !slices.ContainsFunc(attempt.Locks, func(read history.LockCall) bool {
		return read.Granted && read.Key == write.Key && read.Value.Exists == write.Value.Exists && slices.Equal(read.Value.Data, write.Value.Data)
	})
}

// mergeLockPoints needs s.mutex.
func (s *historySurvey) mergeLockPoints(file *source.HistoryFile, summary *lockPointSummary) {
	s.HasPipelinedCommit = s.HasPipelinedCommit || summary.hasPipelinedCommit
	s.HasIncrements = s.HasIncrements || summary.hasIncrements
	file.MinLockPointLead, file.MaxLockPointLead = min(file.MinLockPointLead, summary.minLead), max(file.MaxLockPointLead, summary.maxLead)
	for _, commit := range summary.unorderedCommits {
		commit.File = file
		s.UnorderedCommits = append(s.UnorderedCommits, commit)
	}
}
