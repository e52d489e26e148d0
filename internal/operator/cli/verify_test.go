package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// writeGrantLog writes an event log in which two transactions hold one key in the given mode.
func writeGrantLog(t *testing.T, mode model.Mode) (directory string) {
	directory = t.TempDir()
	writer, err := eventlog.OpenWriter(eventlog.WriterOptions{
		Directory: directory, Node: 1, LoopCount: 1, MaxBytes: 1 << 20, Fatal: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	sink := writer.NewSink(0, nil)
	sink.Append(&eventlog.Record{Type: eventlog.TableOpen, Timestamp: 1})
	for _, sequence := range []uint64{2, 3} {
		sink.Append(&eventlog.Record{
			Type: eventlog.Grant, Timestamp: model.Timestamp(sequence), Txn: model.TxnID{Sequence: sequence}, Key: "row\x1b[2J", Mode: mode,
		})
	}
	require.NoError(t, writer.Close())
	return directory
}

func TestVerifyAndEventsCommands(t *testing.T) {
	valid, conflicting := writeGrantLog(t, model.Shared), writeGrantLog(t, model.Exclusive)
	for _, test := range []struct {
		arguments      []string
		expectedStatus int
		expectedOutput string
	}{
		{[]string{"verify", "--data-dir", valid, "--json"}, exitSuccess, `{"ok":true,"violations":[],"unverified":[],`},
		{[]string{"verify", "--data-dir", conflicting, "--json"}, exitFailure, `{"ok":false,"violations":[{"promise":"P6",`},
		{[]string{"verify", "--data-dir", conflicting}, exitFailure, `VIOLATION P6: shard 0 granted key "row\x1b[2J"`},
		{[]string{"events"}, exitUsage, "a subcommand is required"},
		{[]string{"verify"}, exitUsage, "data-dir"},
		{[]string{"verify", "--data-dir", t.TempDir()}, exitUsage, "no readable event log"},
		{[]string{"verify", "--data-dir", valid, "--history", valid}, exitUsage, "not a history file"},
		{[]string{"verify", "--data-dir", valid, "--clock-tolerance", "-1s"}, exitUsage, "--clock-tolerance"},
		{[]string{"events", "dump", valid, "--txn", model.TxnID{Sequence: 3}.String()}, exitSuccess, `03 request=0 key="row\x1b[2J" mode=shared node=1`},
		{[]string{"events", "dump", valid, "--txn", "3"}, exitUsage, "--txn"},
	} {
		var stdout, stderr strings.Builder
		require.Equal(t, test.expectedStatus, Run(t.Context(), test.arguments, nil, &stdout, &stderr), test.arguments)
		output := stdout.String() + stderr.String()
		require.Contains(t, output, test.expectedOutput)
		require.NotContains(t, output, "\x1b")
		require.Equal(t, test.arguments[len(test.arguments)-1] == "--json", json.Valid([]byte(stdout.String())))
	}
}
