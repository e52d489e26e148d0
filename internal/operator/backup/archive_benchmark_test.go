package backup

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/harness/document"
)

// generatedArchive has rows in 10,000 tags. A quarter of its changes go to 1,000 rows, and without valueBytes half of them are increments.
type generatedArchive struct {
	rowCount, changeCount, valueBytes int
	values                            [][]byte
}

func formatGeneratedKey(index int) string {
	return "{c" + strconv.Itoa(index%10_000) + "}account/" + strconv.Itoa(index)
}

func (g *generatedArchive) drawValue() []byte { return g.values[rand.IntN(len(g.values))] }

func (g *generatedArchive) readChanges(context.Context, client.ChangeOptions) iter.Seq2[client.ChangeBatch, error] {
	return func(yield func(client.ChangeBatch, error) bool) {
		var batch client.ChangeBatch
		for index := 1; index <= g.changeCount; index++ {
			rowIndex := rand.IntN(g.rowCount)
			if index%4 == 0 {
				rowIndex %= 1000
			}
			batch.ResolvedTime = *getFakeTime(index)
			batch.Changes = append(batch.Changes, client.Change{
				Key: formatGeneratedKey(rowIndex), Value: g.drawValue(), CommitTime: batch.ResolvedTime, IsIncrement: g.valueBytes == 0 && index%2 == 0, Delta: 5,
			})
			if index%500 == 0 {
				if !yield(batch, nil) {
					return
				}
				batch.Changes = batch.Changes[:0]
			}
		}
		yield(batch, io.EOF)
	}
}

func (g *generatedArchive) writeArchive(b *testing.B, directory string) {
	const shardCount, valueCount = 16, 4096
	for index := range valueCount {
		value := strconv.AppendInt(nil, rand.Int64N(100_000), 10)
		if g.valueBytes > 0 {
			value = document.Append(nil, formatGeneratedKey(index), int64(index), g.valueBytes)
		}
		g.values = append(g.values, value)
	}
	rowsWritten := make(chan struct{})
	f := &follower{directory: directory, progress: &Progress{output: io.Discard}, maxFileBytes: maxChangeFileBytes, onFollowing: func(TimeRange) {}}
	f.readChanges = func(ctx context.Context, options client.ChangeOptions) iter.Seq2[client.ChangeBatch, error] {
		<-rowsWritten
		return g.readChanges(ctx, options)
	}
	_, err := f.createArchive(b.Context(), fakeClusterID, "", fakeStartTime, func(_ context.Context, content *manifest) error {
		defer close(rowsWritten)
		return writeFakeRows(directory, content, shardCount, func(yield func(string, string) bool) {
			for index := range g.rowCount {
				if !yield(formatGeneratedKey(index), string(g.drawValue())) {
					return
				}
			}
		})
	})
	require.ErrorIs(b, err, io.EOF)
}

// BenchmarkArchive needs 6 GB in os.TempDir. Run it with -benchtime 1x.
func BenchmarkArchive(b *testing.B) {
	for _, archive := range []generatedArchive{{1000, 10_000, 0, nil}, {10_000_000, 40_000_000, 0, nil}, {1_000_000, 3_000_000, 1000, nil}} {
		b.Run(fmt.Sprint("changes=", archive.changeCount), func(b *testing.B) {
			directory, start := b.TempDir(), time.Now()
			archive.writeArchive(b, directory)
			b.Logf("generated in %v", time.Since(start))
			for name, prefix := range map[string]string{"all": "", "tag": "{c7}"} {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						_, err := ExportSource(b.Context(), Source{Directory: directory}, prefix, io.Discard, &Progress{output: io.Discard})
						require.NoError(b, err)
					}
				})
			}
		})
	}
}
