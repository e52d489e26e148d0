package deadlock

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// minPinDuration rejects a PinDuration that was given without a unit, with which every pin would expire in transit.
	minPinDuration = time.Millisecond
	// maxClockDrift leaves a resolver half of each pin.
	maxClockDrift = 0.5
)

// Options configures a Detector.
type Options struct {
	Shard ShardID
	// Random must be seeded differently for each Detector, also across restarts.
	Random *rand.Rand
	// PinDuration is how long a pin can defer a cancel, timeout or release while shards answer quickly. It must be at least 1 ms.
	PinDuration time.Duration
	// MaxPinDuration limits how far pins grow with the measured round trip between shards plus a sync, and
	// must exceed that. If it is zero, every pin has PinDuration. A pin also ends with the lease; see LeaseExtender.
	MaxPinDuration time.Duration
	// MaxClockDrift bounds the relative difference between the rates of two shards' clocks. It is from 0 to 0.5.
	MaxClockDrift float64
	Ranks         RankPolicy
	// LaunchDelay postpones the probe of a new wait. It saves the probes of waits that end
	// sooner, but adds itself to every cycle's lifetime, so it is off by default. Set it where
	// messages cost more than delay. See journal/detector-ranks.md.
	LaunchDelay time.Duration
	// RepairInterval, if positive, calls Repair periodically. It makes detection survive
	// silent message loss, at up to two messages per contended lock and period, so it is off by
	// default. Set it if the transport cannot report loss. See journal/detector-ranks.md.
	RepairInterval time.Duration
	// Scheduler should be shared by all Detectors that run on one goroutine. If it is nil, the Detector has its own.
	Scheduler *Scheduler
	// ObserveProbe, if set, is called before each probe is handled, also one that the Detector has sent to itself.
	// It lets a simulation check that each victim's cycle had its own probe. It copies each path, so leave it nil elsewhere.
	ObserveProbe func(ProbePath)
}

func (o *Options) clampPinDuration(duration time.Duration) time.Duration {
	return max(min(duration, o.MaxPinDuration), o.PinDuration)
}

func (o *Options) validate() error {
	isDriftValid := o.MaxClockDrift >= 0 && o.MaxClockDrift <= maxClockDrift // false for NaN
	switch {
	case o.Random == nil:
		return errors.New("Options.Random is nil")
	case o.Scheduler != nil && o.Scheduler.schedule == nil:
		return errors.New("Options.Scheduler has no schedule function; pass one to NewScheduler")
	case o.PinDuration < minPinDuration:
		return fmt.Errorf("Options.PinDuration is %s; it must be at least %s and exceed a round trip", o.PinDuration, minPinDuration)
	case o.MaxPinDuration != 0 && o.MaxPinDuration < o.PinDuration:
		return fmt.Errorf("Options.MaxPinDuration is %s; it must be 0 or at least PinDuration, %s", o.MaxPinDuration, o.PinDuration)
	case !isDriftValid:
		return fmt.Errorf("Options.MaxClockDrift is %g; it must be from 0 to %g", o.MaxClockDrift, maxClockDrift)
	case o.Ranks != RankAdaptively && o.Ranks != RankRandomly:
		return fmt.Errorf("Options.Ranks is %d; it must be RankAdaptively or RankRandomly", o.Ranks)
	case o.LaunchDelay < 0:
		return fmt.Errorf("Options.LaunchDelay is %s; it must not be negative", o.LaunchDelay)
	case o.RepairInterval < 0:
		return fmt.Errorf("Options.RepairInterval is %s; it must not be negative", o.RepairInterval)
	}
	return nil
}
