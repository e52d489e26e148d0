//go:build nextversion && seededbugs

package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// runAcrossActivation is Run with a check that no frame has a changed format before the finalization. It counts the later ones by marker.
func runAcrossActivation(seed uint64, markerCounts map[uint64]int) Result {
	return runConfigured(seed, func(w *world) {
		w.network.onFrame = func(envelopes []wire.Envelope) {
			for _, marker := range []uint64{clusterversion.NextMessageMarker, clusterversion.NextCommandMarker} {
				encoded := binary.LittleEndian.AppendUint64(nil, marker)
				for _, envelope := range envelopes {
					if !bytes.Contains(envelope.Payload, encoded) {
						continue
					}
					if markerCounts[marker]++; w.now < w.getFinalizationTime() {
						w.reportViolation(Internal, "marker %x precedes the finalization", marker)
					}
				}
			}
		}
	})
}

func TestNextVersionKeepsAllPromisesAcrossItsActivation(t *testing.T) {
	markerCounts := map[uint64]int{}
	for seed := range *mixedSeedCount {
		checkRandomRun(t, new(runAcrossActivation(seed, markerCounts)).Err())
	}
	require.Len(t, markerCounts, 2)
}

func TestNextVersionFailsWithAWrongGate(t *testing.T) {
	defer seededbug.SetActive("")
	for bug, expected := range map[seededbug.Bug]string{
		seededbug.EarlyFormat:    "precedes the finalization",
		seededbug.ApplyByVersion: "entry count is",
	} {
		seededbug.SetActive(bug)
		var findings string
		for seed := range uint64(5) {
			findings += fmt.Sprintln(runAcrossActivation(seed, map[uint64]int{}).Violations)
		}
		require.Contains(t, findings, expected)
	}
}
