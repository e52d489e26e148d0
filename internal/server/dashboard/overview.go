package dashboard

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// cacheDuration bounds the overview's load on the cluster, whatever the number of viewers.
	cacheDuration         = 2 * time.Second
	rowLimit              = 8
	overviewDeadlockLimit = 6
)

// cache shares one value among the requests of cacheDuration.
type cache[T any] struct {
	mutex    sync.Mutex
	value    T
	loadTime time.Time
}

func (c *cache[T]) getValue(ctx context.Context, client *admin.Client, loadValue func(context.Context, *admin.Client) T) T {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadTime) >= cacheDuration {
		// Other viewers share the result, so this viewer's disconnection must not cancel it.
		c.value = loadValue(context.WithoutCancel(ctx), client)
		c.loadTime = time.Now()
	}
	return c.value
}

// healthData is what the browser keeps current.
type healthData struct {
	Time   time.Time
	Status *explain.Status
	// Nodes start with those that have a problem.
	Nodes []explain.NodeSummary
	// FailingNodes are the first of those, which the header of every page names.
	FailingNodes     []explain.NodeSummary
	OmittedNodeCount int
	Charts           []chart
	ChartError       error
	// HasPartialSums is set if some chart has a PartialPath.
	HasPartialSums bool
}

func loadHealth(ctx context.Context, client *admin.Client) *healthData {
	data := &healthData{Time: time.Now()}
	var query sync.WaitGroup
	query.Go(func() { data.Status = explain.GetStatus(ctx, client) })
	samples, completeCount, err := explain.GetActivity(ctx, client)
	data.Charts, data.ChartError, data.HasPartialSums = makeCharts(samples, completeCount, client.GetCluster().ShardCount), err, completeCount < len(samples)
	query.Wait()
	data.Nodes = slices.DeleteFunc(slices.Clone(data.Status.Nodes), explain.NodeSummary.IsHealthy)
	data.FailingNodes = slices.Clone(data.Nodes[:min(len(data.Nodes), rowLimit)])
	data.OmittedNodeCount = len(data.Nodes) - len(data.FailingNodes)
	for _, node := range data.Status.Nodes {
		if node.IsHealthy() {
			data.Nodes = append(data.Nodes, node)
		}
	}
	return data
}

// listData is what stays as it is until the viewer reloads the page.
type listData struct {
	Time       time.Time
	Contention *explain.Contention
	Deadlocks  deadlockList
}

func loadLists(ctx context.Context, client *admin.Client) *listData {
	data := &listData{Time: time.Now()}
	var query sync.WaitGroup
	query.Go(func() { data.Contention = explain.GetContention(ctx, client, rowLimit) })
	data.Deadlocks = listDeadlocks(ctx, client, admin.CertificateFilter{End: explain.MaxTimestamp}, overviewDeadlockLimit)
	query.Wait()
	return data
}

func (s *site) buildOverview(ctx context.Context, client *admin.Client, _ *http.Request) page {
	var data struct {
		Health *healthData
		Lists  *listData
	}
	var query sync.WaitGroup
	query.Go(func() { data.Health = s.health.getValue(ctx, client, loadHealth) })
	data.Lists = s.lists.getValue(ctx, client, loadLists)
	query.Wait()
	return page{http.StatusOK, "overview", data}
}

func (s *site) buildLiveSections(ctx context.Context, client *admin.Client, _ *http.Request) page {
	return page{http.StatusOK, "live", s.health.getValue(ctx, client, loadHealth)}
}
