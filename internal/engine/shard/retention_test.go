package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage"
)

// The harness has no other node, so its Timestamps follow the wrong clock.
func TestWrongClockDoesNotChangeRetention(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, clockStep := range []time.Duration{year, -year} {
		h := newCommitHarness()
		countRecords := func() (count int) {
			h.rows.ScanRecords([]byte{certificatePrefix}, []byte{evidencePrefix + 1}, 10, false,
				func(records []storage.Record, _ error) { count = len(records) })
			return count
		}
		h.applyCommits(testOutcomeRetention)
		lastCommit, decidedAt := h.commits[len(h.commits)-1], h.context.NextTimestamp()
		h.storeEvidence(&stored.EvidenceBody{DecidedAt: decidedAt, Evidence: []byte{1}})
		require.NoError(t, h.storeCertificate(model.TxnID{}, codec.Marshal(&model.Certificate{ID: model.CertificateID{DecidedAt: decidedAt}})))

		h.clockStep = clockStep
		h.applyCommits(testOutcomeRetention)
		require.Equal(t, model.OutcomeCommitted, h.getOutcome(lastCommit), "clock step is %s", clockStep)
		h.applyCommits(testCertificateRetention - testOutcomeRetention)
		require.Equal(t, 2, countRecords(), "clock step is %s", clockStep)

		require.NoError(t, h.RestoreState(h.SaveState()))
		h.applyCommits(testCertificateRetention / 10)
		require.Zero(t, countRecords(), "clock step is %s", clockStep)
	}
}
