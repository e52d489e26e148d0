package coordinator

import "time"

// MaxAges are the longest times for which open transactions have been in a state.
type MaxAges struct {
	// LockCall includes the call's delay for admission.
	LockCall time.Duration `json:"lock_call_ns"`
	Delay    time.Duration `json:"delay_ns"`
	Idle     time.Duration `json:"idle_ns"`
}

// Add merges other into a.
func (a *MaxAges) Add(other MaxAges) {
	*a = MaxAges{LockCall: max(a.LockCall, other.LockCall), Delay: max(a.Delay, other.Delay), Idle: max(a.Idle, other.Idle)}
}

func (a *MaxAges) addAge(current state, age time.Duration) {
	switch current {
	case stateLocking, stateWithdrawing:
		a.LockCall = max(a.LockCall, age)
	case stateDelayed:
		a.Delay = max(a.Delay, age)
	case stateIdle:
		a.Idle = max(a.Idle, age)
	default:
	}
}
