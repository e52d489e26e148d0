package bench

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/verify/history"
)

const recentKeyCount = 8192

// SnapshotSummary describes the snapshots of a run. Times run from the begin call to the last row.
type SnapshotSummary struct {
	Sums     Distribution `json:"sum_ms"`
	Listings Distribution `json:"listing_ms"`
	// MaxRows is the most rows that one sum read.
	MaxRows int64 `json:"max_rows"`
	MinSum  int64 `json:"min_sum"`
	MaxSum  int64 `json:"max_sum"`
	// IsSumConstant means that the deltas of each of this process's commits add up to 0.
	IsSumConstant bool   `json:"is_sum_constant"`
	Failed        uint64 `json:"failed"`
	FirstError    string `json:"first_error,omitempty"`
}

// snapshotStatistics is guarded by the recorder's mutex.
type snapshotStatistics struct {
	summary        SnapshotSummary
	sums, listings histogram
	// recentKeys is a ring of the last written keys, and writeCount the number that it has received.
	recentKeys [recentKeyCount]string
	writeCount int
}

func newSnapshotStatistics() *snapshotStatistics {
	return &snapshotStatistics{summary: SnapshotSummary{IsSumConstant: true}, sums: newHistogram(), listings: newHistogram()}
}

func (s *snapshotStatistics) addWrites(finished *record) {
	if finished.Finish != history.FinishCommit {
		return
	}
	var delta int64
	for _, changed := range finished.changes {
		s.recentKeys[s.writeCount%recentKeyCount] = changed.key
		s.writeCount++
		delta += changed.newValue - changed.oldValue
	}
	s.summary.IsSumConstant = s.summary.IsSumConstant && delta == 0
}

func (r *recorder) listRecentKeys(maxCount int) (keys []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for number := max(r.snapshots.writeCount-maxCount, 0); number < r.snapshots.writeCount; number++ {
		keys = append(keys, r.snapshots.recentKeys[number%recentKeyCount])
	}
	return keys
}

func (r *recorder) addSnapshot(finished *snapshotRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch s, summary, duration := r.snapshots, &r.snapshots.summary, finished.EndTime-finished.StartTime; {
	case finished.err != nil:
		summary.Failed++
		summary.FirstError = cmp.Or(summary.FirstError, finished.err.Error())
	case finished.isListing:
		s.listings.add(duration)
	default:
		if s.sums.TotalCount() == 0 {
			summary.MinSum, summary.MaxSum = finished.sum, finished.sum
		}
		s.sums.add(duration)
		summary.MinSum, summary.MaxSum = min(summary.MinSum, finished.sum), max(summary.MaxSum, finished.sum)
		summary.MaxRows = max(summary.MaxRows, finished.rowCount)
	}
	r.appendHistory(&finished.Attempt)
}

// summarize returns nil if s is nil.
func (s *snapshotStatistics) summarize() *SnapshotSummary {
	if s == nil {
		return nil
	}
	s.summary.Sums, s.summary.Listings = s.sums.summarize(), s.listings.summarize()
	return &s.summary
}

func (s *Summary) evaluateSnapshots(options *Options) {
	snapshots, reportErrors, reportSums := s.Snapshots, s.addFailure, s.addFailure
	if options.AllowFaultOutcomes {
		reportErrors = s.addWarning
	}
	if options.Trace != nil && options.Part.Count() > 1 { // The other parts may change the sum.
		reportSums = s.addWarning
	}
	if snapshots.Failed > 0 {
		reportErrors("%d snapshots failed: %s", snapshots.Failed, snapshots.FirstError)
	}
	if snapshots.IsSumConstant && snapshots.MinSum != snapshots.MaxSum {
		reportSums("snapshots have sums from %d to %d, but no commit of this process changes the sum", snapshots.MinSum, snapshots.MaxSum)
	}
}
