package sim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// generationSize cases are derived from the same parents, so the search does not depend on the worker count.
	generationSize = 32
	// newCasePercent of the cases after the first generation are drawn instead of mutated.
	newCasePercent = 20
)

// GraphSearch looks for the graphs that cost the detector most. It keeps the worst case so far of
// each shape, with and without faults, for each of two objectives, and runs mutations of those.
type GraphSearch struct {
	Seed, RunCount uint64
	WorkerCount    int
	// OnFailure receives GraphResult.Err of each failed run, one at a time.
	OnFailure func(error)
}

// GraphSummary is the result of a GraphSearch.
type GraphSummary struct {
	Runs       uint64 `json:"runs"`
	FailedRuns uint64 `json:"failed_runs"`
	// Worst is indexed by objective, shape and the presence of faults, as in "messages/ring/healthy".
	Worst map[string]GraphResult `json:"worst"`
}

// Err returns nil if every run passed.
func (s *GraphSummary) Err() error {
	if s.FailedRuns == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d graphs failed", s.FailedRuns, s.Runs)
}

// WriteText writes the worst cases and the counts.
func (s *GraphSummary) WriteText(output io.Writer) error {
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(s.Worst)) {
		fmt.Fprintf(&text, "%s: ", key)
		_ = new(s.Worst[key]).WriteText(&text) // A Builder returns no error.
	}
	_, err := fmt.Fprintf(output, "%sruns: %d, failed: %d\n", &text, s.Runs, s.FailedRuns)
	return err
}

var graphObjectives = map[string]func(DetectionCost) float64{
	"messages": DetectionCost.GetBoundUsage,
	"lifetime": func(cost DetectionCost) float64 { return float64(cost.LongestLifetime) },
}

// SearchGraphs runs the search. Once ctx is done it starts no more generations.
func SearchGraphs(ctx context.Context, search GraphSearch) GraphSummary {
	random := newRandomSource(search.Seed)
	summary := GraphSummary{Worst: map[string]GraphResult{}}
	for summary.Runs < search.RunCount && ctx.Err() == nil {
		results := make([]GraphResult, min(generationSize, search.RunCount-summary.Runs))
		var workers errgroup.Group
		workers.SetLimit(search.WorkerCount)
		for index := range results {
			graph := summary.drawCase(random)
			workers.Go(func() error {
				results[index] = RunGraph(graph, Options{Verify: index%verifyInterval == 0})
				return nil
			})
		}
		_ = workers.Wait() // No worker returns an error.
		for index := range results {
			if err := summary.addResult(&results[index]); err != nil {
				search.OnFailure(err)
			}
		}
	}
	return summary
}

func (s *GraphSummary) drawCase(random randomSource) GraphCase {
	if len(s.Worst) == 0 || random.drawBool(newCasePercent) {
		return drawGraphCase(random)
	}
	return mutateGraphCase(random, s.Worst[drawElement(random, slices.Sorted(maps.Keys(s.Worst)))].Case)
}

// addResult returns result.Err.
func (s *GraphSummary) addResult(result *GraphResult) error {
	for objective, getScore := range graphObjectives {
		key := objective + "/" + string(result.Case.Shape) + "/" + string(result.Case.getMode())
		if getScore(result.Cost) >= getScore(s.Worst[key].Cost) {
			s.Worst[key] = *result
		}
	}
	s.Runs++
	if result.Finding != "" {
		s.FailedRuns++
	}
	return result.Err()
}
