package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// recorder collects the finished attempts of all loops into the statistics and the files.
type recorder struct {
	mutex      sync.Mutex
	statistics *statistics
	graphs     *graphRecorder      // nil unless the workload forms graphs
	snapshots  *snapshotStatistics // nil unless the load has snapshots
	recent     progress
	files      []*outputFile
	results    *resultsWriter
	history    *history.Writer
	historyErr error
}

// progress describes the transactions that have ended since the monitor's last sample.
type progress struct {
	finishedCount, commitCount int64
	maxLag                     time.Duration
}

func newRecorder(ctx context.Context, options *Options, header history.Header) (*recorder, error) {
	created := &recorder{statistics: newStatistics(header.StartTime)}
	if err := created.openFiles(ctx, options, header); err != nil {
		return nil, errors.Join(err, created.close())
	}
	return created, nil
}

func (r *recorder) openFiles(ctx context.Context, options *Options, header history.Header) error {
	if options.ResultsPath != "" {
		file, err := r.createFile(ctx, options.ResultsPath)
		if err != nil {
			return err
		}
		r.results = &resultsWriter{output: file, origin: header.StartTime}
	}
	if options.HistoryPath == "" {
		return nil
	}
	file, err := r.createFile(ctx, options.HistoryPath)
	if err == nil {
		r.history, err = history.NewWriter(file, header)
	}
	return err
}

func (r *recorder) createFile(ctx context.Context, path string) (*outputFile, error) {
	file, err := createOutputFile(ctx, path)
	if err == nil {
		r.files = append(r.files, file)
	}
	return file, err
}

// addAttempt records an attempt that will be retried, or one of the final read.
func (r *recorder) addAttempt(finished *record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addAttemptLocked(finished)
}

func (r *recorder) addFeedRecord(record *history.Attempt) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appendHistory(record)
}

// addGraphMember records the first attempt of a transaction with a barrier.
func (r *recorder) addGraphMember(ended *execution) {
	if r.graphs != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.graphs.addFirstAttempt(ended)
	}
}

// addTransactions records transactions of the load, and their last attempts.
func (r *recorder) addTransactions(executions []*execution) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, finished := range executions {
		r.addAttemptLocked(&finished.record)
		r.addTransactionLocked(&finished.record, finished.attempts, finished.transaction)
	}
}

func (r *recorder) addAttemptLocked(finished *record) {
	if !finished.IsFinalRead {
		r.statistics.addAttempt(finished)
	}
	if r.snapshots != nil {
		r.snapshots.addWrites(finished)
	}
	r.appendHistory(&finished.Attempt)
}

func (r *recorder) appendHistory(attempt *history.Attempt) {
	if r.history != nil && r.historyErr == nil {
		r.historyErr = r.history.Append(attempt)
	}
}

func (r *recorder) addTransactionLocked(last *record, attempts []attemptResult, transaction *trace.Transaction) {
	r.recent.maxLag = max(r.recent.maxLag, r.statistics.addTransaction(last, attempts, transaction))
	r.recent.finishedCount++
	if last.Outcome == model.OutcomeCommitted {
		r.recent.commitCount++
	}
	if r.results != nil {
		r.results.writeLine(last.Label, attempts)
	}
}

func (r *recorder) takeProgress() (recent progress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recent, r.recent = r.recent, progress{}
	return recent
}

// close completes the files.
func (r *recorder) close() error {
	errs := []error{r.historyErr}
	// A history that lacks an attempt gets no end marker.
	if r.history != nil && r.historyErr == nil {
		errs = append(errs, r.history.Close())
	}
	for _, file := range r.files {
		errs = append(errs, file.close())
	}
	return errors.Join(errs...)
}
