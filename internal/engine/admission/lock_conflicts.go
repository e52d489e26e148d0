package admission

import (
	"slices"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// MarkedWaiterCount is how many others must wait for a waiting transaction until it is marked.
	MarkedWaiterCount = 2
	// MaxUpgradeHolderCount is the most holders of a row at which an upgrade is not marked. All but one
	// of a row's upgraders become victims, so this bounds the attempts that one commit can waste.
	MaxUpgradeHolderCount = 32
)

// lockConflicts finds the waits that multiply, because they join the queues of different rows: a wait for a second
// row, or a wait while MarkedWaiterCount others wait for the transaction's other rows. The members of plain queues
// and chains have neither, however long those are. Nor does a row's reader that goes on to upgrade it.
type lockConflicts struct {
	// waitedKey is valid if hasWaited, and the first waiterCount of waiterKeys are.
	waitedKey   wire.KeyHash
	waiterKeys  [MarkedWaiterCount]wire.KeyHash
	waiterCount uint8
	hasWaited   bool
}

// addWait records the transaction's own wait, and reports whether it must be marked.
func (c *lockConflicts) addWait(key wire.KeyHash) bool {
	isSecondRow := c.hasWaited && key != c.waitedKey
	c.waitedKey, c.hasWaited = key, true
	return isSecondRow || c.blocksOtherRows()
}

// addWaiter records another transaction's wait for a lock on key, and reports whether this one must be marked.
func (c *lockConflicts) addWaiter(key wire.KeyHash, isWaiting bool) bool {
	if isWaiting && key == c.waitedKey {
		return false
	}
	copy(c.waiterKeys[1:], c.waiterKeys[:])
	c.waiterKeys[0], c.waiterCount = key, min(c.waiterCount+1, MarkedWaiterCount)
	return isWaiting && c.blocksOtherRows()
}

func (c *lockConflicts) blocksOtherRows() bool {
	return c.waiterCount == MarkedWaiterCount && !slices.Contains(c.waiterKeys[:], c.waitedKey)
}
