// Package diskio has the file system helpers and statistics that the log and the row store share.
package diskio

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// retryInterval is the delay between attempts to write to a full disk.
const retryInterval = 50 * time.Millisecond

// SyncBucketBounds are the inclusive upper bounds of Stats.SyncBuckets.
var SyncBucketBounds = [...]time.Duration{
	250 * time.Microsecond, time.Millisecond, 4 * time.Millisecond, 16 * time.Millisecond,
	64 * time.Millisecond, 256 * time.Millisecond, time.Second, 4 * time.Second,
}

// Stats describes the durable writes of one component since it was opened.
type Stats struct {
	SyncCount    uint64
	SyncDuration time.Duration // sum over all syncs
	// SyncBuckets is a cumulative histogram of sync durations.
	SyncBuckets  [len(SyncBucketBounds)]uint64
	WrittenBytes uint64
	// StallDuration is the age of the sync in progress, or 0.
	StallDuration time.Duration
	// ProbeDuration is the age of the probe of Monitor.RunProbes in progress, or 0.
	ProbeDuration time.Duration
	// IsFull reports that a write is waiting for disk space.
	IsFull bool
	// ScrubCount is the number of times that all files have been verified.
	ScrubCount uint64
	// DamageCount is the number of replicas, or of log segments, that were found damaged.
	DamageCount uint64
}

// Monitor collects Stats and retries writes to a full disk.
// The zero value is ready, and safe for concurrent use.
type Monitor struct {
	mutex        sync.Mutex
	stats        Stats
	syncStart    time.Time
	probeStart   time.Time
	waitingCount int
	isRetrying   atomic.Bool
}

// MeasureStall runs write, and reports its age as Stats.StallDuration meanwhile. Calls must not overlap, also with MeasureSync.
func (m *Monitor) MeasureStall(write func() error) error {
	m.setSyncStart(time.Now())
	defer m.setSyncStart(time.Time{})
	return write()
}

func (m *Monitor) setSyncStart(start time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncStart = start
}

// MeasureSync runs and records a durable write of byteCount bytes. Calls must not overlap.
func (m *Monitor) MeasureSync(byteCount int, write func() error) error {
	start := time.Now()
	err := m.MeasureStall(write)
	duration := time.Since(start)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stats.SyncCount++
	m.stats.SyncDuration += duration
	m.stats.WrittenBytes += uint64(byteCount)
	for index, bound := range SyncBucketBounds {
		if duration <= bound {
			m.stats.SyncBuckets[index]++
		}
	}
	return err
}

// CountDamage increments Stats.DamageCount.
func (m *Monitor) CountDamage() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stats.DamageCount++
}

// GetStats returns the current statistics.
func (m *Monitor) GetStats() Stats {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stats := m.stats
	stats.IsFull = m.waitingCount > 0
	if !m.syncStart.IsZero() {
		stats.StallDuration = time.Since(m.syncStart)
	}
	if !m.probeStart.IsZero() {
		stats.ProbeDuration = time.Since(m.probeStart)
	}
	return stats
}

// RetryWhileFull repeats operation while it fails for lack of disk space or quota, if retries are on.
func (m *Monitor) RetryWhileFull(operation func() error) error {
	err := operation()
	if !isFullError(err) {
		return err
	}
	m.addWaiters(1)
	defer m.addWaiters(-1)
	for isFullError(err) && m.IsRetrying() {
		time.Sleep(retryInterval)
		err = operation()
	}
	return err
}

func (m *Monitor) addWaiters(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitingCount += count
}

// SetRetrying turns retries on or off. They are off during start-up and shutdown, which must not wait for disk space.
func (m *Monitor) SetRetrying(isRetrying bool) { m.isRetrying.Store(isRetrying) }

// IsRetrying reports whether retries are on.
func (m *Monitor) IsRetrying() bool { return m.isRetrying.Load() }

// isFullError reports whether err means that disk space or quota is exhausted.
func isFullError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// SyncPath makes the content of a file, or the entries of a directory, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
