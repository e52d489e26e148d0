package shard

import "time"

// SetRoundTrip passes the usual round trip between nodes to the detectors. A later table gets it with the next call.
func (s *Set) SetRoundTrip(roundTrip time.Duration) {
	for t := range s.listTables {
		t.detector.SetRoundTrip(roundTrip)
	}
}
