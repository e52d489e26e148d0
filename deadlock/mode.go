package deadlock

// Mode is a lock mode. All holders of one lock have the same mode. Compare modes with their methods, not by their order.
type Mode uint8

// Lock modes. Shared and Increment are each compatible only with themselves, and Exclusive with nothing.
const (
	Shared Mode = iota + 1
	Exclusive
	Increment
)

// String returns "shared", "exclusive" or "increment".
func (m Mode) String() string {
	switch m {
	case Exclusive:
		return "exclusive"
	case Increment:
		return "increment"
	default:
		return "shared"
	}
}

// ConflictsWith reports whether two transactions cannot hold one lock in m and other. Zero means no lock.
func (m Mode) ConflictsWith(other Mode) bool {
	return m != 0 && other != 0 && m.Combine(other) == Exclusive
}

// Covers reports whether a holder in m needs no upgrade for other. Zero means no lock.
func (m Mode) Covers(other Mode) bool { return m.Combine(other) == m }

// Combine returns the weakest mode that covers m and other. Zero means no lock.
func (m Mode) Combine(other Mode) Mode {
	if m == 0 || other == 0 || m == other {
		return m | other
	}
	return Exclusive
}
