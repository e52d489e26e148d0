package changefeed

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// checker checks one consumer at a time.
type checker struct {
	*clientRecords
	survey   *survey.Survey
	findings *findings.Collection
	result   *report.Report
}

// CheckConsumers checks all feed records of the histories. It needs the results of the log replay.
func CheckConsumers(ctx context.Context, surveyed *survey.Survey, found *findings.Collection, result *report.Report) error {
	if !surveyed.Clients.HasFeedRecords {
		return nil
	}
	records, err := readClientRecords(ctx, surveyed)
	if err != nil {
		return err
	}
	c := &checker{records, surveyed, found, result}
	for _, file := range surveyed.Input.Histories {
		for index, lastIndex := 0, 0; index <= lastIndex; index++ {
			if lastIndex, err = c.checkConsumer(ctx, file, index); err != nil {
				return file.WrapError(err)
			}
		}
	}
	for id := range c.restores {
		found.Add(findings.NewUnverified(report.P5, nil, "no consumer has the changes until %s, to check the rows of %s", formatTimestamp(id.timestamp), id.label))
	}
	return nil
}

// checkConsumer returns the highest index of a consumer in file.
func (c *checker) checkConsumer(ctx context.Context, file *source.HistoryFile, index int) (lastIndex int, _ error) {
	reader, err := file.OpenReader()
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	var current *consumer
	var chunk history.Chunk
	for readErr := error(nil); readErr == nil; {
		const chunkBytes = 1 << 20
		if readErr = reader.ReadChunk(&chunk, chunkBytes); readErr != nil && !errors.Is(readErr, io.EOF) && !errors.Is(readErr, history.ErrTruncated) {
			return 0, readErr
		}
		if err := errors.Join(ctx.Err(), chunk.DecodeAttempts(func(attempt *history.Attempt) {
			if attempt.Finish != history.FinishFeed || attempt.Feed.Kind == history.RestoredRows {
				return
			}
			if lastIndex = max(lastIndex, min(attempt.Feed.Consumer, maxConsumerCount-1)); attempt.Feed.Consumer != index {
				return
			}
			if current == nil {
				current = c.newConsumer(file, fmt.Sprintf("consumer %d of %q", index, file.Name))
			}
			current.addRecord(attempt)
		})); err != nil {
			return 0, err
		}
	}
	if current != nil {
		current.finishChecks()
	}
	return lastIndex, nil
}

// maxConsumerCount bounds the passes over one file.
const maxConsumerCount = 64
