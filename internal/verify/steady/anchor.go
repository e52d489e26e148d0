package steady

// Unbounded stands for an infinite offset. Adding it to a time does not overflow.
const Unbounded = MaxTime / 2

// Anchor relates the clock of a process or a client host to the reference clock, which times the fault schedule.
type Anchor struct {
	// A reading plus shift is the earliest possible reference time. The latest is uncertainty later.
	Shift, Uncertainty int64
	// Group is shared by the clocks whose offsets from each other are known within the tolerance.
	Group *Anchor
	// Links holds bounds on the shift of other clocks minus this one's.
	Links map[*Anchor]Interval
	Index int
}

// AddOrder notes that causeTime on a was not later than effectTime on effect.
func (a *Anchor) AddOrder(causeTime int64, effect *Anchor, effectTime int64) {
	if a != effect {
		a.addLink(effect, Interval{causeTime - effectTime, Unbounded})
		effect.addLink(a, Interval{-Unbounded, effectTime - causeTime})
	}
}

func (a *Anchor) addLink(other *Anchor, bounds Interval) {
	if a.Links == nil {
		a.Links = make(map[*Anchor]Interval)
	}
	NarrowBounds(a.Links, other, bounds)
}
