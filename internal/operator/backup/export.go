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
	var counter rowCounter
	var line jx.Writer
	buffered := bufio.NewWriterSize(output, bufferBytes)
	fmt.Fprintf(buffered, "{%q:%d}\n", headerField, formatVersion)
	for row, err := range snapshot.Scan(ctx, prefix) {
		if err != nil {
			return Totals{}, err
		}
		key := []byte(row.Key)
		counter.countRow(key, row.Value)
		line.Reset()
		encodeField(&line, `{"key`, key)
		encodeField(&line, `,"value`, row.Value)
		line.RawStr("}\n")
		_, err = buffered.Write(line.Buf)
		if err := cmp.Or(err, progress.reportRow(ctx, counter.RowCount)); err != nil {
			return Totals{}, err
		}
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
