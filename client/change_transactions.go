package client

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

const (
	// maxUnresolvedBytes bounds the changes that Client.ReadTransactions keeps in memory. It reads the others again.
	maxUnresolvedBytes = 256 << 20
	// cursorSeparator does not occur in the cursor of a ChangeBatch.
	cursorSeparator = "."
)

// CommittedTransaction has all changes of one transaction under the prefix of a feed.
type CommittedTransaction struct {
	ID         string
	CommitTime time.Time
	Changes    []Change
}

// TransactionBatch has the remaining transactions with a CommitTime up to ResolvedTime. It may have none.
type TransactionBatch struct {
	// Transactions are in the order of their commits.
	Transactions []CommittedTransaction
	// Cursor continues after this batch, in Client.ReadTransactions only.
	Cursor       string
	ResolvedTime time.Time
}

// ReadTransactions is ReadChanges for whole transactions. A copy that has applied a batch has no part of a transaction,
// and every write that its transactions have read. Apply an increment by its Delta: its Value can include later increments, or lack earlier ones.
//
// It also accepts the cursor of a snapshot. With that of a ChangeBatch, its first transactions lack the changes before that cursor.
func (c *Client) ReadTransactions(ctx context.Context, options ChangeOptions) iter.Seq2[TransactionBatch, error] {
	return assembleTransactions(options.Cursor, maxUnresolvedBytes, func(cursor string) iter.Seq2[ChangeBatch, error] {
		passOptions := options
		passOptions.Cursor = cursor
		return c.ReadChanges(ctx, passOptions)
	})
}

// formatTransactionCursor puts changesCursor last, because a truncated result must not be valid for Client.ReadChanges.
func formatTransactionCursor(changesCursor string, yieldedTimestamp int64) string {
	body := strconv.FormatInt(yieldedTimestamp, 10) + cursorSeparator + changesCursor
	return fmt.Sprintf("%08x%s%s", crc32.ChecksumIEEE([]byte(body)), cursorSeparator, body)
}

// parseTransactionCursor is the inverse of formatTransactionCursor. It leaves the check of a cursor without a separator to the node.
func parseTransactionCursor(cursor string) (changesCursor string, yieldedTimestamp int64, _ error) {
	_, body, hasSeparator := strings.Cut(cursor, cursorSeparator)
	if !hasSeparator {
		return cursor, 0, nil
	}
	timestampText, changesCursor, _ := strings.Cut(body, cursorSeparator)
	yieldedTimestamp, err := strconv.ParseInt(timestampText, 10, 64)
	if err != nil || cursor != formatTransactionCursor(changesCursor, yieldedTimestamp) {
		return "", 0, fmt.Errorf("%w: cursor is damaged, or is not that of a batch or a snapshot", ErrInvalidArgument)
	}
	return changesCursor, yieldedTimestamp, nil
}

func assembleTransactions(cursor string, maxBytes int, readChanges func(cursor string) iter.Seq2[ChangeBatch, error]) iter.Seq2[TransactionBatch, error] {
	return func(yield func(TransactionBatch, error) bool) {
		result := TransactionBatch{Cursor: cursor}
		restartCursor, yieldedTimestamp, err := parseTransactionCursor(cursor)
		if err != nil {
			yield(result, err)
			return
		}
		for {
			assembler := transactionAssembler{restartCursor: restartCursor, yieldedTimestamp: yieldedTimestamp, maxBytes: maxBytes, cutoff: math.MaxInt64}
			for batch, err := range readChanges(restartCursor) {
				if err != nil {
					yield(TransactionBatch{Cursor: result.Cursor}, err)
					return
				}
				if result = assembler.addBatch(batch); !yield(result, nil) {
					return
				}
				if assembler.yieldedTimestamp == assembler.cutoff {
					break
				}
			}
			restartCursor, yieldedTimestamp = assembler.restartCursor, assembler.yieldedTimestamp
		}
	}
}

// transactionAssembler keeps the changes of one pass over a feed until they are resolved.
type transactionAssembler struct {
	// All changes before restartCursor, and those after it up to yieldedTimestamp, have been returned.
	restartCursor    string
	yieldedTimestamp int64
	// checkpoints are the later cursors, oldest first.
	checkpoints []cursorCheckpoint
	unresolved  []Change
	// Above maxBytes, the changes after the timestamp cutoff are left to the next pass.
	byteCount, maxBytes int
	cutoff              int64
}

// cursorCheckpoint is a cursor, and the highest timestamp of the changes between it and the previous one.
type cursorCheckpoint struct {
	cursor       string
	maxTimestamp int64
}

