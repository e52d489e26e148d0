package shard

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// One entry of tens of megabytes can delay an event loop until its shards elect other leaders.
func TestEvidenceOfALongCycleIsProposedInBoundedEntries(t *testing.T) {
	h, edge := newProtocolHarness(t), model.CertificateEdge{Records: strings.Repeat("r", 2*model.MaxKeyBytes)}
	h.replica.table.victims.proposeEvidence(&model.Certificate{Edges: slices.Repeat([]model.CertificateEdge{edge}, 10_000)})
	entries := h.replica.table.proposer.unappliedEntries
	require.NotEmpty(t, entries)
	knownissue.ExpectFailure(t, "A cycle of tens of thousands of transactions with very long keys", func(t require.TestingT) {
		for _, entry := range entries {
			require.LessOrEqual(t, len(entry), model.MaxMessageBytes)
		}
	})
}
