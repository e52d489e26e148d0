package stored

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestSnapshotAndRestoreBodiesMatchGoldenBytes(t *testing.T) {
	require.Equal(t, "\x05\x01"+string(codec.Marshal(&sampleTxn)), string(codec.Marshal(&Cut{Timeout: 5, IncludedTxns: []model.TxnID{sampleTxn}})))
	require.Equal(t, "\x03\x04\x00\x00\x00\x00\x00\x00\x00\x02\x04\x01k\x01v", string(codec.Marshal(&RestoreStep{
		State: model.RestoreState{Run: 3, Source: 4, Phase: model.RestoreLoading}, Rows: model.RowList{}.AppendRow([]byte("k"), []byte("v")),
	})))
}
