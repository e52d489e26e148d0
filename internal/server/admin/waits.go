package admin

import (
	"context"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/waitstats"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const (
	pastWaitsPath = "/api/v1/waits/sum"
	// maxListedCauses bounds PastWaits.Entries.
	maxListedCauses = 1000
)

// Period is the times in [Start, End).
type Period struct {
	Start model.Timestamp `json:"start"`
	End   model.Timestamp `json:"end"`
}

// PastWaits has the waits that have ended on one node.
type PastWaits struct {
	Entries []waitstats.Entry `json:"entries"`
	// StartTime is that of the node's process, which has no earlier waits.
	StartTime time.Time `json:"start_time"`
}

// SumPastWaits returns the waits that ended on node during period.
func (c *Client) SumPastWaits(ctx context.Context, node model.NodeID, period Period) (PastWaits, error) {
	return postQuery[PastWaits](ctx, c, node, pastWaitsPath, period)
}

func (s *Server) sumPastWaits(ctx context.Context, period Period) (PastWaits, error) {
	sum := waitstats.Totals{}
	if err := s.node.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		loopEngine.Shards().WaitHistory().SumWaits(sum, time.Duration(period.Start), time.Duration(period.End))
	}); err != nil {
		return PastWaits{}, err
	}
	sum.Trim(maxListedCauses)
	return PastWaits{Entries: sum.ListEntries(), StartTime: processStartTime}, nil
}

// waitClasses has the first waitstats.MaxHistogramCount classes that a node has exported. Each loop has its own first ones.
type waitClasses struct {
	mutex sync.Mutex
	names map[string]bool
}

// findLabel never changes its result for a class, so that no histogram decreases.
func (w *waitClasses) findLabel(class string) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.names == nil {
		w.names = map[string]bool{waitstats.OtherClass: true}
	}
	if !w.names[class] && len(w.names) > waitstats.MaxHistogramCount {
		return waitstats.OtherClass
	}
	w.names[class] = true
	return class
}

// collectWaitHistograms returns them by the class of the waiter.
func (s *Server) collectWaitHistograms(ctx context.Context) (map[string]*loop.Histogram, error) {
	sums := map[string]*loop.Histogram{waitstats.OtherClass: {}}
	if err := s.node.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		for class, histogram := range loopEngine.Shards().WaitHistory().VisitHistograms {
			if class = s.waitClasses.findLabel(class); sums[class] == nil {
				sums[class] = new(loop.Histogram)
			}
			sums[class].Add(histogram)
		}
	}); err != nil {
		return nil, err
	}
	return sums, nil
}
