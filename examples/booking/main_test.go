package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

func TestBookingIsAbortedOnceAndRetried(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: 8, TLS: true})
	var output strings.Builder
	require.NoError(t, runExample(t.Context(), cluster.ConfigPath, &output))
	require.Regexp(t, `^booking is the victim of deadlock \S+ and will be retried:
  \w{24} "booking" waits for "\{203\}account/escrow" on shard 3
  \w{24} "settlement" waits for "\{17\}account/customer" on shard 1
balances: customer 9910, escrow 0, carrier 90
$`, output.String())
}
