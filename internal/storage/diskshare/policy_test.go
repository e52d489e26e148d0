package diskshare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testDisk serves one log sync and one piece in turn.
type testDisk struct {
	Policy
	bytesPerSecond float64
	// operationDelay is added to each request, and the unloaded disk does not have it.
	operationDelay time.Duration
	logSyncBytes   int

	now          time.Duration
	logBytes     float64
	classBytes   [ClassCount]float64
	longestRound time.Duration
}

func (d *testDisk) transferBytes(byteCount int) {
	d.now += d.operationDelay + time.Duration(float64(byteCount)/d.bytesPerSecond*float64(time.Second))
}

// runFor offers unlimited work of classes, and counts from zero.
func (d *testDisk) runFor(duration time.Duration, classes ...Class) {
	d.RecordLogSync(0, time.Microsecond, d.now)
	d.logBytes, d.classBytes, d.longestRound = 0, [ClassCount]float64{}, 0
	for end := d.now + duration; d.now < end; d.now += 10 * time.Microsecond {
		for _, class := range classes {
			if d.GetResumeTime(class) > d.now {
				continue
			}
			start, pieceBytes := d.now, d.GetPieceBytes(class)
			d.StartPiece(start)
			d.transferBytes(d.logSyncBytes)
			d.RecordLogSync(d.logSyncBytes, time.Second, d.now)
			d.transferBytes(pieceBytes)
			d.FinishPiece(class, pieceBytes, d.now)
			d.logBytes, d.classBytes[class] = d.logBytes+float64(d.logSyncBytes), d.classBytes[class]+float64(pieceBytes)
			d.longestRound = max(d.longestRound, d.now-start)
		}
	}
}

func TestPieceFollowsTheBandwidth(t *testing.T) {
	disk := testDisk{}
	for _, mibPerSecond := range []float64{100, 20, 60} {
		disk.bytesPerSecond = mibPerSecond * (1 << 20)
		disk.runFor(time.Second, Checkpoint)
		disk.runFor(time.Second, Checkpoint)
		require.InEpsilon(t, targetDelay, disk.longestRound, 0.1)
		require.InEpsilon(t, disk.bytesPerSecond, disk.classBytes[Checkpoint], 0.02)
	}
}

func TestLatencyDoesNotLimitTheRateOfPieces(t *testing.T) {
	const latency, bytesPerSecond = 2 * time.Millisecond, 400 << 20
	var policy Policy
	policy.RecordLogSync(0, latency, 0)
	var now, transferTime time.Duration
	for range 200 {
		pieceBytes := policy.GetPieceBytes(Checkpoint)
		transferTime = time.Duration(pieceBytes) * time.Second / bytesPerSecond
		policy.StartPiece(now)
		now += latency + transferTime
		policy.FinishPiece(Checkpoint, pieceBytes, now)
	}
	require.InEpsilon(t, targetDelay, transferTime, 0.1)
}

func TestStealTimeDoesNotLimitTheRateOfPieces(t *testing.T) {
	disk := testDisk{bytesPerSecond: 400 << 20, operationDelay: 5 * time.Millisecond}
	disk.SetStealWait(disk.operationDelay / 2)
	disk.runFor(2*time.Second, Checkpoint)
	disk.runFor(time.Second, Checkpoint)
	require.Greater(t, disk.classBytes[Checkpoint], disk.bytesPerSecond/8)
	require.False(t, disk.IsBottleneck())
}

func TestLagEarnsAShareOfADiskThatTheLogSaturates(t *testing.T) {
	for _, disk := range []testDisk{
		{bytesPerSecond: 100 << 20, logSyncBytes: 1 << 20},
		{bytesPerSecond: 1 << 40, logSyncBytes: 1 << 20, operationDelay: 10 * time.Millisecond},
	} {
		for _, test := range []struct{ lag, logLag, expectedRatio float64 }{{0, 0, minWeight}, {1, 0, 2}, {0, 1, 2}, {5, 0, maxWeight}} {
			disk.SetLag(Checkpoint, test.lag)
			disk.SetLogLag(test.logLag)
			disk.runFor(time.Second, Checkpoint)
			disk.runFor(time.Second, Checkpoint)
			require.InEpsilon(t, test.expectedRatio, disk.classBytes[Checkpoint]/disk.logBytes, 0.05)
		}
	}
}

func TestOneLargeLogSyncAtMostDoublesThePiece(t *testing.T) {
	disk := testDisk{bytesPerSecond: 16 << 20, logSyncBytes: 4 << 20}
	disk.SetLag(Checkpoint, 1)
	disk.runFor(time.Millisecond, Checkpoint)
	require.Equal(t, 2*MinPieceBytes, disk.GetPieceBytes(Checkpoint))
}

