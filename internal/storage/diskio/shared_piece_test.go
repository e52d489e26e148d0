package diskio

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

func TestSmallTransfersShareAPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, writerCount, transferCount, transferBytes = 10 * time.Millisecond, 16, 20, diskshare.MinPieceBytes
		scheduler, class := NewScheduler(Caps{}), diskshare.Checkpoint
		waitForDisk := func(err error) error { time.Sleep(latency); return err }
		require.NoError(t, scheduler.RunLogSync(0, func() error { return waitForDisk(nil) }))
		for scheduler.GetPieceBytes(class) < 4*transferBytes {
			require.NoError(t, scheduler.RunPiece(nil, class, func() (int, error) { return scheduler.GetPieceBytes(class), waitForDisk(nil) }))
		}
		start, startBytes, errOfWriter := time.Now(), scheduler.GetStats().BackgroundBytes[class], errors.New("error of one writer")
		var inFlightBytes atomic.Int64
		var writers sync.WaitGroup
		for writerIndex := range writerCount {
			expectedError := map[int]error{3: errOfWriter}[writerIndex]
			writers.Go(func() {
				for range transferCount {
					assert.Equal(t, expectedError, scheduler.runInSharedPiece(nil, class, transferBytes, func() error {
						assert.LessOrEqual(t, int(inFlightBytes.Add(transferBytes)), scheduler.GetPieceBytes(class))
						defer inFlightBytes.Add(-transferBytes)
						return waitForDisk(expectedError)
					}))
				}
			})
		}
		writers.Wait()
		require.Less(t, time.Since(start), writerCount*transferCount*latency/3)
		require.EqualValues(t, writerCount*transferCount*transferBytes, scheduler.GetStats().BackgroundBytes[class]-startBytes)
	})
}
