package credit

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxShareCount bounds the search for a class. Those with the fewest bytes are left out, and get almost no marks anyway.
const maxShareCount = 64

// classShares has the bytes that each class has recently offered to a Queue. They halve in each baselinePeriod.
//
// One large value delays the work of all classes, however little they send. Marks for that
// delay would shrink the window of a small class to its minimum, and leave the delay as it is.
type classShares struct {
	classes []classBytes
	// appendBytes are the Raft entries that have shared the link. They have no class.
	appendBytes int64
	decayTime   time.Duration
}

type classBytes struct {
	class     model.Class
	byteCount int64
}

// addBytes charges byteCount to class, and returns its sum.
func (s *classShares) addBytes(class model.Class, byteCount int, now time.Duration) int64 {
	s.decayCounts(now)
	index := slices.IndexFunc(s.classes, func(other classBytes) bool { return other.class == class })
	if index < 0 {
		if len(s.classes) == maxShareCount {
			s.removeSmallestClass()
		}
		index, s.classes = len(s.classes), append(s.classes, classBytes{class: class})
	}
	s.classes[index].byteCount += int64(byteCount)
	return s.classes[index].byteCount
}

func (s *classShares) addAppendBytes(byteCount int, now time.Duration) {
	s.decayCounts(now)
	s.appendBytes += int64(byteCount)
}

func (s *classShares) removeSmallestClass() {
	smallest := slices.MinFunc(s.classes, func(left, right classBytes) int { return cmp.Compare(left.byteCount, right.byteCount) })
	s.classes = slices.DeleteFunc(s.classes, func(other classBytes) bool { return other == smallest })
}

// drawWeight charges byteCount to class. It returns weight with the probability of the class's bytes relative
// to the largest class's, or to otherBytes if that is more, and otherwise 0.
func (s *classShares) drawWeight(context *loop.Context, class model.Class, byteCount int, otherBytes int64, weight wire.MarkWeight) wire.MarkWeight {
	ownCount := s.addBytes(class, byteCount, context.Now())
	if weight == 0 {
		return 0
	}
	context.Usage.IsCongested = true
	largestCount := otherBytes
	for _, other := range s.classes {
		largestCount = max(largestCount, other.byteCount)
	}
	if ownCount < largestCount && context.Random.Int64N(largestCount) >= ownCount {
		return 0
	}
	return weight
}

func (s *classShares) decayCounts(now time.Duration) {
	periodCount := (now - s.decayTime) / baselinePeriod
	if periodCount == 0 {
		return
	}
	s.decayTime, s.appendBytes = now, s.appendBytes>>periodCount
	for index := range s.classes {
		s.classes[index].byteCount >>= periodCount
	}
	s.classes = slices.DeleteFunc(s.classes, func(other classBytes) bool { return other.byteCount == 0 })
}
