// Package admission decides when a transaction may request its first lock. That is the only time at which it can
// wait without blocking others, and the only time at which it may be refused (P9).
//
// Each event loop has a Limiter per class of transaction, which works like TCP's congestion window with explicit
// notification. A transaction is marked when it meets congestion: at a lock, a CPU, a disk or a link. Marks shrink
// the window of its class, and transactions that end without one grow it. No key is parsed.
package admission

import (
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// maxClassCount bounds the classes with limiters of their own. Each starts with an open window,
	// so a load that is spread over any number of classes would otherwise not be limited.
	maxClassCount            = 16
	blockedHolderSampleCount = 4096
	// OverflowClassName is the class of all transactions beyond those.
	OverflowClassName = "other"
)

// Clock is the event loop's time.
type Clock interface {
	Now() time.Duration
	Schedule(delay time.Duration, callback func()) *timers.Timer
}

// Activity is what an admitted transaction waits for.
type Activity uint8

// Values of Activity. ActivityClusterWait is any wait for neither the client nor a lock, such as for credit or a reply.
// It is ActivityRouteWait instead while a shard has no reachable leader.
const (
	ActivityClientWait Activity = iota
	ActivityExclusiveWait
	ActivitySharedWait
	ActivityClusterWait
	ActivityRouteWait
)

func (a Activity) isLockWait() bool { return a == ActivityExclusiveWait || a == ActivitySharedWait }

// Options connect a Controller to the owner of its transactions, which have type T.
type Options[T any] struct {
	Clock Clock
	// CountLoops returns the number of event loops in the cluster.
	CountLoops func() int
	// Start continues a delayed transaction that has been admitted.
	Start func(T)
	// Refuse ends a delayed transaction that can no longer meet its deadline.
	Refuse func(T)
	// GetActivity returns what an admitted transaction waits for.
	GetActivity func(T) Activity
}

// Controller has the limiters of one event loop.
type Controller[T any] struct {
	options       Options[T]
	classes       []*class[T]
	overflow      *class[T]
	contendedKeys contendedKeys
	slots         slotList[T]
	backlogBytes  int
	counters      Counters
}

// class has the limiters of one kind of transaction.
type class[T any] struct {
	name    string
	id      model.Class
	lastUse time.Duration
	// blockedHolderCountdown is positive if one of the last blockedHolderSampleCount served transactions waited for another key than its first.
	blockedHolderCountdown int
	// openMarkedCount is the number of marked transactions that have not ended.
	openMarkedCount int
	// contended admits the transactions whose first key is in contendedKeys, and regular the others.
	// Lock contention then delays few bystanders, even in a program with only one class.
	regular, contended Limiter[T]
}

// NewController returns a Controller without classes.
func NewController[T any](options Options[T]) *Controller[T] {
	c := &Controller[T]{options: options}
	c.overflow = c.newClass(OverflowClassName)
	return c
}

// SelectLimiter returns the limiter for a transaction that begins with firstKey. It retains neither argument.
func (c *Controller[T]) SelectLimiter(className string, firstKey []byte) *Limiter[T] {
	selected, now := c.findOrAddClass(className), c.options.Clock.Now()
	selected.lastUse = now
	if c.contendedKeys.contains(selected.id, wire.HashKey(firstKey), now) {
		return &selected.contended
	}
	return &selected.regular
}

func (c *Controller[T]) findOrAddClass(name string) *class[T] {
	for _, candidate := range c.classes {
		if candidate.name == name {
			return candidate
		}
	}
	if name == OverflowClassName || len(c.classes) == maxClassCount && !c.evictIdleClass() {
		return c.overflow
	}
	added := c.newClass(strings.Clone(name))
	c.classes = append(c.classes, added)
	return added
}

// evictIdleClass removes the idle class that was used least recently, and reports whether there was one.
func (c *Controller[T]) evictIdleClass() bool {
	oldestIndex := -1
	for index, candidate := range c.classes {
		if candidate.regular.isIdle() && candidate.contended.isIdle() && (oldestIndex < 0 || candidate.lastUse < c.classes[oldestIndex].lastUse) {
			oldestIndex = index
		}
	}
	if oldestIndex >= 0 {
		c.classes = slices.Delete(c.classes, oldestIndex, oldestIndex+1)
	}
	return oldestIndex >= 0
}

func (c *Controller[T]) newClass(name string) *class[T] {
	added := &class[T]{name: name, id: model.Class(xxhash.Sum64String(name))}
	added.regular = Limiter[T]{controller: c, class: added, window: newWindow(c.options.CountLoops())}
	added.contended = added.regular
	added.contended.window.size = added.contended.window.minSize
	return added
}
