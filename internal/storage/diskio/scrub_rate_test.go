package diskio

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

type endlessFile struct{}

func (endlessFile) ReadAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (endlessFile) Fd() uintptr                              { return vfs.InvalidFd }

// A pass that is an hour behind maxScrubPeriod must read 1 TB in the rest of a week. Checkpoints that keep up have a lag under 0.75.
func TestLateScrubOfASaturatedDiskCoversATerabyteInAWeek(t *testing.T) {
	const minBytesPerSecond, duration = 1e12 / (7*24 - 1) / 3600, 30 * time.Second
	for name, caps := range volumes {
		synctest.Test(t, func(t *testing.T) {
			scheduler := NewScheduler(caps)
			scrubber := NewScrubber(scheduler)
			time.Sleep(time.Hour + time.Second)
			scrubber.SetProgress(0)
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			scheduler.SetLag(diskshare.Checkpoint, 0.75)
			repeat := func(request func() error) {
				for ctx.Err() == nil {
					assert.NoError(t, request())
				}
			}
			go repeat(func() error {
				time.Sleep(time.Microsecond) // The first sync arrives behind a piece.
				return scheduler.RunLogSync(128<<10, func() error { return nil })
			})
			go repeat(func() error {
				return scheduler.RunPiece(nil, diskshare.Checkpoint, func() (int, error) { return scheduler.GetPieceBytes(diskshare.Checkpoint), nil })
			})
			reader, data, offset := scrubber.NewReader(ctx, endlessFile{}), make([]byte, 8<<10), int64(0)
			for ; ctx.Err() == nil; offset += int64(len(data)) {
				_, _ = reader.ReadAt(data, offset) // It fails only at the end of ctx.
			}
			time.Sleep(time.Second)
			require.True(t, scheduler.GetStats().IsBottleneck, name)
			require.Greater(t, float64(offset)/duration.Seconds(), minBytesPerSecond, name)
			t.Logf("%s: %.1f MB/s", name, float64(offset)/duration.Seconds()/1e6)
		})
	}
}
