package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/harness/workload"
)

var serverURL = flag.String("url", "", "URL of a scratch PostgreSQL server or MongoDB replica set")

// runTransfers sends transfers to a hot row from rows of a second shard.
func runTransfers(t *testing.T, form, valueBytes string, wrapDatabase func(database) database) bench.Summary {
	if *serverURL == "" {
		t.Skip("the -url flag is not set")
	}
	connected, err := connectDatabase(t.Context(), *serverURL, form)
	require.NoError(t, err)
	opened, err := openStore(t.Context(), wrapDatabase(connected))
	require.NoError(t, err)
	summary, err := bench.Run(t.Context(), bench.Options{External: opened, Workload: workload.Options{
		Name: "hot-account", Rate: 100, Duration: 200 * time.Millisecond,
		Parameters: map[string]string{"shards": "2", "max_attempts": "1000", "value_bytes": valueBytes},
	}})
	require.NoError(t, err)
	require.Positive(t, summary.Committed)
	require.Equal(t, summary.Transactions+1, summary.FinalRead.Rows)
	return summary
}

func TestBalancesMatchOnNewAndUsedRows(t *testing.T) {
	forms := []string{formPipelined, formPipelined}
	if strings.HasPrefix(*serverURL, "mongodb") {
		forms = append(forms, formInteractive, formOptimistic)
	}
	for _, form := range forms {
		for _, valueBytes := range []string{"0", "1000"} {
			summary := runTransfers(t, form, valueBytes, func(connected database) database { return connected })
			require.NoError(t, summary.Err(), form, valueBytes)
		}
	}
}

func TestBenchCommandReportsItsCommits(t *testing.T) {
	if *serverURL == "" {
		t.Skip("the -url flag is not set")
	}
	var output bytes.Buffer
	command := newBenchCommand()
	command.SetOut(&output)
	command.SetArgs([]string{"--url", *serverURL, "--workload", "uniform", "--rate", "100", "--duration", "200ms", "--json"})
	require.NoError(t, command.Execute())
	var summary bench.Summary
	require.NoError(t, json.Unmarshal(output.Bytes(), &summary))
	require.Positive(t, summary.Committed)
}

// lossyDatabase acknowledges its first commit without sending it.
type lossyDatabase struct {
	database
	hasLostCommit atomic.Bool
}

func (d *lossyDatabase) newSession() session {
	if d.hasLostCommit.Swap(true) {
		return d.database.newSession()
	}
	return lossySession{d.database.newSession()}
}

type lossySession struct{ session }

func (lossySession) commitAccesses(context.Context, []access) error { return nil }

func TestFinalReadFindsLostCommit(t *testing.T) {
	summary := runTransfers(t, formPipelined, "0", func(connected database) database { return &lossyDatabase{database: connected} })
	require.EqualValues(t, 2, summary.FinalRead.MismatchedRows)
	require.Error(t, summary.Err())
}
