package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/storage"
)

func TestRefusalsOfLookupsLeaveTheDiskWithinAYear(t *testing.T) {
	const lookupCount, dayCount = 100, 365
	h := newProtocolHarness(t)
	countRecords := func() (recordCount int) {
		h.replica.rows.ScanRecords([]byte{refusalPrefix}, []byte{refusalPrefix + 1}, 2*lookupCount, false, func(records []storage.Record, err error) {
			require.NoError(t, err)
			recordCount = len(records)
		})
		return recordCount
	}
	for range lookupCount {
		h.exchangeMessage(&wire.OutcomeQuery{Txn: h.makeFirstRequest().Wait.Txn}, new(wire.OutcomeReply))
	}
	h.archiveRestrictions()
	require.Equal(t, lookupCount, countRecords())
	for range dayCount {
		context := h.replica.context
		context.SetTime(context.Now(), context.WallTime()+int64(24*time.Hour))
		h.replica.SaveState()
	}
	remainingCount := countRecords()
	knownissue.ExpectFailure(t, "Lookups of transactions that did not commit", func(t require.TestingT) { require.Zero(t, remainingCount) })
}
