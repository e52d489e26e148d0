package explain

import (
	"context"

	"github.com/edgechase/edgechase/internal/server/admin"
)

// GetActivity returns the sums of all nodes' samples, newest first. The error names the nodes that they omit.
// Only the first completeCount sums have all the others, since a restart erases a node's samples.
// Samples are matched by age, so wrong wall clocks do not matter.
func GetActivity(ctx context.Context, client *admin.Client) (sums []admin.ActivitySample, completeCount int, _ error) {
	client = client.WithFailFast()
	results := queryNodes(ctx, client, client.ListActivity)
	completeCount = admin.MaxActivitySamples
	for _, result := range results {
		if result.err == nil {
			completeCount = min(completeCount, len(result.value))
		}
		for age, sample := range result.value {
			if age == len(sums) {
				sums = append(sums, admin.ActivitySample{})
			}
			for series, value := range sample {
				sums[age][series] += value
			}
		}
	}
	return sums, min(completeCount, len(sums)), joinNodeErrors(results)
}
