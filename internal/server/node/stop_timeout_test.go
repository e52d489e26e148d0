package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func TestOnlyABlockedStopTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := &Options{Cluster: config.NewDefault(), DrainTimeout: time.Minute, DataDirectory: "data", Logger: slog.New(slog.DiscardHandler)}
		runWithStopTime := func(stopTime time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			return limitStopTime(ctx, options, func() error {
				time.Sleep(time.Hour + stopTime)
				return nil
			})
		}
		require.ErrorContains(t, runWithStopTime(2*options.DrainTimeout), "volume of data is frozen")
		require.NoError(t, runWithStopTime(options.DrainTimeout+time.Second))
	})
}
