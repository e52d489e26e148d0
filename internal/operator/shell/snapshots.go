package shell

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/edgechase/edgechase/client"
)

var errReadOnly = fmt.Errorf("%w: a snapshot is open, and is read-only; end it with commit", ErrInvalidCommand)

func (s *Shell) runSnapshot(ctx context.Context, arguments []string) (err error) {
	if s.txn != nil || s.snapshot != nil {
		return fmt.Errorf("%w: a transaction or snapshot is already open", ErrInvalidCommand)
	}
	s.snapshot, err = s.store.BeginSnapshot(ctx, client.SnapshotOptions{Prefix: strings.Join(arguments, "")})
	return s.reportSuccess("OK", err)
}

// endSnapshot reports whether a snapshot was open.
func (s *Shell) endSnapshot() bool {
	if s.snapshot == nil {
		return false
	}
	s.snapshot.Close()
	s.snapshot = nil
	return true
}

func (s *Shell) runScan(ctx context.Context, arguments []string) (err error) {
	if s.isPipelining {
		return fmt.Errorf("%w: scan cannot be part of a pipeline; run it before that", ErrInvalidCommand)
	}
	words := []string{"", strconv.Itoa(math.MaxInt), ""}
	copy(words, arguments)
	limit, err := strconv.Atoi(words[1])
	if err != nil || limit < 1 {
		return fmt.Errorf("%w: LIMIT is %.40q, expected a positive integer", ErrInvalidCommand, words[1])
	}
	if s.txn != nil {
		return s.scanInTransaction(ctx, words[0], words[2], limit)
	}
	if s.snapshot == nil {
		if s.snapshot, err = s.store.BeginSnapshot(ctx, client.SnapshotOptions{Prefix: words[0]}); err != nil {
			return err
		}
		defer s.endSnapshot()
	}
	if len(arguments) > 1 {
		rows, hasMore, err := s.snapshot.ScanPage(ctx, words[0], words[2], limit)
		s.printPage(words[0], limit, rows, hasMore)
		return err
	}
	for row, err := range s.snapshot.Scan(ctx, words[0]) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		s.printRow(row.Key, row.Value)
	}
	return nil
}

func (s *Shell) scanInTransaction(ctx context.Context, prefix, startAfter string, limit int) error {
	scan := client.ScanOptions{Limit: min(limit, math.MaxInt-1) + 1} // The last row only shows that more follow.
	if startAfter != "" {
		scan.Start = startAfter + "\x00"
	}
	rows, err := s.txn.Scan(ctx, prefix, scan, s.lockOption)
	s.printPage(prefix, limit, rows[:min(len(rows), limit)], len(rows) > limit)
	return err
}

func (s *Shell) printPage(prefix string, limit int, rows []client.KeyValue, hasMore bool) {
	for _, row := range rows {
		s.printRow(row.Key, row.Value)
	}
	if hasMore {
		fmt.Fprintf(s.output, "more rows follow: scan %q %d %q\n", prefix, limit, rows[len(rows)-1].Key)
	}
}
