package admission

import (
	"slices"
	"strings"
	"time"
)

const (
	// maxClassCount bounds the classes that a loop tells apart. The most used ones are among them.
	maxClassCount = 256
	// maxCongestedCount bounds the congested classes that keep their own limiters. Each limiter needs marks of its own
	// to shrink, so a load that is spread over many classes would otherwise not be limited. Classes without marks are not merged.
	maxCongestedCount = 8
	// undividedCount congested classes each have the lowest window and the headroom of one. Further ones share them.
	undividedCount = 2
	// OverflowClassName is the class of all transactions beyond those bounds.
	OverflowClassName = "other"

	unlistedCountCapacity = 4096
	useCountHalfLife      = 10 * time.Second
)

// classTable maps the name of a class to the class whose limiters admit its transactions.
type classTable[T any] struct {
	newClass func(name string) *class[T]
	byName   map[string]*class[T]
	listed   []*class[T]
	// evictionIndex is the element of listed that was last considered for eviction.
	evictionIndex int
	congested     []*class[T]
	overflow      *class[T]
	// unlistedUseCounts estimates class.useCount for the names that are not listed. Those with the same index share a count.
	unlistedUseCounts [unlistedCountCapacity]uint32
	decayTime         time.Duration
}

// findOrAddClass counts one use of name. It returns overflow unless name is among the most used.
func (t *classTable[T]) findOrAddClass(name string, now time.Duration) *class[T] {
	t.decayUseCounts(now)
	if found := t.byName[name]; found != nil {
		found.useCount++
		return found
	}
	useCount := &t.unlistedUseCounts[hashClassName(name)%unlistedCountCapacity]
	*useCount++
	if name == OverflowClassName || len(t.listed) == maxClassCount && !t.evictNextClass(*useCount, now) {
		return t.overflow
	}
	added := t.newClass(strings.Clone(name))
	added.useCount, *useCount = *useCount, 0
	t.byName[added.name], t.listed = added, append(t.listed, added)
	return added
}

// evictNextClass removes the next class in turn if it is idle and has under half of replacementUseCount, and reports whether it did.
// A new class starts with an open window, so classes that kept replacing each other would not be limited.
func (t *classTable[T]) evictNextClass(replacementUseCount uint32, now time.Duration) bool {
	t.evictionIndex = (t.evictionIndex + 1) % len(t.listed)
	candidate := t.listed[t.evictionIndex]
	if 2*candidate.useCount >= replacementUseCount || !candidate.isIdle(now) {
		return false
	}
	delete(t.byName, candidate.name)
	t.listed = slices.Delete(t.listed, t.evictionIndex, t.evictionIndex+1)
	return true
}

func (t *classTable[T]) decayUseCounts(now time.Duration) {
	periodCount := (now - t.decayTime) / useCountHalfLife
	if periodCount == 0 {
		return
	}
	t.decayTime = now
	for index := range t.unlistedUseCounts {
		t.unlistedUseCounts[index] >>= periodCount
	}
	for _, listed := range t.listed {
		listed.useCount >>= periodCount
	}
}

// selectAdmittingClass returns own, or overflow if own is congested and maxCongestedCount others already are.
func (t *classTable[T]) selectAdmittingClass(own *class[T], now time.Duration) *class[T] {
	if own == t.overflow || !own.isCongested(now) || slices.Contains(t.congested, own) {
		return own
	}
	if t.countCongested(now) == maxCongestedCount {
		return t.overflow
	}
	t.congested = append(t.congested, own)
	return own
}

func (t *classTable[T]) countCongested(now time.Duration) int {
	t.congested = slices.DeleteFunc(t.congested, func(listed *class[T]) bool { return !listed.isCongested(now) })
	return len(t.congested)
}

// computeWindowDivisor returns window.divisor for a limiter of admitting.
func (t *classTable[T]) computeWindowDivisor(admitting *class[T], now time.Duration) float64 {
	if admitting == t.overflow {
		return 1
	}
	return max(float64(t.countCongested(now))/undividedCount, 1)
}
