package deadlocktest

import (
	"cmp"
	"fmt"

	"github.com/edgechase/edgechase/deadlock"
)

// checkVictimNeedsProbe requires that a closed cycle lasts while IsLost drops probes, and that victim is aborted once it stops.
func (c *Cluster) checkVictimNeedsProbe(victim *Txn) error {
	c.RunFor(breakDeadline)
	if err := c.checkVictims(); err != nil {
		return fmt.Errorf("while probes are lost: %w", err)
	}
	c.IsLost = nil
	c.RunFor(breakDeadline)
	return c.checkVictims(victim)
}

// checkUpgradersNeedProbe has a cycle whose edges are all on one lock.
func checkUpgradersNeedProbe(factory Factory) error {
	c := NewCluster(factory, conformanceShardCount, 1)
	victim, survivor := c.Begin(0), c.Begin(1)
	c.lockAndSettle(victim, 0, deadlock.Shared)
	c.lockAndSettle(survivor, 0, deadlock.Shared)
	c.IsLost = func(message deadlock.Message) bool { return message.IsProbe() }
	c.LockRow(victim, 0)
	c.LockRow(survivor, 0)
	return cmp.Or(c.checkVictimNeedsProbe(victim), checkAnswered(survivor))
}
