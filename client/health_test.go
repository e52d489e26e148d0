package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/wakeup"
)

func TestUnsentPingCountsAsSilenceOnlyWhileASendIsBlocked(t *testing.T) {
	c := &connection{queued: wakeup.NewSignal()}
	c.streams = []*stream{newStream(c, nil)}
	c.streams[0].openCount.Add(1)
	c.isReady.Store(true)
	runChecks := func() time.Duration {
		for range 3 {
			c.checkHealth(time.Minute)
		}
		return c.health.silence
	}
	require.Equal(t, checkInterval, runChecks(), "the first check requests the ping")
	c.isSending.Store(true)
	require.Equal(t, 4*checkInterval, runChecks())
	c.isSending.Store(false)
	require.Len(t, c.streams[0].takeMessages(nil, new(traffic)), 1)
	require.Equal(t, 5*checkInterval, runChecks())
}
