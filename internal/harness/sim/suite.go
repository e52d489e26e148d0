package sim

import (
	"context"
	"sync"
)

// verifyInterval is the distance between the seeds of a suite whose runs package verify also checks.
const verifyInterval = 4

// Suite is a range of seeds.
type Suite struct {
	FirstSeed, RunCount uint64
	WorkerCount         int
	// OnFailure receives Result.Err of each failed run, one at a time.
	OnFailure func(error)
}

// Summary is the sum of the results of a Suite.
type Summary struct {
	Runs             uint64          `json:"runs"`
	FailedRuns       uint64          `json:"failed_runs"`
	DeadlockAborts   uint64          `json:"deadlock_aborts"`
	SimulatedSeconds float64         `json:"simulated_seconds"`
	RunsByMode       map[Mode]uint64 `json:"runs_by_mode"`
	Coverage         Coverage        `json:"coverage"`
}

// RunSuite runs the seeds in parallel. Once ctx is done it starts no more runs.
func RunSuite(ctx context.Context, suite Suite) Summary {
	summary := Summary{RunsByMode: map[Mode]uint64{}, Coverage: Coverage{}}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	offsets := make(chan uint64)
	for range suite.WorkerCount {
		workers.Go(func() {
			for offset := range offsets {
				result := Run(suite.FirstSeed+offset, Options{Verify: offset%verifyInterval == 0})
				mutex.Lock()
				if err := summary.addResult(&result); err != nil {
					suite.OnFailure(err)
				}
				mutex.Unlock()
			}
		})
	}
	for offset := uint64(0); offset < suite.RunCount && ctx.Err() == nil; offset++ {
		offsets <- offset
	}
	close(offsets)
	workers.Wait()
	return summary
}

// addResult returns result.Err.
func (s *Summary) addResult(result *Result) error {
	s.Runs++
	s.RunsByMode[result.Mode]++
	s.DeadlockAborts += result.Coverage[counterAborts]
	s.SimulatedSeconds += result.SimulatedTime.Seconds()
	s.Coverage.addCounts(result.Coverage)
	err := result.Err()
	if err != nil {
		s.FailedRuns++
	}
	return err
}
