package admission

import "time"

const (
	slowNodePeriod = 500 * time.Millisecond
	// A node becomes slow with slowShare of at least minSlowMarkCount marks in two successive periods, and stays so with keptShare.
	// In an even overload, separate windows would only starve the calls that need several nodes.
	slowShare, keptShare = 0.8, 0.25
	minSlowMarkCount     = 8
)

// slowNodeDetector finds a node that causes most of one loop's marks from a CPU, a disk or a link.
type slowNodeDetector struct {
	// candidate has won the last period, and slow the last two. Both are valid until a period after periodEnd.
	candidate, slow Bottleneck
	periodEnd       time.Duration
	marks           map[Bottleneck]int
}

func (d *slowNodeDetector) addMark(mark Bottleneck, now time.Duration) {
	if now >= d.periodEnd {
		previous := d.candidate
		if d.candidate, d.slow = d.electSlowNode(now), (Bottleneck{}); d.candidate == previous {
			d.slow = previous
		}
		d.marks, d.periodEnd = map[Bottleneck]int{}, now+slowNodePeriod
	}
	d.marks[mark]++
}

func (d *slowNodeDetector) electSlowNode(now time.Duration) Bottleneck {
	if now >= d.periodEnd+slowNodePeriod {
		return Bottleneck{}
	}
	totalCount := 0
	for _, count := range d.marks {
		totalCount += count
	}
	if d.slow.Node != 0 && float64(d.marks[d.slow]) >= keptShare*float64(totalCount) {
		return d.slow
	}
	for candidate, count := range d.marks {
		if float64(count) >= slowShare*float64(totalCount) && count >= minSlowMarkCount {
			return candidate
		}
	}
	return Bottleneck{}
}

// GetSlowNode returns the resource that causes most marks, or the zero value.
func (c *Controller[T]) GetSlowNode() Bottleneck {
	if d := &c.slowNodes; d.slow.Node != 0 && c.options.Clock.Now() < d.periodEnd+slowNodePeriod {
		return d.slow
	}
	return Bottleneck{}
}

// SelectSlowNodeLimiter returns the limiter that replaces l for a transaction whose first call needs Controller.GetSlowNode.
func (l *Limiter[T]) SelectSlowNodeLimiter() *Limiter[T] {
	if l == &l.class.regular {
		return &l.class.slowNode
	}
	return l
}
