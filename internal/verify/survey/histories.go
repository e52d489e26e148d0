package survey

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/parallel"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// keySampleStride is the number of distinct keys per sampled key.
const keySampleStride = 1024

// historySurvey is what the log replay needs to know about the histories.
type historySurvey struct {
	mutex sync.Mutex
	// unacknowledged holds the transactions whose commit call did not return
	// COMMITTED. The log replay sets the flag of those that committed.
	unacknowledged map[model.TxnID]*atomic.Bool
	requestResults map[uint64]RequestResult // by the hash of the idempotency key
	// sampledKeys holds the key hashes that are multiples of keySampleStride.
	sampledKeys        map[uint64]bool
	HasIncrements      bool
	HasPipelinedCommit bool
	HasFeedRecords     bool
	UnorderedCommits   []UnorderedCommit
	// SnapshotKeys holds the hashes of the keys that snapshots read.
	SnapshotKeys             map[uint64]bool
	MaxSnapshotBeginDuration int64
}

func (s *historySurvey) MarkCommitted(txn model.TxnID) {
	if isCommitted := s.unacknowledged[txn]; isCommitted != nil {
		isCommitted.Store(true)
	}
}

// IsLoggedAsCommitted reports whether the logs show that a commit without acknowledgment took effect.
func (s *historySurvey) IsLoggedAsCommitted(txn model.TxnID) bool {
	isCommitted := s.unacknowledged[txn]
	return isCommitted != nil && isCommitted.Load()
}

func (s *Survey) surveyHistories(ctx context.Context) error {
	s.Clients = &historySurvey{unacknowledged: make(map[model.TxnID]*atomic.Bool), sampledKeys: make(map[uint64]bool)}
	s.Clients.SnapshotKeys, s.Clients.requestResults = make(map[uint64]bool), make(map[uint64]RequestResult)
	histories := s.Input.Histories
	return parallel.RunTasks(ctx, len(histories), func(index int) error { return s.surveyHistory(ctx, histories[index]) })
}

// EstimateKeyCount returns about how many distinct keys the committing attempts locked.
func (s *historySurvey) EstimateKeyCount() int { return len(s.sampledKeys) * keySampleStride }

// chunkSummary is one chunk's contribution to the survey.
type chunkSummary struct {
	earliestFinishTime int64
	unacknowledged     []model.TxnID
	sampledKeys        []uint64
	lockPoints         lockPointSummary
	snapshotKeys       []uint64
	requestResults     []RequestResult
	maxBeginDuration   int64
	hasFeedRecords     bool
	clock              *clocks.AttemptSummary
}

func (c *chunkSummary) addAttempt(attempt *history.Attempt) {
	c.clock.AddAttempt(attempt)
	c.hasFeedRecords = c.hasFeedRecords || attempt.Finish == history.FinishFeed
	c.requestResults = appendRequestResult(c.requestResults, attempt)
	for _, read := range attempt.Reads {
		c.snapshotKeys = append(c.snapshotKeys, xxhash.Sum64String(read.Key))
		c.maxBeginDuration = max(c.maxBeginDuration, (attempt.FinishTime-attempt.StartTime)*steady.Microsecond)
	}
	// A snapshot is recorded after its last read, but must be replayed at its begin, before its versions are dropped.
	if attempt.Finish == history.FinishCommit || attempt.Finish == history.FinishSnapshot {
		c.earliestFinishTime = min(c.earliestFinishTime, attempt.FinishTime*steady.Microsecond)
	}
	if attempt.Finish != history.FinishCommit {
		return
	}
	c.lockPoints.addCommit(attempt)
	if attempt.Outcome != model.OutcomeCommitted {
		c.unacknowledged = append(c.unacknowledged, attempt.Txn)
	}
	for index := range attempt.Locks {
		if keyHash := xxhash.Sum64String(attempt.Locks[index].Key); keyHash%keySampleStride == 0 {
			c.sampledKeys = append(c.sampledKeys, keyHash)
		}
	}
}

// mergeSummary needs s.mutex.
func (s *historySurvey) mergeSummary(summary *chunkSummary) {
	for _, txn := range summary.unacknowledged {
		s.unacknowledged[txn] = new(atomic.Bool)
	}
	for _, result := range summary.requestResults {
		s.requestResults[result.keyHash] = result
	}
	for _, keyHash := range summary.snapshotKeys {
		s.SnapshotKeys[keyHash] = true
	}
	s.HasFeedRecords = s.HasFeedRecords || summary.hasFeedRecords
	s.MaxSnapshotBeginDuration = max(s.MaxSnapshotBeginDuration, summary.maxBeginDuration)
	for _, keyHash := range summary.sampledKeys {
		s.sampledKeys[keyHash] = true
	}
}

func (s *Survey) surveyHistory(ctx context.Context, file *source.HistoryFile) error {
	earliestByChunk := make(map[int]int64)
	err := file.ScanChunks(ctx, func(index int, chunk *history.Chunk) error {
		summary := chunkSummary{earliestFinishTime: steady.MaxTime, clock: s.Clocks.NewAttemptSummary()}
		err := chunk.DecodeAttempts(summary.addAttempt)
		s.Clients.mutex.Lock()
		defer s.Clients.mutex.Unlock()
		earliestByChunk[index] = summary.earliestFinishTime
		s.Clients.mergeSummary(&summary)
		s.Clients.mergeLockPoints(file, &summary.lockPoints)
		s.Clocks.MergeAttempts(file, summary.clock)
		return err
	})
	file.EarliestFinishTimes = make([]int64, len(earliestByChunk))
	earliest := int64(steady.MaxTime)
	for index := range slices.Backward(file.EarliestFinishTimes) {
		earliest = min(earliest, earliestByChunk[index])
		file.EarliestFinishTimes[index] = earliest
	}
	if file.IsTruncated {
		s.findings.Add(findings.NewUnverified(report.AllPromises, nil, "history %q is truncated, so its last attempts are missing", file.Name))
	}
	return err
}