func computeChangeBytes(change *Change) int {
	return int(unsafe.Sizeof(*change)) + len(change.Key) + len(change.Value)
}

func (a *transactionAssembler) addBatch(batch ChangeBatch) TransactionBatch {
	var maxTimestamp int64
	for _, change := range batch.Changes {
		timestamp := change.CommitTime.UnixNano()
		if maxTimestamp = max(maxTimestamp, timestamp); a.yieldedTimestamp < timestamp && timestamp <= a.cutoff {
			a.unresolved, a.byteCount = append(a.unresolved, change), a.byteCount+computeChangeBytes(&change)
		}
	}
	a.addCheckpoint(cursorCheckpoint{batch.Cursor, maxTimestamp})
	var result TransactionBatch
	if !batch.ResolvedTime.IsZero() && batch.ResolvedTime.UnixNano() > a.yieldedTimestamp {
		a.yieldedTimestamp = min(batch.ResolvedTime.UnixNano(), a.cutoff)
		result.Transactions = groupChanges(a.takeChanges(func(timestamp int64) bool { return timestamp <= a.yieldedTimestamp }))
	}
	for len(a.checkpoints) > 0 && a.checkpoints[0].maxTimestamp <= a.yieldedTimestamp {
		a.restartCursor, a.checkpoints = a.checkpoints[0].cursor, a.checkpoints[1:]
	}
	if a.byteCount > a.maxBytes {
		a.lowerCutoff()
	}
	if result.Cursor = formatTransactionCursor(a.restartCursor, a.yieldedTimestamp); a.yieldedTimestamp != 0 {
		result.ResolvedTime = time.Unix(0, a.yieldedTimestamp)
	}
	return result
}

// addCheckpoint merges added with the last one if that loses nothing, or if there are too many.
func (a *transactionAssembler) addCheckpoint(added cursorCheckpoint) {
	const maxCheckpointCount = 4096
	if count := len(a.checkpoints); count == maxCheckpointCount || count > 0 && added.maxTimestamp <= a.checkpoints[count-1].maxTimestamp {
		added.maxTimestamp, a.checkpoints = max(added.maxTimestamp, a.checkpoints[count-1].maxTimestamp), a.checkpoints[:count-1]
	}
	a.checkpoints = append(a.checkpoints, added)
}

func (a *transactionAssembler) takeChanges(isTaken func(timestamp int64) bool) (taken []Change) {
	a.unresolved = slices.DeleteFunc(a.unresolved, func(change Change) bool {
		if !isTaken(change.CommitTime.UnixNano()) {
			return false
		}
		taken, a.byteCount = append(taken, change), a.byteCount-computeChangeBytes(&change)
		return true
	})
	return taken
}

// lowerCutoff drops about the later half of the unresolved changes.
func (a *transactionAssembler) lowerCutoff() {
	timestamps := make([]int64, len(a.unresolved))
	for index := range a.unresolved {
		timestamps[index] = a.unresolved[index].CommitTime.UnixNano()
	}
	slices.Sort(timestamps)
	a.cutoff = timestamps[(len(timestamps)-1)/2]
	a.takeChanges(func(timestamp int64) bool { return timestamp > a.cutoff })
}

// groupChanges returns the transactions of changes in the order of their commits.
func groupChanges(changes []Change) []CommittedTransaction {
	type group struct {
		timestamp     int64
		sequence      uint32
		number, count int
	}
	var groups []group
	numbers, changeNumbers := map[string]int{}, make([]int, len(changes))
	for index := range changes {
		change := &changes[index]
		number, exists := numbers[change.TxnID]
		if !exists {
			number = len(groups)
			numbers[change.TxnID], groups = number, append(groups, group{timestamp: change.CommitTime.UnixNano(), number: number})
		}
		changeNumbers[index], groups[number].sequence = number, max(groups[number].sequence, change.commitSequence)
		groups[number].count++
	}
	slices.SortFunc(groups, func(left, right group) int {
		return cmp.Or(cmp.Compare(left.timestamp, right.timestamp), cmp.Compare(left.sequence, right.sequence), left.number-right.number)
	})
	transactions, byNumber, buffer := make([]CommittedTransaction, len(groups)), make([]*CommittedTransaction, len(groups)), make([]Change, len(changes))
	for index, sorted := range groups {
		byNumber[sorted.number], transactions[index].Changes, buffer = &transactions[index], buffer[:0:sorted.count], buffer[sorted.count:]
	}
	for index, change := range changes {
		transaction := byNumber[changeNumbers[index]]
		transaction.ID, transaction.CommitTime, transaction.Changes = change.TxnID, change.CommitTime, append(transaction.Changes, change)
	}
	return transactions
}
