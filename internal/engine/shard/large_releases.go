package shard

import "time"

const (
	// maxImmediateReleaseLocks is the largest number of locks whose rows are freed with their release.
	maxImmediateReleaseLocks = 256
	// largeReleaseInterval lets the loop handle other input, heartbeats included, between two larger releases.
	largeReleaseInterval = time.Microsecond
)

// queueLargeRelease frees the rows of a released transaction in a later iteration. Until then
// they block others as a fence would, but not for longer than the queue takes to drain.
func (t *table) queueLargeRelease(txn *transaction) {
	t.queuedReleases++
	t.largeReleases = append(t.largeReleases, func() {
		t.queuedReleases--
		t.freeRowsNow(txn)
	})
	if len(t.largeReleases) == 1 {
		t.Context.Schedule(largeReleaseInterval, t.runLargeRelease)
	}
}

func (s *Set) runLargeRelease() {
	release := s.largeReleases[0]
	s.largeReleases[0] = nil
	s.largeReleases = s.largeReleases[1:]
	if len(s.largeReleases) > 0 {
		s.Context.Schedule(largeReleaseInterval, s.runLargeRelease)
	}
	release()
}
