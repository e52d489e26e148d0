package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	// Signals within duplicateSignalPeriod of the first count as one, because a process may get it both from its group and from its parent.
	duplicateSignalPeriod = time.Second
	// exitSignalBase plus the signal's number is the exit status after a second signal, as in a POSIX shell.
	exitSignalBase = 128
)

type ignoresSIGINTKey struct{}

// WatchSignals returns the process's context for Run. The first SIGINT or SIGTERM cancels it,
// and a second one exits the process without cleanup.
func WatchSignals() context.Context {
	var ignoresSIGINT atomic.Bool
	ctx, cancel := context.WithCancelCause(context.WithValue(context.Background(), ignoresSIGINTKey{}, &ignoresSIGINT))
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		var cancelTime time.Time
		for received := range signals {
			switch {
			case received == os.Interrupt && ignoresSIGINT.Load():
			case cancelTime.IsZero():
				cancelTime = time.Now()
				cancel(signalError{received})
			case time.Since(cancelTime) >= duplicateSignalPeriod:
				os.Exit(exitSignalBase + int(received.(syscall.Signal)))
			}
		}
	}()
	return ctx
}

// signalError is the cause of a context that a signal has canceled.
type signalError struct{ signal os.Signal }

func (e signalError) Error() string { return fmt.Sprintf("%v signal received", e.signal) }

func (signalError) Unwrap() error { return context.Canceled }

// ignoreSIGINT keeps SIGINT from canceling the context of command, which handles that signal itself.
func ignoreSIGINT(command *cobra.Command) {
	if ignoresSIGINT, isWatched := command.Context().Value(ignoresSIGINTKey{}).(*atomic.Bool); isWatched {
		ignoresSIGINT.Store(true)
	}
}