func TestMaintenanceYieldsButDoesNotStarve(t *testing.T) {
	disk := testDisk{bytesPerSecond: 50 << 20}
	disk.SetLag(Checkpoint, 1)
	disk.runFor(10*time.Second, Checkpoint, Maintenance)
	ratio := disk.classBytes[Maintenance] / disk.classBytes[Checkpoint]
	require.GreaterOrEqual(t, ratio, minWeight/2)
	require.Less(t, ratio, minWeight)

	disk.runFor(10*time.Second, Maintenance)
	require.InEpsilon(t, minWeight*disk.bytesPerSecond*10, disk.classBytes[Maintenance], 0.1)
}

func TestFirstScrubKeepsItsRateOnADiskWithSlowOperations(t *testing.T) {
	disk := testDisk{bytesPerSecond: 1 << 30, operationDelay: targetDelay}
	disk.runFor(10*time.Second, FirstScrub)
	disk.runFor(time.Second, FirstScrub)
	require.True(t, disk.IsBottleneck())
	require.InEpsilon(t, MinPieceBytes/(2*targetDelay).Seconds(), disk.classBytes[FirstScrub], 0.05)
}

func TestScrubAndSyncsYieldToACopyOnlyWhileThatRuns(t *testing.T) {
	disk := testDisk{bytesPerSecond: 10 << 20}
	disk.runFor(10*time.Second, Copy, FirstScrub)
	disk.runFor(10*time.Second, Copy, FirstScrub)
	require.Positive(t, disk.classBytes[FirstScrub])
	require.Less(t, disk.classBytes[FirstScrub], disk.classBytes[Copy]/100)
	require.Equal(t, copySyncInterval, disk.GetSyncInterval())
	disk.runFor(10*time.Second, FirstScrub)
	require.Greater(t, disk.classBytes[FirstScrub], disk.bytesPerSecond*8)
	disk.RecordLogSync(0, time.Millisecond, disk.now)
	require.Zero(t, disk.GetSyncInterval())
}

func TestCompactionRateFollowsLagAndCheckpoints(t *testing.T) {
	disk := testDisk{bytesPerSecond: 1 << 30}
	for _, test := range []struct{ lag, expectedFactor float64 }{{0, 1}, {0.5, 1}, {1, 64}} {
		disk.SetLag(Compaction, test.lag)
		disk.runFor(time.Second, Compaction)
		require.InEpsilon(t, test.expectedFactor*minCompactionRate, disk.classBytes[Compaction], 0.05)
	}
	disk.SetLag(Compaction, 0.5)
	disk.runFor(time.Second, Checkpoint)
	checkpointRate := disk.classBytes[Checkpoint] / averagePeriod.Seconds()
	disk.runFor(time.Second, Compaction)
	require.InEpsilon(t, checkpointRate, disk.classBytes[Compaction], 0.15)
}

func TestDiskIsTheBottleneckOnlyWhilePiecesQueue(t *testing.T) {
	disk := testDisk{bytesPerSecond: 100 << 20}
	disk.runFor(time.Second/2, Checkpoint)
	require.False(t, disk.IsBottleneck())
	disk.runFor(5*time.Second, Checkpoint)
	require.True(t, disk.IsBottleneck())
	disk.bytesPerSecond = 1 << 30
	disk.runFor(15*time.Second, Checkpoint)
	require.True(t, disk.IsBottleneck())
	disk.runFor(40*time.Second, Checkpoint)
	require.False(t, disk.IsBottleneck())

	for index := range 10_000 { // A busy CPU delays three pieces in four.
		disk.StartPiece(disk.now)
		disk.now += time.Duration(index%4) * 2 * time.Millisecond
		disk.FinishPiece(Checkpoint, MinPieceBytes, disk.now)
	}
	require.False(t, disk.IsBottleneck())
}

func TestDiskThatStallsInTimeSlicesIsTheBottleneckAndKeepsLargePieces(t *testing.T) {
	disk := testDisk{bytesPerSecond: 1 << 30}
	for range 100 {
		disk.runFor(5*time.Millisecond, Checkpoint)
		disk.now += 75 * time.Millisecond
		disk.operationDelay = 20 * time.Millisecond
		disk.runFor(time.Millisecond, Checkpoint)
		disk.operationDelay = 0
	}
	require.True(t, disk.IsBottleneck())
	require.Equal(t, maxPieceBytes, disk.GetPieceBytes(Checkpoint))
}

func TestFourthConsecutiveStallHalvesThePiece(t *testing.T) {
	disk := testDisk{bytesPerSecond: 1 << 30}
	disk.runFor(time.Second, Checkpoint)
	disk.operationDelay = 100 * time.Millisecond
	for _, expectedBytes := range []int{maxPieceBytes, maxPieceBytes, maxPieceBytes, maxPieceBytes / 2} {
		disk.runFor(time.Millisecond, Checkpoint)
		require.Equal(t, expectedBytes, disk.GetPieceBytes(Checkpoint))
	}
}
