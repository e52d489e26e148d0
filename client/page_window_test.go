package client

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type pageLink struct {
	bytesPerSecond       int
	roundTrip, maxJitter time.Duration
	// rowBytes, unless it is 0, is the size of responses that cannot be cut.
	rowBytes int
}

// readPages runs readerCount readers on one FIFO link, and returns its utilization and its longest queue.
func (l pageLink) readPages(readerCount int, duration time.Duration) (utilization float64, maxQueue time.Duration) {
	window := pageWindow{pingTime: l.roundTrip}
	var mutex sync.Mutex
	var readers sync.WaitGroup
	var busyTime time.Duration
	startTime, idleTime := time.Now(), time.Now()
	for index := range readerCount {
		readers.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(index))); time.Since(startTime) < duration; {
				grant, sendTime := <-window.acquire(cmp.Or(l.rowBytes, minPageWindowBytes), cmp.Or(l.rowBytes, maxScanPageBytes)), time.Now()
				transferTime := time.Duration(grant.byteCount) * time.Second / time.Duration(l.bytesPerSecond)
				mutex.Lock()
				queue := max(time.Until(idleTime), 0) + transferTime
				idleTime, busyTime, maxQueue = sendTime.Add(queue), busyTime+transferTime, max(maxQueue, queue)
				mutex.Unlock()
				time.Sleep(queue + l.roundTrip + time.Duration(random.Float64()*float64(l.maxJitter)))
				window.release(grant, grant.byteCount, time.Since(sendTime), 0)
			}
		})
	}
	readers.Wait()
	return float64(busyTime) / float64(duration), maxQueue
}

func TestPagesFillALinkWithAShortQueue(t *testing.T) {
	for link, minUtilization := range map[pageLink]float64{
		{bytesPerSecond: 6 << 20, roundTrip: 200 * time.Microsecond}:                                   0.8,
		{bytesPerSecond: 120 << 20, roundTrip: time.Millisecond}:                                       0.8,
		{bytesPerSecond: 120 << 20, roundTrip: 3 * time.Millisecond, maxJitter: 10 * time.Millisecond}: 0.5,
		// One page takes the whole window here, and may occupy the link for a quarter of the round trip.
		{bytesPerSecond: 12 << 20, roundTrip: 50 * time.Millisecond}: 0.2,
	} {
		synctest.Test(t, func(t *testing.T) {
			utilization, maxQueue := link.readPages(maxParallelPages, 3*roundTripPeriod)
			t.Logf("%+v: utilization %.2f, longest queue %v", link, utilization, maxQueue)
			require.Greater(t, utilization, minUtilization)
			require.Less(t, maxQueue, 10*time.Millisecond+2*link.roundTrip+link.maxJitter)
		})
	}
}

func TestLargeRowsFillALinkWithAShortQueue(t *testing.T) {
	const rowBytes, bytesPerSecond = 256 << 10, 24 << 20
	for _, roundTrip := range []time.Duration{200 * time.Microsecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			utilization, maxQueue := pageLink{bytesPerSecond: bytesPerSecond, roundTrip: roundTrip, rowBytes: rowBytes}.readPages(100, 3*roundTripPeriod)
			t.Logf("round trip %v: utilization %.2f, longest queue %v", roundTrip, utilization, maxQueue)
			require.Greater(t, utilization, 0.9)
			require.LessOrEqual(t, maxQueue, rowBytes*time.Second/bytesPerSecond+3*roundTrip)
		})
	}
}
