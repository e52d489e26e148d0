package explain

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// The first page of a shard is small, because most searches need only the newest few certificates of all shards.
const (
	firstScanCount         = 4
	firstFilteredScanCount = 32
	scanCountFactor        = 4
)

// certificateSource is a reachable replica. One that serves has applied every reported certificate.
type certificateSource struct {
	node         model.NodeID
	appliedIndex uint64
	isServing    bool
}

func (s certificateSource) getPreference() uint64 {
	if s.isServing {
		return math.MaxUint64
	}
	return s.appliedIndex
}

// findSources returns the replicas of each shard, the most current first.
func findSources(ctx context.Context, client *admin.Client) (map[model.ShardID][]certificateSource, error) {
	results := queryNodes(ctx, client, client.GetNodeReport)
	sources := map[model.ShardID][]certificateSource{}
	for _, result := range results {
		for _, replica := range result.value.Replicas {
			_, isServing := slices.BinarySearch(result.value.Status.ServingShards, replica.Shard)
			sources[replica.Shard] = append(sources[replica.Shard],
				certificateSource{result.node, replica.AppliedIndex, isServing})
		}
	}
	for _, replicas := range sources {
		slices.SortFunc(replicas, func(left, right certificateSource) int {
			return cmp.Compare(right.getPreference(), left.getPreference())
		})
	}
	return sources, joinNodeErrors(results)
}

// certificateCursor reads the matching certificates of one shard, newest first.
type certificateCursor struct {
	// query.End is the exclusive upper bound of the certificates that have not been read.
	query   admin.CertificateQuery
	sources []certificateSource
	buffer  []*model.Certificate
	// isPossiblyStale is set once a page has come from a replica that did not serve the shard.
	isPossiblyStale bool
	// needsPage is set during fillBuffers until the page has arrived.
	needsPage bool
	err       error
}

func (c *certificateCursor) isComplete() bool { return c.query.End <= c.query.Start }

func (c *certificateCursor) canAdvance() bool { return !c.isComplete() && len(c.sources) > 0 }

// fillBuffers reads one page for each cursor whose buffer is under half full, with one call per node where possible.
// A cursor drops each replica that fails.
func fillBuffers(ctx context.Context, client *admin.Client, cursors []*certificateCursor) {
	for _, cursor := range cursors {
		cursor.needsPage = len(cursor.buffer) < cursor.query.ScanCount/2
	}
	for {
		cursorsByNode := map[model.NodeID][]*certificateCursor{}
		for _, cursor := range cursors {
			if cursor.needsPage && cursor.canAdvance() {
				cursorsByNode[cursor.sources[0].node] = append(cursorsByNode[cursor.sources[0].node], cursor)
			}
		}
		batches := slices.Collect(maps.Values(cursorsByNode))
		if len(batches) == 0 {
			return
		}
		runParallel(len(batches), func(index int) { readPages(ctx, client, batches[index]) })
	}
}

// readPages makes one call for cursors, whose first sources are on the same node.
func readPages(ctx context.Context, client *admin.Client, cursors []*certificateCursor) {
	node := cursors[0].sources[0].node
	queries := make([]admin.CertificateQuery, len(cursors))
	for index, cursor := range cursors {
		queries[index] = cursor.query
	}
	pages, err := client.ScanCertificates(ctx, node, queries)
	if err == nil {
		cursors = cursors[:len(pages)]
	}
	for index, cursor := range cursors {
		if cursor.err = err; err == nil {
			cursor.err = cursor.addPage(pages[index])
		}
		if cursor.err != nil {
			cursor.sources = cursor.sources[1:]
		}
	}
}

func (c *certificateCursor) addPage(page admin.CertificatePage) error {
	source := c.sources[0]
	if page.Error != "" {
		return fmt.Errorf("node %d: %q", source.node, page.Error)
	}
	certificates := make([]*model.Certificate, len(page.Matches))
	for index, encoded := range page.Matches {
		certificates[index] = new(model.Certificate)
		if codec.Unmarshal(encoded, certificates[index]) != nil || len(certificates[index].Edges) < 2 {
			return fmt.Errorf("node %d: malformed certificate of shard %d", source.node, c.query.Shard)
		}
	}
	c.buffer = append(c.buffer, certificates...)
	c.isPossiblyStale = c.isPossiblyStale || !source.isServing
	c.needsPage = false
	c.query.End = page.NextEnd
	c.query.ScanCount = min(scanCountFactor*c.query.ScanCount, admin.MaxCertificateScanCount)
	return nil
}
