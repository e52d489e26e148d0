package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func limitNoResource(w *world) {
	w.limitResources(&resourcePlan{
		disks:              slices.Repeat([]diskPlan{{maxLogBytes: w.cluster.Limits.RaftLogMiB << 20}}, scriptNodeCount),
		linkBytesPerSecond: make([]int64, scriptNodeCount), rows: newLoadedRows(smallRowBytes, true),
	})
}

// The keys are random, so the table's image has 14 MB after its compression.
func TestHoldersOutlastTheMoveOfALargeTableOnASlowLink(t *testing.T) {
	t.Parallel()
	const holderCount, keysPerHolder, linkBytesPerSecond = 14, 1000, 2 << 20
	result := collectScriptResult(t, 0, func(s *script) {
		random, suffix := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
		var holders []*attempt
		for range holderCount {
			var keys []string
			for range keysPerHolder {
				_, _ = random.Read(suffix)
				keys = append(keys, "{0}"+string(suffix))
			}
			holders = append(holders, s.beginHolding(0, shared, keys...))
		}
		leader := s.getNode(1)
		leader.resources.egress.bytesPerSecond = linkBytesPerSecond
		leader.setDraining(true)
		s.runFor(time.Second)
		for _, holder := range holders[:2] {
			holder.commitAfter(0)
		}
		s.runFor(time.Minute)
		for _, holder := range holders[2:] {
			holder.commitAfter(0)
		}
		s.runFor(5 * time.Second)
		leader.setDraining(false)
		s.requireOutcome(model.OutcomeCommitted, holders[2:]...)
		knownissue.ExpectFailure(t, "Calls end as UNAVAILABLE while a large lock table crosses a slow link", func(t require.TestingT) {
			for _, holder := range holders[:2] {
				require.Equal(t, model.OutcomeCommitted, holder.Outcome)
			}
		})
	}, limitNoResource)
	require.Empty(t, result.Violations)
}
