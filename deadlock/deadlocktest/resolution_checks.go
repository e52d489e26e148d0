package deadlocktest

import (
	"cmp"
	"fmt"
	"time"

	"github.com/edgechase/edgechase/deadlock"
)

// checkPins calls interrupt for another member of a cycle, at every offset into its resolution.
func checkPins(factory Factory, interrupt func(*Cluster, *Txn)) error {
	const offsetCount, ringSize = 60, 3
	for slowShard := range deadlock.ShardID(ringSize) {
		abortCount := 0
		for offset := range time.Duration(offsetCount) {
			for memberIndex := 1; memberIndex < ringSize; memberIndex++ {
				c := NewCluster(factory, conformanceShardCount, 1)
				txns := c.BeginHolders(ringSize, 0)
				c.ExtraDelays[slowShard] = 2 * HopDelay
				c.CloseRing(txns)
				c.RunFor(offset * HopDelay / 2)
				interrupt(c, txns[memberIndex])
				c.RunFor(breakDeadline)
				if err := cmp.Or(c.Err(), checkAnswered(txns[memberIndex])); err != nil {
					return fmt.Errorf("member %d left after %v: %w", memberIndex, offset*HopDelay/2, err)
				}
				abortCount += len(c.Certificates)
			}
		}
		if runCount := offsetCount * (ringSize - 1); abortCount == 0 || abortCount == runCount {
			return fmt.Errorf("%d of %d runs had a victim; expected both outcomes of the race", abortCount, runCount)
		}
	}
	return nil
}

// checkFences covers victims on few shards and on many, whose fences lift in different ways.
func checkFences(factory Factory, mode deadlock.Mode) error {
	for _, heldShardCount := range []int{2, 3, 20} {
		for restartedShard := range heldShardCount - 1 {
			if err := checkFenceRestart(NewCluster(factory, heldShardCount+1, 1), mode, restartedShard); err != nil {
				return fmt.Errorf("victim on %d shards, restart of shard %d: %w", heldShardCount, restartedShard, err)
			}
		}
	}
	return nil
}

// checkFenceRestart has a victim that waits on the last shard and holds a row on each other.
// It delays the release on the last of those, and meanwhile restarts another.
func checkFenceRestart(c *Cluster, mode deadlock.Mode, restartedShard int) error {
	const extraDelay, margin = 100 * time.Millisecond, 20 * time.Millisecond
	victim, survivor, laterTxn, lastRow := c.Begin(0), c.Begin(1), c.Begin(1), len(c.Shards)-1
	for row := range lastRow {
		c.lockAndSettle(victim, row, mode)
	}
	c.lockAndSettle(survivor, lastRow, deadlock.Exclusive)
	c.ExtraDelays[deadlock.ShardID(lastRow-1)] = extraDelay
	c.LockRow(victim, lastRow)
	c.LockRow(survivor, restartedShard)
	c.RunFor(extraDelay + margin)
	if err := c.checkVictims(victim); err != nil {
		return err
	}
	c.Restart(deadlock.ShardID(restartedShard))
	c.LockRow(laterTxn, restartedShard)
	c.offerStaleGrant(laterTxn)
	c.RunFor(breakDeadline)
	return cmp.Or(c.Err(), checkAnswered(laterTxn))
}
