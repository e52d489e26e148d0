package workload

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/trace"
)

func TestZipfMatchesItsDistribution(t *testing.T) {
	const rowCount, drawCount = 10, 400_000
	random := rand.New(rand.NewPCG(1, 1))
	for _, exponent := range []float64{0, 0.7, 0.99, 1, 2} {
		var counts, weights [rowCount]float64
		var totalWeight float64
		for index := range weights {
			weights[index] = math.Pow(float64(index+1), -exponent)
			totalWeight += weights[index]
		}
		for range drawCount {
			counts[zipf{count: rowCount, exponent: exponent}.drawIndex(random)] += totalWeight / drawCount
		}
		require.InEpsilonSlice(t, weights[:], counts[:], 0.06, "exponent %v", exponent)
	}
}

func TestStallAndBurstFollowTheirSchedule(t *testing.T) {
	parameters := map[string]string{"stall": "2s", "stall_at": "1s", "burst": "500ms", "burst_at": "2s", "burst_rate": "20000"}
	generator := makeGenerator(t, Options{Name: "skewed", Rate: 1000, Duration: 4 * time.Second, Parameters: parameters}, "1/1")
	require.Equal(t, 3*time.Second, generator.GetDisturbanceEnd())
	byStream := map[string][]*trace.Transaction{}
	for _, transaction := range collectTransactions(t, generator) {
		name := transaction.ID[:strings.IndexAny(transaction.ID, "0123456789")]
		byStream[name] = append(byStream[name], transaction)
	}
	require.InEpsilon(t, 4000, len(byStream["update"]), 0.05)
	require.InEpsilon(t, 10_000, len(byStream["burst"]), 0.05)
	require.Equal(t, 2*time.Second, byStream["burst"][0].Start)
	require.Len(t, byStream["stall"], 1)
	stall := byStream["stall"][0]
	require.Equal(t, []time.Duration{time.Second, 2 * time.Second}, []time.Duration{stall.Start, stall.Steps[1].Duration})
	lockCounts := countLocksByKey(byStream["burst"])
	for key, count := range lockCounts {
		require.LessOrEqual(t, count, lockCounts[stall.Steps[0].Key], "row %s is hotter than the stalled row", key)
	}
}

// Published measurements use the planted mix, so its transactions must not change.
func TestPlantedGollardMixIsStable(t *testing.T) {
	options := Options{Name: "gollard", Rate: 5000, Duration: 2 * time.Second, Seed: 1, Parameters: map[string]string{"mix": "planted"}}
	var text bytes.Buffer
	require.NoError(t, trace.Write(t.Context(), &text, makeGenerator(t, options, "1/1")))
	digest := sha256.Sum256(regexp.MustCompile(`"class":"gollard/\w+",`).ReplaceAll(text.Bytes(), nil))
	require.Equal(t, "0277e74e106e6928a85c7761416314bfb90f0ea5e4928fa54d34092576e6545c", hex.EncodeToString(digest[:]))
}
