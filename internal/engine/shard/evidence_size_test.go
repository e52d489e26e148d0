package shard

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// One entry of tens of megabytes can delay an event loop until its shards elect other leaders.
func TestEvidenceOfALongCycleIsProposedInBoundedEntries(t *testing.T) {
	h, edge := newProtocolHarness(t), model.CertificateEdge{Records: strings.Repeat("r", 2*model.MaxKeyBytes)}
	h.replica.table.victims.proposeEvidence(&model.Certificate{Edges: slices.Repeat([]model.CertificateEdge{edge}, 10_000)})
	entries := h.replica.table.proposer.unappliedEntries
	require.NotEmpty(t, entries)
	for _, entry := range entries {
		require.LessOrEqual(t, len(entry), model.MaxMessageBytes)
	}
	h.replica.table.proposer.proposeBatch()
	h.applyProposals()
	var evidence eventlog.Evidence
	h.replica.set.ReadEvidence(model.CertificateID{Shard: localShard}, func(records []storage.Record, err error) {
		require.NoError(t, err)
		require.NoError(t, codec.Unmarshal(records[0].Value, &evidence))
	})
	require.True(t, slices.Equal(evidence.Edges, slices.Repeat([]string{edge.Records}, 10_000)))
}
