package chaos

import (
	"context"
	"errors"
	"os"
	"syscall"
)

// injectClientPause suspends the load generator for less than timers.session, so that its transactions keep their locks.
func (i *injector) injectClientPause(ctx context.Context, fault plannedFault) error {
	generator := i.generator.Load()
	if generator == nil {
		return nil
	}
	sendSignal := func(signal syscall.Signal) error {
		if err := generator.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
			return err
		}
		return nil
	}
	fault.duration = min(fault.duration, i.cluster.Config.Timers.Session/2)
	return i.runFault(ctx, fault, func() error { return sendSignal(syscall.SIGSTOP) }, func() error { return sendSignal(syscall.SIGCONT) })
}
