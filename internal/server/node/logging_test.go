package node

import (
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoggerLimitsEachMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := NewLogger(&output, slog.LevelInfo, false)
		for shard := range logBurst + 7 {
			logger.With("shard", shard).Info("frequent")
		}
		logger.Info("rare", "key", "a\nb")
		require.Equal(t, logBurst, strings.Count(output.String(), "frequent"))
		require.Contains(t, output.String(), `msg=rare key="a\nb"`)
		time.Sleep(time.Second)
		logger.Info("frequent")
		require.Contains(t, output.String(), "msg=frequent suppressed=7")
	})
}

func TestLoggerLimitsDistinctMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := NewLogger(&output, slog.LevelInfo, true)
		for index := range 3 * maxLimitedMessages {
			logger.Info(strconv.Itoa(index))
		}
		require.Equal(t, maxLimitedMessages+logBurst, strings.Count(output.String(), `"msg"`))
	})
}
