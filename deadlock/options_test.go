package deadlock_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
)

func makeValidOptions() deadlock.Options {
	return deadlock.Options{Random: rand.New(rand.NewPCG(1, 1)), PinDuration: time.Second}
}

func newDetector(t *testing.T, host deadlock.Host) *deadlock.Detector {
	detector, err := deadlock.NewDetector(host, makeValidOptions())
	require.NoError(t, err)
	return detector
}

func TestNewDetectorNamesTheInvalidOption(t *testing.T) {
	for expected, invalidate := range map[string]func(*deadlock.Options){
		"Random is nil":          func(o *deadlock.Options) { o.Random = nil },
		"PinDuration is 0s":      func(o *deadlock.Options) { o.PinDuration = 0 },
		"PinDuration is 250ns":   func(o *deadlock.Options) { o.PinDuration = 250 },
		"MaxPinDuration is 1ms":  func(o *deadlock.Options) { o.MaxPinDuration = time.Millisecond },
		"MaxClockDrift is 1":     func(o *deadlock.Options) { o.MaxClockDrift = 1 },
		"MaxClockDrift is -0.1":  func(o *deadlock.Options) { o.MaxClockDrift = -0.1 },
		"MaxClockDrift is NaN":   func(o *deadlock.Options) { o.MaxClockDrift = math.NaN() },
		"Ranks is 2":             func(o *deadlock.Options) { o.Ranks = 2 },
		"LaunchDelay is -1s":     func(o *deadlock.Options) { o.LaunchDelay = -time.Second },
		"RepairInterval is -1ns": func(o *deadlock.Options) { o.RepairInterval = -1 },
	} {
		options := makeValidOptions()
		invalidate(&options)
		_, err := deadlock.NewDetector(new(syncRecorder), options)
		require.ErrorContains(t, err, expected)
	}
	_, err := deadlock.NewDetector(nil, makeValidOptions())
	require.ErrorContains(t, err, "host is nil")
}
