package sim

import (
	"context"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
)

// LoadSearch runs one random LoadCase for each of a range of seeds.
type LoadSearch struct {
	FirstSeed, RunCount uint64
	WorkerCount         int
	// OnResult receives each result, one at a time.
	OnResult func(*LoadResult)
}

// LoadSummary is the result of a LoadSearch.
type LoadSummary struct {
	Runs       uint64 `json:"runs"`
	FailedRuns uint64 `json:"failed_runs"`
}

// Err returns nil if every run passed.
func (s *LoadSummary) Err() error {
	if s.FailedRuns == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d loads failed", s.FailedRuns, s.Runs)
}

// WriteText writes the counts.
func (s *LoadSummary) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "runs: %d, failed: %d\n", s.Runs, s.FailedRuns)
	return err
}

func drawLoadCase(seed uint64) LoadCase {
	random, load := newRandomSource(seed), NewLoadCase()
	load.Limit, load.IsRead = drawElement(random, listLimits()), random.drawBool(30)
	for _, parameter := range load.listParameters() {
		if parameter.searchValues != nil {
			*parameter.value = drawElement(random, parameter.searchValues)
		}
	}
	load.Seed = int(seed % maxLoadSeed)
	return load
}

// SearchLoads runs the search. Once ctx is done it starts no more runs.
func SearchLoads(ctx context.Context, search LoadSearch) (summary LoadSummary) {
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(search.WorkerCount)
	for offset := uint64(0); offset < search.RunCount && ctx.Err() == nil; offset++ {
		workers.Go(func() error {
			result := RunLoad(drawLoadCase(search.FirstSeed+offset), Options{}, nil)
			mutex.Lock()
			defer mutex.Unlock()
			if summary.Runs++; result.Err() != nil {
				summary.FailedRuns++
			}
			search.OnResult(&result)
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	return summary
}
