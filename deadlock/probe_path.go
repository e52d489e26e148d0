package deadlock

// ProbePath is what a probe carries when it reaches a shard. Options.ObserveProbe receives it.
type ProbePath struct {
	// Waits ends with the wait that the probe is sent to. Each transaction blocks the wait before its own.
	Waits []WaitID
	// IsPartial is set if the probe has left the earlier part of its path on other shards.
	IsPartial bool
}

// getProbePath reads the path from the message alone, so that a checker relies on no state of a Detector.
func (m *Message) getProbePath() (path ProbePath, isProbe bool) {
	switch body := m.body.(type) {
	case *probe:
		return ProbePath{Waits: append(listWaitIDs(body.path.members), body.target), IsPartial: body.path.hasPrevious}, body.role != roleScout
	case *routedProbe:
		if waits := listWaitIDs(body.members); len(waits) > 0 && int(body.index) <= len(waits) {
			return ProbePath{Waits: append(waits, waits[0])[1 : body.index+1]}, body.index > 0
		}
	}
	return ProbePath{}, false
}

func listWaitIDs(members []member) []WaitID {
	waits := make([]WaitID, len(members), len(members)+1)
	for index, member := range members {
		waits[index] = member.wait
	}
	return waits
}
