package survey

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// UnorderedWrite belongs to a pipelined call that may have committed, but whose reply was lost.
// Neither its value nor its lock point is known. Call is on the clock of File.
type UnorderedWrite struct {
	File    *source.HistoryFile
	KeyHash uint64
	Call    steady.Interval
}

// GetLockPoint returns the lock point of attempt or, if it has none, the time of its commit call.
func GetLockPoint(attempt *history.Attempt) int64 {
	return cmp.Or(attempt.LockPoint, attempt.FinishTime*steady.Microsecond)
}

// lockPointSummary is what a replay in the order of lock points needs to know of one chunk.
type lockPointSummary struct {
	hasPipelinedCommit bool
	minLead, maxLead   int64
	unorderedWrites    []UnorderedWrite
}

func (l *lockPointSummary) addCommit(attempt *history.Attempt) {
	l.hasPipelinedCommit = l.hasPipelinedCommit || attempt.IsPipelined
	call := steady.Interval{Start: attempt.FinishTime * steady.Microsecond, End: attempt.EndTime * steady.Microsecond}
	lead := GetLockPoint(attempt) - call.Start
	l.minLead, l.maxLead = min(l.minLead, lead), max(l.maxLead, lead)
	if attempt.Outcome == model.OutcomeUnknown {
		call.End = steady.MaxTime
	} else if attempt.Outcome != model.OutcomeCommitted {
		return
	}
	if attempt.IsPipelined && attempt.LockPoint == 0 {
		for _, write := range attempt.Writes {
			l.unorderedWrites = append(l.unorderedWrites, UnorderedWrite{KeyHash: xxhash.Sum64String(write.Key), Call: call})
		}
	}
}

// mergeLockPoints needs s.mutex.
func (s *historySurvey) mergeLockPoints(file *source.HistoryFile, summary *lockPointSummary) {
	s.HasPipelinedCommit = s.HasPipelinedCommit || summary.hasPipelinedCommit
	file.MinLockPointLead, file.MaxLockPointLead = min(file.MinLockPointLead, summary.minLead), max(file.MaxLockPointLead, summary.maxLead)
	for _, write := range summary.unorderedWrites {
		write.File = file
		s.UnorderedWrites = append(s.UnorderedWrites, write)
	}
}
