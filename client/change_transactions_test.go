package client

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// makeShuffledFeed returns batches with txnCount transactions of three changes. Transaction i has the ID i, and each two share a CommitTime.
func makeShuffledFeed(random *rand.Rand, txnCount int) (batches []ChangeBatch) {
	type delayedChange struct {
		Change
		arrival int
	}
	var changes []delayedChange
	for txn := range txnCount {
		for index := range 3 {
			change := Change{Key: fmt.Sprint(index), TxnID: fmt.Sprint(txn), CommitTime: time.Unix(0, int64(txn/2+1)), commitSequence: uint32(index / 2 * (txn + 1))}
			changes = append(changes, delayedChange{change, txn + random.IntN(40)})
		}
	}
	slices.SortFunc(changes, func(left, right delayedChange) int { return left.arrival - right.arrival })
	for len(changes) > 0 {
		batch, count := ChangeBatch{Cursor: fmt.Sprint(len(batches) + 1), ResolvedTime: time.Unix(0, int64(txnCount))}, min(random.IntN(8), len(changes))
		for index, change := range changes {
			if index < count {
				batch.Changes = append(batch.Changes, change.Change)
			} else if !batch.ResolvedTime.Before(change.CommitTime) {
				batch.ResolvedTime = change.CommitTime.Add(-1)
			}
		}
		batches, changes = append(batches, batch), changes[count:]
	}
	return batches
}

func TestTransactionsAreWholeAndOrderedAcrossRestartsAndMemoryLimits(t *testing.T) {
	const txnCount = 100
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		batches, passCount := makeShuffledFeed(random, txnCount), 0
		readChanges := func(cursor string) iter.Seq2[ChangeBatch, error] {
			return func(yield func(ChangeBatch, error) bool) {
				passCount++
				start, err := strconv.Atoi(cursor)
				require.NoError(t, err)
				for _, batch := range slices.Concat([]ChangeBatch{{Cursor: cursor}}, batches[start:]) {
					if !yield(batch, nil) {
						return
					}
				}
				t.Fatalf("seed %d: the feed has ended before the last transaction", seed)
			}
		}
		maxBytes, nextTxn, restartCount := []int{1, 2000, maxUnresolvedBytes}[seed%3], 0, 0
		for cursor := "0"; nextTxn < txnCount; restartCount++ {
			for batch, err := range assembleTransactions(cursor, maxBytes, readChanges) {
				require.NoError(t, err)
				for _, transaction := range batch.Transactions {
					require.Equal(t, fmt.Sprint(nextTxn), transaction.ID, "seed %d", seed)
					require.Len(t, transaction.Changes, 3, "seed %d", seed)
					require.False(t, transaction.CommitTime.After(batch.ResolvedTime))
					nextTxn++
				}
				if cursor = batch.Cursor; nextTxn == txnCount || len(batch.Transactions) > 0 && random.IntN(10) == 0 {
					break
				}
			}
		}
		require.Equal(t, maxBytes < maxUnresolvedBytes, passCount > restartCount, "only a full buffer repeats a read")
	}
}
