package admission

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// A mark adds scorePerMark and a served transaction subtracts 1, so a score rises at a third of the mark share of a congested window.
	scorePerMark = 16
	// minMarkScore lets a much used class have two marks in a row. maxMarkScore bounds the transactions that end a congestion.
	minMarkScore, maxMarkScore = -2 * scorePerMark, 4 * scorePerMark
)

// class has the limiters of one kind of transaction.
type class[T any] struct {
	name string
	id   model.Class
	// useCount is the number of recent transactions. It halves in each useCountHalfLife.
	useCount uint32
	// markScore follows the marks of this class's transactions, in whichever limiter they run. A positive one ends at markExpiry.
	markScore  int
	markExpiry time.Duration
	// blockedHolderCountdown is positive if one of the last blockedHolderSampleCount served transactions waited for another key than its first.
	blockedHolderCountdown int
	// openMarkedCount is the number of marked transactions that have not ended.
	openMarkedCount int
	// contended admits the transactions whose first key is in contendedKeys, slowNode those that need Controller.GetSlowNode,
	// and regular the others. Congestion then delays few bystanders, even in a program with only one class.
	regular, contended, slowNode Limiter[T]
}

func (c *class[T]) listLimiters() [3]*Limiter[T] {
	return [...]*Limiter[T]{&c.regular, &c.contended, &c.slowNode}
}

// recordMark follows a transaction that was marked, or stalled at a lock.
func (c *class[T]) recordMark(now time.Duration) {
	if now >= c.markExpiry {
		c.markScore = min(c.markScore, 0)
	}
	c.markScore, c.markExpiry = min(c.markScore+scorePerMark, maxMarkScore), now+contendedKeyRetention
}

// recordServed follows a transaction without a mark. The first mark of a rare class makes it
// congested, because a load that is spread over many classes would fill its table before their second.
func (c *class[T]) recordServed() {
	c.markScore = max(c.markScore-1, -int(c.useCount/scorePerMark), minMarkScore)
}

func (c *class[T]) isCongested(now time.Duration) bool { return c.markScore > 0 && now < c.markExpiry }

func (c *class[T]) isIdle(now time.Duration) bool {
	return c.regular.isIdle() && c.contended.isIdle() && c.slowNode.isIdle() && !c.isCongested(now)
}
