package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
)

// ErrInvalidLoad means that the load generator refused its input. It has written the reason to Options.Progress.
var ErrInvalidLoad = errors.New("the load generator refused its input")

// runLoad runs the bench command until it ends, and interrupts it when ctx does.
//
// It is a separate process because its backlog after a fault would otherwise delay
// the proxies' goroutines, which is a network fault that the schedule does not record.
func runLoad(ctx context.Context, cluster *localcluster.Cluster, options *Options, onStart func(*os.Process)) (summary bench.Summary, err error) {
	const usageExitStatus = 2
	arguments := []string{"bench", "--config", cluster.ConfigPath, "--history", options.HistoryPath, "--allow-faults", "--json"}
	command := cluster.NewCommand(append(arguments, options.LoadArguments...)...)
	var output bytes.Buffer
	command.Stdin = options.LoadInput
	command.Stdout = &output
	command.Stderr = options.Progress
	runtime.LockOSThread() // see NewCommand
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return summary, err
	}
	onStart(command.Process)
	defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(os.Interrupt) })()
	exitErr := command.Wait()
	if command.ProcessState.ExitCode() == usageExitStatus {
		return summary, ErrInvalidLoad
	}
	if err := json.Unmarshal(output.Bytes(), &summary); err != nil {
		return summary, fmt.Errorf("the load generator gave no summary: %w", errors.Join(exitErr, err))
	}
	return summary, nil
}
