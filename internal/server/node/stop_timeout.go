package node

import (
	"context"
	"fmt"
	"time"
)

// closeTimeoutFactor times timers.disk_stall is the time that a stop may take beyond Options.DrainTimeout.
const closeTimeoutFactor = 3

// RunWithStopTimeout is Run for a process that exits afterwards. If the stop blocks, as on a frozen disk, it returns an error.
// The data directory then stays locked, because a blocked write can still complete until the kernel has ended the process.
func RunWithStopTimeout(ctx context.Context, options Options) error {
	return limitStopTime(ctx, &options, func() error { return Run(ctx, options) })
}

func limitStopTime(ctx context.Context, options *Options, run func() error) error {
	closeTimeout := closeTimeoutFactor * options.Cluster.Timers.DiskStall
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(options.DrainTimeout + closeTimeout):
		err := fmt.Errorf("the stop has not finished %v after the drain timeout of %v: check whether the volume of %s is frozen or unresponsive",
			closeTimeout, options.DrainTimeout, options.DataDirectory)
		options.Logger.Error("exiting without closing storage, as in a crash", "error", err)
		return err
	}
}
