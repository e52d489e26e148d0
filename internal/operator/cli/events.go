package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func init() { registerCommand(newEventsCommand) }

// eventFilter selects records. An empty list selects all.
type eventFilter struct {
	transactions []model.TxnID
	keys         []string
	shards       []uint
}

func (f *eventFilter) matchesRecord(record *eventlog.Record) bool {
	return (len(f.transactions) == 0 || slices.Contains(f.transactions, record.Txn)) &&
		(len(f.keys) == 0 || slices.Contains(f.keys, record.Key)) &&
		(len(f.shards) == 0 || slices.Contains(f.shards, uint(record.Shard)))
}

func newEventsCommand() *cobra.Command {
	var filter eventFilter
	var transactions []string
	dump := &cobra.Command{
		Use:   "dump PATH...",
		Short: "Print the records of event log segments, or of all segments under directories",
		Long:  "Prints one record per line, stream by stream. Pipe the output to `sort -n` for timestamp order.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			filter.transactions = make([]model.TxnID, len(transactions))
			for index, text := range transactions {
				if err := filter.transactions[index].UnmarshalText([]byte(text)); err != nil {
					return usageError{fmt.Errorf("--txn: %w", err)}
				}
			}
			return dumpEvents(command.Context(), command.OutOrStdout(), paths, &filter)
		},
	}
	dump.Flags().StringSliceVar(&transactions, "txn", nil, "print only the records of these transaction IDs")
	dump.Flags().StringArrayVar(&filter.keys, "key", nil, "print only the waits and grants of this key (repeatable)")
	dump.Flags().UintSliceVar(&filter.shards, "shard", nil, "print only the records of these shards")
	return newCommandGroup("events", "Inspect event logs", dump)
}

func dumpEvents(ctx context.Context, destination io.Writer, paths []string, filter *eventFilter) error {
	catalog, err := eventlog.FindSegments(paths)
	if err != nil {
		return usageError{err}
	}
	if len(catalog.Streams) == 0 {
		return usageError{fmt.Errorf("found no readable event log (*%s) in %q", eventlog.FileExtension, paths)}
	}
	output := bufio.NewWriter(destination)
	corruptPaths := catalog.UnreadablePaths
	for _, segment := range slices.Concat(catalog.Streams...) {
		err := eventlog.ReadFile(segment.Path, func(reader *eventlog.Reader) error {
			err := dumpSegment(output, reader, filter)
			if reader.Ending == eventlog.EndingCorrupt {
				corruptPaths = append(corruptPaths, segment.Path)
			}
			return err
		})
		if err = errors.Join(err, output.Flush(), ctx.Err()); err != nil {
			return err
		}
	}
	if len(corruptPaths) > 0 {
		return fmt.Errorf("corrupt segments: %q", corruptPaths)
	}
	return nil
}

func dumpSegment(output io.Writer, reader *eventlog.Reader, filter *eventFilter) error {
	var record eventlog.Record
	for {
		if err := reader.Next(&record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if filter.matchesRecord(&record) {
			fmt.Fprintf(output, "%s node=%d\n", &record, reader.Header.Node)
		}
	}
}
