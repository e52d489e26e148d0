package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testUploadBytes = minUploadBytes / 4

// startUploads returns the uploads that are admitted at once.
func startUploads(t *testing.T, windows *uploadWindows, class string) (admitted []*upload) {
	for {
		next := windows.requestUpload(class, testUploadBytes, time.Time{})
		if next.abandonWait() {
			return admitted
		}
		require.True(t, next.waitForAdmission(t.Context()))
		admitted = append(admitted, next)
	}
}

func TestUploadWindowFollowsTheServedBytesOfItsClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var windows uploadWindows
		finishUploads := func(expectedCount int, err error) {
			t.Helper()
			uploads := startUploads(t, &windows, "flood")
			require.Len(t, uploads, expectedCount)
			for _, finished := range uploads {
				finished.finishCall(err)
			}
		}
		finishUploads(4, nil)
		finishUploads(8, ErrUnavailable)
		finishUploads(8, overloadError{})
		finishUploads(0, nil)
		require.Len(t, startUploads(t, &windows, "bystander"), 4)
		time.Sleep(uploadHorizon + 1)
		finishUploads(4, ErrUnavailable)
		time.Sleep(uploadTimeout)
		synctest.Wait()
		require.Empty(t, windows.byClass)
	})
}

func TestWaitForAnUploadWindowEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var windows uploadWindows
		start, stalled := time.Now(), startUploads(t, &windows, "")
		waitForAdmission := func(ctx context.Context, deadline time.Time) bool {
			return windows.requestUpload("", 1, deadline).waitForAdmission(ctx)
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		require.False(t, waitForAdmission(canceled, time.Time{}))
		require.False(t, waitForAdmission(t.Context(), start.Add(time.Second)))
		require.Equal(t, time.Second/2, time.Since(start), "the rest of the time is too short for the call")
		require.True(t, waitForAdmission(t.Context(), time.Time{}))
		require.Equal(t, uploadTimeout, time.Since(start))

		synctest.Wait()
		stalled[0].finishCall(nil)
		require.Len(t, startUploads(t, &windows, ""), 4, "a call that has timed out returns its bytes once")
	})
}

func TestSnapshotReadsWaitForTheUploadWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var windows uploadWindows
		var startedCount atomic.Int32
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 10)
		for range cap(results) {
			go func() {
				results <- windows.paceSnapshotRead(ctx, testUploadBytes, func() error {
					startedCount.Add(1)
					<-ctx.Done()
					return ErrCanceled
				})
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 4, startedCount.Load())
		cancel()
		for range cap(results) {
			require.ErrorIs(t, <-results, ErrCanceled)
		}
	})
}

func TestSnapshotReadsAreCountedAtTheirKeyBytesOrRecentRowSize(t *testing.T) {
	var rowSize sizeEstimate
	require.Equal(t, testUploadBytes, rowSize.estimateReadBytes(1000, testUploadBytes))
	rowSize.addSample(testUploadBytes)
	require.Equal(t, 2*testUploadBytes, rowSize.estimateReadBytes(2, 2))
	rowSize.addSample(16)
	require.Greater(t, rowSize.getBytes(), testUploadBytes/2, "after one small row")
	for range 100 {
		rowSize.addSample(16)
	}
	require.Equal(t, 16, rowSize.getBytes())
}

func TestLargeCommitsDelayOnlyTheFirstCallsOfTheirClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, start := new(Client), time.Now()
		beginTxn := func(class string) time.Duration {
			first := &attempt{client: store, options: TxnOptions{Class: class}, isBlocking: true}
			if pending := first.requestUpload(&newLockRequest([]string{"k"}, Shared).call); pending != nil {
				require.True(t, pending.waitForAdmission(t.Context()))
			}
			return time.Since(start)
		}
		first, second := store.uploads.chargeCommit("flood", minUploadBytes), store.uploads.chargeCommit("flood", minUploadBytes)
		require.Zero(t, beginTxn("bystander"))
		time.AfterFunc(time.Second, func() { first.finishCall(ErrUnavailable) })
		time.AfterFunc(3*time.Second, func() { second.finishCall(ErrUnavailable) })
		require.Equal(t, 3*time.Second, beginTxn("flood"))
		require.Equal(t, 3*time.Second+reservationTimeout, beginTxn("flood"))
		time.Sleep(time.Second)
		require.Zero(t, store.uploads.commitWindowCount.Load())
	})
}

func TestSmallCommitsEndTheReservationsAfterOneLargeCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, latency = 200, 10 * time.Millisecond
		store, endTime := new(Client), time.Now().Add(100*latency)
		store.uploads.chargeCommit("", MaxValueBytes).finishCall(nil)
		var commitCount atomic.Int64
		for range workerCount {
			go func() {
				for time.Now().Before(endTime) {
					a := &attempt{client: store, isBlocking: true}
					if pending := a.requestUpload(&newLockRequest([]string{"k"}, Exclusive).call); pending != nil && pending.waitForAdmission(t.Context()) {
						a.useUpload(pending)
					}
					time.Sleep(latency)
					a.chargeCommit(100)
					a.releaseCommitReservation()
					commitCount.Add(1)
				}
			}()
		}
		time.Sleep(time.Minute)
		require.Greater(t, commitCount.Load(), int64(80*workerCount))
		require.Empty(t, store.uploads.byClass)
		require.Zero(t, store.uploads.commitWindowCount.Load())
	})
}

func TestCallWithANearDeadlineGetsAShareOfTheUploadWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for remaining, expectedCount := range map[time.Duration]int{time.Millisecond: 1, uploadTimeout / 2: 2, time.Hour: 4} {
			var windows uploadWindows
			admittedCount := 0
			for windows.requestUpload("", testUploadBytes, time.Now().Add(remaining)).admitted == nil {
				admittedCount++
			}
			require.Equal(t, expectedCount, admittedCount, "with %v left", remaining)
		}
	})
}
