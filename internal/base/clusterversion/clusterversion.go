package clusterversion

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// Version numbers the formats. Releases before 8 had no cluster version, and called their data directories formats 1 to 6.
type Version uint16

// Lowest is the lowest version whose formats this binary can write. It is the highest of the previous release,
// if that had a cluster version. The binary migrates an older data directory when it opens it.
const Lowest Version = 8

// State is what one node knows about versions.
type State struct {
	// Lowest and Highest are those of the node's binary.
	Lowest  Version `json:"lowest"`
	Highest Version `json:"highest"`
	Progress
}

// Progress has the highest versions for which each round is known to have begun, or 0. Neither ever falls.
type Progress struct {
	Prepared  Version `json:"prepared_version,omitempty"`
	Activated Version `json:"activated_version,omitempty"`
}

func (p Progress) merge(other Progress) Progress {
	activated := max(p.Activated, other.Activated)
	return Progress{Prepared: max(p.Prepared, other.Prepared, activated), Activated: activated}
}

// MakeState returns the State of a node that runs this binary.
func MakeState(progress Progress) State {
	return State{Lowest: Lowest, Highest: Highest, Progress: progress}
}

// GetActive returns the version whose formats the node writes and sends.
func (s State) GetActive() Version { return max(s.Lowest, s.Activated) }

// GetRequired returns the version that a binary must support to open the node's data directory, or to connect to it.
func (s State) GetRequired() Version { return max(s.Lowest, s.Prepared) }

// CheckPeer returns an error unless the two nodes can exchange messages once they have each other's Progress.
func (s State) CheckPeer(peer State) error {
	s.Progress = s.merge(peer.Progress)
	peer.Progress = s.Progress
	switch {
	case peer.Highest < s.GetRequired():
		return fmt.Errorf("its binary supports cluster versions up to %d, and this node requires %d; upgrade that binary", peer.Highest, s.GetRequired())
	case s.Highest < peer.GetRequired():
		return fmt.Errorf("it requires cluster version %d, and this binary supports up to %d; upgrade this binary", peer.GetRequired(), s.Highest)
	case s.GetActive() != peer.GetActive():
		return fmt.Errorf(`it uses cluster version %d, and this node %d; run "cluster finalize-upgrade" on the earlier release before installing the later one`,
			peer.GetActive(), s.GetActive())
	}
	return nil
}

// Tracker has the State of this node. Its methods are safe for concurrent use.
type Tracker struct {
	state atomic.Pointer[State]
	// mutex orders the calls of save.
	mutex sync.Mutex
	save  func(State) error
}

// NewTracker returns a Tracker that passes each new State to save, which must make it durable, before using it.
func NewTracker(initial State, save func(State) error) *Tracker {
	t := &Tracker{save: save}
	t.state.Store(&initial)
	return t
}

// GetState never waits for the disk.
func (t *Tracker) GetState() State { return *t.state.Load() }

// Raise adopts the higher values of progress. It waits for the disk only if there are any.
func (t *Tracker) Raise(progress Progress) error {
	if current := t.GetState(); current.merge(progress) == current.Progress {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	raised := t.GetState()
	if raised.Progress = raised.merge(progress); raised.Prepared > raised.Highest {
		return fmt.Errorf("cluster version is %d; this binary supports up to %d", raised.Prepared, raised.Highest)
	}
	if err := t.save(raised); err != nil {
		return fmt.Errorf("store cluster version %d: %w", raised.Prepared, err)
	}
	t.state.Store(&raised)
	return nil
}
