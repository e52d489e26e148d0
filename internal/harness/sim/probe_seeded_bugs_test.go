//go:build seededbugs

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
)

func TestOracleDetectsAnAbortWithoutAProbe(t *testing.T) {
	const maxSeed = 200
	seededbug.SetActive(seededbug.NoProbe)
	defer seededbug.SetActive("")
	for seed := uint64(1); seed <= maxSeed; seed++ {
		if violations := Run(seed, Options{}).Violations; len(violations) > 0 {
			require.Equal(t, EdgeChasing, violations[0].Promise, "seed %d", seed)
			seededbug.SetActive("")
			require.NoError(t, new(Run(seed, Options{})).Err())
			return
		}
	}
	t.Fatalf("seeds 1 to %d have no finding", maxSeed)
}
