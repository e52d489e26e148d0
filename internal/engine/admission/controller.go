package admission

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const blockedHolderSampleCount = 4096

// Clock is the event loop's time.
type Clock interface {
	Now() time.Duration
	Schedule(delay time.Duration, callback func()) *timers.Timer
}

// Activity is what an admitted transaction waits for.
type Activity uint8

// Values of Activity. ActivityClusterWait is any wait for neither the client nor a lock, such as for credit or a reply.
// It is ActivityRouteWait instead while a shard has no reachable leader. With ActivitySilentClientWait,
// no call of any transaction has followed the last reply on its stream, so the client may have stalled.
const (
	ActivityClientWait Activity = iota
	ActivitySilentClientWait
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
	// LacksCores reports whether the threads of this node wait for cores.
	LacksCores func() bool
	// Start continues a delayed transaction that has been admitted.
	Start func(T)
	// Refuse ends a delayed transaction that can no longer meet its deadline, or would exceed MaxHolderCount.
	Refuse func(T)
	// GetActivity returns what an admitted transaction waits for.
	GetActivity func(T) Activity
	// ReportContendedKey follows the delay of a transaction for its first key, and ReportRouteWait the start of ActivityRouteWait.
	ReportContendedKey, ReportRouteWait func(T)
}

// Controller has the limiters of one event loop.
type Controller[T any] struct {
	options       Options[T]
	classes       classTable[T]
	contendedKeys contendedKeys
	slots         slotList[T]
	slowNodes     slowNodeDetector
	backlogBytes  int
	// holderCount counts the transactions that have been granted a lock and have not ended.
	holderCount int
	// clientBacklogs has the sum of the streams' last reports, by class name.
	clientBacklogs map[string]int
	counters       Counters
	// Until obsoleteMarkExpiry, the capacity marks of avoidedNode come from work that has not left it yet.
	avoidedNode        model.NodeID
	obsoleteMarkExpiry time.Duration
	// moveCount is the part of maxMovesPerPeriod that has been used in the period before movePeriodEnd.
	moveCount     int
	movePeriodEnd time.Duration
}

// NewController returns a Controller without classes.
func NewController[T any](options Options[T]) *Controller[T] {
	c := &Controller[T]{options: options, clientBacklogs: map[string]int{}}
	c.classes.newClass, c.classes.byName, c.classes.overflow = c.newClass, map[string]*class[T]{}, c.newClass(OverflowClassName)
	return c
}

// SelectLimiter returns the limiter for a transaction that begins with firstKey. It retains neither argument.
func (c *Controller[T]) SelectLimiter(className string, firstKey []byte) *Limiter[T] {
	return c.selectClassLimiter(c.classes.findOrAddClass(className, c.options.Clock.Now()), wire.HashKey(firstKey))
}

func (c *Controller[T]) selectClassLimiter(own *class[T], firstKey wire.KeyHash) *Limiter[T] {
	now := c.options.Clock.Now()
	admitting := c.classes.selectAdmittingClass(own, now)
	if c.contendedKeys.contains(admitting.id, firstKey, now) ||
		admitting.isCongested(now) && c.contendedKeys.contains(c.classes.overflow.id, firstKey, now) {
		return &admitting.contended
	}
	return &admitting.regular
}

func (c *Controller[T]) admitMove() bool {
	if now := c.options.Clock.Now(); now >= c.movePeriodEnd {
		c.moveCount, c.movePeriodEnd = 0, now+movePeriod
	}
	c.moveCount++
	return c.moveCount <= maxMovesPerPeriod
}

// addContendedKey records firstKey for admitting. If many classes are congested, it does so for
// all of them: each would otherwise need a mark for that key, which also shrinks its regular window.
func (c *Controller[T]) addContendedKey(admitting *class[T], firstKey wire.KeyHash) {
	now := c.options.Clock.Now()
	if admitting.isCongested(now) && c.classes.countCongested(now) > undividedCount {
		admitting = c.classes.overflow
	}
	c.contendedKeys.add(admitting.id, firstKey, now)
}

// EndCongestionAt returns the limiters whose bottleneck is the CPU, the disk or a link of node to slow start.
// The cluster has begun to avoid node, so its marks no longer describe the capacity that serves their backlog.
func (c *Controller[T]) EndCongestionAt(node model.NodeID) {
	c.avoidedNode, c.obsoleteMarkExpiry = node, c.options.Clock.Now()+congestionMemory
	for _, listed := range append(slices.Clip(c.classes.listed), c.classes.overflow) {
		for _, l := range listed.listLimiters() {
			if c.isObsolete(l.bottleneck.getWinner()) {
				l.window.markShare = 0
			}
		}
	}
}

func (c *Controller[T]) isObsolete(bottleneck Bottleneck) bool {
	return bottleneck.Node == c.avoidedNode && bottleneck.IsCapacity() && c.options.Clock.Now() < c.obsoleteMarkExpiry
}

func hashClassName(name string) model.Class { return model.Class(xxhash.Sum64String(name)) }

func (c *Controller[T]) newClass(name string) *class[T] {
	added := &class[T]{name: name, id: hashClassName(name)}
	added.regular = Limiter[T]{controller: c, class: added, window: newWindow(c.options.CountLoops())}
	added.contended = added.regular
	added.contended.window.size = added.contended.window.minSize
	added.slowNode = added.contended
	return added
}
