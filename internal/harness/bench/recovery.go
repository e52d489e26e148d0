package bench

import "time"

// recoveredGoodputShare is the ratio of commits to arrivals from which a second counts as recovered.
const recoveredGoodputShare = 0.9

// Recovery describes the goodput after a workload's stall or burst.
type Recovery struct {
	// DisturbanceEndSeconds is when the stall or burst was scheduled to end.
	DisturbanceEndSeconds float64 `json:"disturbance_end_seconds"`
	// Seconds runs from then to the start of the first whole second from which every second's commits
	// are at least 90% of its arrivals. It is nil if the arrivals ended before such a second.
	Seconds *float64 `json:"seconds"`
}

func measureRecovery(timeline []Sample, disturbanceEnd, duration time.Duration) *Recovery {
	recovery := &Recovery{DisturbanceEndSeconds: disturbanceEnd.Seconds()}
	for _, sample := range timeline {
		delay := float64(sample.Second-1) - disturbanceEnd.Seconds()
		switch {
		case delay < 0 || float64(sample.Second) > duration.Seconds():
		case float64(sample.Commits) < recoveredGoodputShare*float64(sample.Arrivals):
			recovery.Seconds = nil
		case recovery.Seconds == nil:
			recovery.Seconds = &delay
		}
	}
	return recovery
}
