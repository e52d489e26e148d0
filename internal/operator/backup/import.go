package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/textinput"
)

const (
	// maxLineBytes fits the largest row with every byte written as a 6-byte escape.
	maxLineBytes = 7 * model.MaxValueBytes
	// partitionCount divides the memory that the search for repeated keys takes.
	partitionCount = 256
)

// Import checks all JSON Lines of input, and then loads them into an empty cluster. It keeps a compressed copy in os.TempDir.
func Import(ctx context.Context, store *client.Client, input io.Reader, progress *Progress) (Totals, error) {
	directory, err := os.MkdirTemp("", "edgechase-import-")
	if err != nil {
		return Totals{}, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	files := &rowFiles{directory: directory, progress: progress}
	progress.startStep("reading rows")
	if err := writePartitions(ctx, input, files); err != nil {
		return Totals{}, cmp.Or(context.Cause(ctx), err)
	}
	progress.startStep("searching for repeated keys")
	if err := runForEachFile(ctx, partitionCount, files.checkUniqueKeys); err != nil {
		return Totals{}, err
	}
	totals := sumTotals(files.expected)
	return totals, loadRows(ctx, store, totals, func(ctx context.Context, addRow rowVisitor) error {
		return runForEachFile(ctx, partitionCount, func(ctx context.Context, index int) error { return files.readFile(ctx, index, addRow) })
	}, progress)
}

// writePartitions copies the rows of input to files, so that equal keys are in the same one.
func writePartitions(ctx context.Context, input io.Reader, files *rowFiles) (err error) {
	seed, writers := maphash.MakeSeed(), make([]*rowFileWriter, partitionCount)
	for index := range writers {
		if writers[index], err = createRowFile(files.directory, index); err != nil {
			return err
		}
		defer writers[index].file.Close()
	}
	rowCount := int64(0)
	err = readLines(input, func(key, value []byte) error {
		rowCount++
		return cmp.Or(writers[maphash.Bytes(seed, key)%partitionCount].writeRow(key, value), files.progress.reportRow(ctx, rowCount))
	})
	for _, writer := range writers {
		err, files.expected = cmp.Or(err, writer.finish()), append(files.expected, writer.Totals)
	}
	return err
}

// readLines passes visit each row of input. It returns an InputError, or the error of visit.
func readLines(input io.Reader, visit func(key, value []byte) error) error {
	scanner := textinput.NewScanner(input, maxLineBytes)
	var parser lineParser
	var frames framing
	var counter rowCounter
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(scanner.Bytes())
		if len(line) == 0 {
			continue
		}
		err := parser.parseRow(line)
		if err == nil {
			counter.countRow(parser.key.data, parser.value.data)
			if err := visit(parser.key.data, parser.value.data); err != nil {
				return err
			}
		} else if errors.Is(err, errNotARow) {
			err = frames.parseLine(line)
		}
		if err != nil {
			return InputError{fmt.Errorf("line %d: %w", lineNumber, err)}
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return InputError{fmt.Errorf("line %d is longer than %d bytes", lineNumber, maxLineBytes)}
	} else if err != nil {
		return InputError{fmt.Errorf("line %d: %w", lineNumber, err)}
	}
	if err := frames.checkTotals(counter.Totals); err != nil {
		return InputError{err}
	}
	return nil
}

func (f *rowFiles) checkUniqueKeys(ctx context.Context, index int) error {
	seeds := [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
	hashes := make(map[[2]uint64]struct{}, f.expected[index].RowCount)
	return f.readFile(ctx, index, func(key, _ []byte) error {
		earlierCount := len(hashes)
		if hashes[[2]uint64{maphash.Bytes(seeds[0], key), maphash.Bytes(seeds[1], key)}] = struct{}{}; len(hashes) == earlierCount {
			return InputError{fmt.Errorf("key %q is on more than one line", key)}
		}
		return nil
	})
}
