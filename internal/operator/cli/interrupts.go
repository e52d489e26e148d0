package cli

import (
	"context"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/interruptible"
)

// stopTimeout is how long an interrupted command may take to return, unless it has called requireCleanup.
const stopTimeout = 2 * time.Second

type cleanupFlagKey struct{}

// executeCommand runs root. Once ctx has ended, it abandons a blocked command that has nothing to clean up.
func executeCommand(ctx context.Context, root *cobra.Command) error {
	var needsCleanup atomic.Bool
	result := make(chan error, 1)
	go func() { result <- root.ExecuteContext(context.WithValue(ctx, cleanupFlagKey{}, &needsCleanup)) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(stopTimeout):
	}
	if needsCleanup.Load() {
		return <-result
	}
	return context.Cause(ctx)
}

// requireCleanup makes an interrupt wait for command, which is about to own processes, transactions or
// temporary files. From then on, each of its blocking operations must end with its context.
func requireCleanup(command *cobra.Command) {
	// Another program runs NewExternalBenchCommand without executeCommand, and never abandons it.
	if needsCleanup, canBeAbandoned := command.Context().Value(cleanupFlagKey{}).(*atomic.Bool); canBeAbandoned {
		needsCleanup.Store(true)
	}
	// A write to a closed pipe now returns EPIPE instead of ending the process. Child processes would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	command.SetOut(interruptible.NewWriter(command.Context(), command.OutOrStdout()))
}
