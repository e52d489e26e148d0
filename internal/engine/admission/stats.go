package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Counters only increase.
type Counters struct {
	// AdmissionDelay is the total time for which admitted transactions were delayed.
	AdmissionDelay time.Duration `json:"admission_delay_ns"`
	// Marks counts the marked transactions by wire.MarkCause.
	Marks [wire.MarkCauseCount]uint64 `json:"marks"`
}

// DelayedClass counts the transactions of one class that one bottleneck delays.
type DelayedClass struct {
	Name                string `json:"name"`
	DelayedTransactions uint64 `json:"delayed_transactions"`
	// InClients is the part of DelayedTransactions that clients hold, according to their last pings.
	InClients uint64 `json:"in_clients"`
	// Bottleneck is zero for a burst that has met no congestion, or that waits for a shard's leader.
	Bottleneck Bottleneck `json:"bottleneck,omitzero"`
}

// Stats has the counters and gauges of one or more Controllers.
type Stats struct {
	Counters
	// DelayedTransactions omits those that clients hold.
	DelayedTransactions uint64 `json:"delayed_transactions"`
	// DelayedClasses has the entry with the most delayed transactions first.
	DelayedClasses []DelayedClass `json:"delayed_classes,omitempty"`
}

// Add merges other into s.
func (s *Stats) Add(other Stats) {
	s.AdmissionDelay += other.AdmissionDelay
	for cause, count := range other.Marks {
		s.Marks[cause] += count
	}
	for _, delayed := range other.DelayedClasses {
		s.addDelayedClass(delayed)
	}
}

func (s *Stats) addDelayedClass(added DelayedClass) {
	s.DelayedTransactions += added.DelayedTransactions - added.InClients
	index := slices.IndexFunc(s.DelayedClasses, func(c DelayedClass) bool { return c.Name == added.Name && c.Bottleneck == added.Bottleneck })
	if index < 0 {
		s.DelayedClasses = append(s.DelayedClasses, added)
	} else {
		s.DelayedClasses[index].DelayedTransactions += added.DelayedTransactions
		s.DelayedClasses[index].InClients += added.InClients
	}
	slices.SortStableFunc(s.DelayedClasses, func(left, right DelayedClass) int {
		return cmp.Compare(right.DelayedTransactions, left.DelayedTransactions)
	})
}

// IsOverloaded reports whether transactions are delayed for a CPU, a disk or a link.
func (s *Stats) IsOverloaded() bool {
	return slices.ContainsFunc(s.DelayedClasses, func(c DelayedClass) bool { return c.Bottleneck.IsCapacity() })
}

// AddClientBacklog changes the number of first calls of className that wait in clients.
func (c *Controller[T]) AddClientBacklog(className string, delta int) {
	if c.clientBacklogs[className] += delta; c.clientBacklogs[className] == 0 {
		delete(c.clientBacklogs, className)
	}
}

// GetDelayAt returns the longest time for which the next transaction of a limiter has waited for bottleneck.
func (c *Controller[T]) GetDelayAt(bottleneck Bottleneck) (delay time.Duration) {
	for _, listed := range append(slices.Clip(c.classes.listed), c.classes.overflow) {
		if l := &listed.regular; len(l.queue) > 0 && l.IsCongested() && l.bottleneck.getWinner() == bottleneck {
			delay = max(delay, l.getTime()-l.queue[0].since)
		}
	}
	return delay
}

// GetStats returns the current counters and gauges.
func (c *Controller[T]) GetStats() Stats {
	stats, inClients := Stats{Counters: c.counters}, map[*class[T]]int{}
	for name, count := range c.clientBacklogs {
		inClients[cmp.Or(c.classes.byName[name], c.classes.overflow)] += count
	}
	for _, listed := range append(slices.Clip(c.classes.listed), c.classes.overflow) {
		limiters := listed.listLimiters()
		longest := slices.MaxFunc(limiters[:], func(left, right *Limiter[T]) int { return left.backlogCount - right.backlogCount })
		longest.addBacklogTo(&stats, inClients[listed], inClients[listed])
		for _, l := range limiters {
			l.addBacklogTo(&stats, l.backlogCount, 0)
		}
	}
	return stats
}

func (l *Limiter[T]) addBacklogTo(stats *Stats, delayedCount, inClientsCount int) {
	if delayedCount == 0 {
		return
	}
	delayed := DelayedClass{Name: l.class.name, DelayedTransactions: uint64(delayedCount), InClients: uint64(inClientsCount)}
	if l.IsCongested() {
		delayed.Bottleneck = l.bottleneck.getWinner()
	}
	stats.addDelayedClass(delayed)
}
