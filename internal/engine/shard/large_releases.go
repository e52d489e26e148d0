package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	// maxImmediateReleaseLocks is the largest number of locks whose rows are freed with their release.
	maxImmediateReleaseLocks = 256
	// largeReleaseInterval lets the loop handle other input, heartbeats included, between two larger releases.
	largeReleaseInterval = time.Microsecond
)

// releaseQueue runs the large releases of an event loop, one per iteration.
type releaseQueue struct {
	context *loop.Context
	// releases has a timer for runNext exactly while it is not empty.
	releases []func()
}

func (q *releaseQueue) add(release func()) {
	q.releases = append(q.releases, release)
	if len(q.releases) == 1 {
		q.context.Schedule(largeReleaseInterval, q.runNext)
	}
}

func (q *releaseQueue) runNext() {
	release := q.releases[0]
	q.releases[0] = nil
	q.releases = q.releases[1:]
	if len(q.releases) > 0 {
		q.context.Schedule(largeReleaseInterval, q.runNext)
	}
	release()
}
