package chaos

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	bucketDuration = 250 * time.Millisecond
	// recoveredFraction of the mean commit rate, in one bucket and over sustainedBucketCount, counts as recovered.
	recoveredFraction    = 0.95
	sustainedBucketCount = 4
)

// commitTimeline counts acknowledged commits by bucket index.
type commitTimeline map[int64]int

func findBucket(unixMicroseconds int64) int64 {
	return unixMicroseconds / bucketDuration.Microseconds()
}

func readCommitTimeline(historyPath string) (commitTimeline, error) {
	timeline := commitTimeline{}
	return timeline, visitCommits(historyPath, func(attempt *history.Attempt) { timeline[findBucket(attempt.EndTime)]++ })
}

// visitCommits passes each committed attempt of the load to visit.
func visitCommits(historyPath string, visit func(*history.Attempt)) error {
	file, err := os.Open(historyPath)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := history.NewReader(file)
	if err != nil {
		return err
	}
	for {
		attempt, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if attempt.Outcome == model.OutcomeCommitted && attempt.Finish == history.FinishCommit && !attempt.IsFinalRead {
			visit(attempt)
		}
	}
}

// getMeanCount returns the commits per bucket in [firstBucket, endBucket).
func (t commitTimeline) getMeanCount(firstBucket, endBucket int64) float64 {
	commitCount := 0
	for bucket := firstBucket; bucket < endBucket; bucket++ {
		commitCount += t[bucket]
	}
	return float64(commitCount) / float64(max(endBucket-firstBucket, 1))
}

// measureRecoveries sets each fault's ThroughputRecovery, unless the load ended first.
// The reference is the mean rate from loadStart to loadEnd, which in an open loop is the offered rate.
func (t commitTimeline) measureRecoveries(faults []FaultResult, loadStart, loadEnd time.Time) {
	endBucket := findBucket(loadEnd.UnixMicro())
	threshold := recoveredFraction * t.getMeanCount(findBucket(loadStart.UnixMicro())+1, endBucket)
	for index := range faults {
		fault := &faults[index]
		for bucket := findBucket(fault.StartTime) + 1; bucket < endBucket && threshold > 0; bucket++ {
			if min(float64(t[bucket]), t.getMeanCount(bucket, bucket+sustainedBucketCount)) >= threshold {
				bucketEnd := time.UnixMicro((bucket + 1) * bucketDuration.Microseconds())
				fault.ThroughputRecovery = roundUpToMilliseconds(bucketEnd.Sub(time.UnixMicro(fault.StartTime)))
				break
			}
		}
	}
}
