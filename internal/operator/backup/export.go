package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/edgechase/edgechase/client"
)

const bufferBytes = 256 << 10

// Export writes a snapshot of the rows with prefix as JSON Lines: a header, the rows in key order, and their Totals.
func Export(ctx context.Context, store *client.Client, prefix string, output io.Writer, progress *Progress) (Totals, error) {
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{Prefix: prefix, IdleTimeout: snapshotIdleTimeout})
	if err != nil {
		return Totals{}, err
	}
	defer snapshot.Close()
	progress.startStep("writing rows")
	return writeLines(output, func(visit rowVisitor) error {
		rowCount := int64(0)
		for row, err := range snapshot.Scan(ctx, prefix) {
			if rowCount++; err == nil {
				err = cmp.Or(visit([]byte(row.Key), row.Value), progress.reportRow(ctx, rowCount))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// ExportSource is Export for the rows of a backup or an archive. It needs no cluster, and checks its input before it writes.
func ExportSource(ctx context.Context, source Source, prefix string, output io.Writer, progress *Progress) (Totals, error) {
	state, err := openReplay(ctx, source, progress)
	if err != nil {
		return Totals{}, classifyError(ctx, err)
	}
	defer state.removeFiles()
	rows, err := state.sortRows(ctx, prefix)
	if err != nil {
		return Totals{}, classifyError(ctx, err)
	}
	progress.startStep("writing rows")
	return writeLines(output, func(visit rowVisitor) error { return state.readRun(ctx, rows, visit) })
}

// writeLines writes the last line only if produce succeeds.
func writeLines(output io.Writer, produce func(rowVisitor) error) (Totals, error) {
	var counter rowCounter
	var line jx.Writer
	buffered := bufio.NewWriterSize(output, bufferBytes)
	fmt.Fprintf(buffered, "{%q:%d}\n", headerField, formatVersion)
	if err := produce(func(key, value []byte) error {
		counter.countRow(key, value)
		line.Reset()
		encodeField(&line, `{"key`, key)
		encodeField(&line, `,"value`, value)
		line.RawStr("}\n")
		_, err := buffered.Write(line.Buf)
		return err
	}); err != nil {
		return Totals{}, err
	}
	return counter.Totals, cmp.Or(json.NewEncoder(buffered).Encode(counter.Totals), buffered.Flush())
}

// encodeField completes the field that opening starts. A JSON string cannot hold bytes outside UTF-8.
func encodeField(line *jx.Writer, opening string, data []byte) {
	if line.RawStr(opening); utf8.Valid(data) {
		line.RawStr(`":`)
		line.ByteStr(data)
	} else {
		line.RawStr(base64Suffix + `":`)
		line.Base64(data)
	}
}
