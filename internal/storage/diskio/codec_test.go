package diskio

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/compression"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

func TestSaturatedDiskGetsStrongCompression(t *testing.T) {
	const pieceDelay = 50 * time.Millisecond
	scheduler := NewScheduler(Caps{})
	require.Equal(t, compression.Fast, scheduler.GetCodec())
	for now := time.Duration(0); now < 10*time.Second; now += pieceDelay {
		scheduler.policy.StartPiece(now)
		scheduler.policy.FinishPiece(diskshare.Checkpoint, diskshare.MinPieceBytes, now+pieceDelay)
	}
	require.Equal(t, compression.Strong, scheduler.GetCodec())
}
