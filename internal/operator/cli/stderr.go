package cli

import (
	"bytes"
	"errors"
	"io"
	"log"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"
)

const (
	maxQueuedWrites = 1024
	// flushTimeout bounds the delay of the process's exit by a blocked stderr.
	flushTimeout = time.Second
)

var errQueueFull = errors.New("the output queue is full")

// detachStderr keeps a closed or blocked stderr from terminating or stalling a command that runs nodes.
// It must precede the command's goroutines.
func detachStderr(command *cobra.Command) {
	signal.Ignore(syscall.SIGPIPE)
	stderr := newQueuedWriter(command.ErrOrStderr())
	command.Root().SetErr(stderr)
	log.SetOutput(stderr)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, stderr))
}

// flushStderr waits for the writes that are queued because of detachStderr, if any.
func flushStderr(root *cobra.Command) {
	if stderr, isQueued := root.ErrOrStderr().(queuedWriter); isQueued {
		stderr.flushQueue()
	}
}

// queuedWriter is a writer that never blocks. One goroutine runs its queued operations in order.
type queuedWriter struct {
	output     io.Writer
	operations chan func()
}

func newQueuedWriter(output io.Writer) queuedWriter {
	w := queuedWriter{output, make(chan func(), maxQueuedWrites)}
	go func() {
		for operation := range w.operations {
			operation()
		}
	}()
	return w
}

// Write queues a copy of data, or returns errQueueFull.
func (w queuedWriter) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	select {
	case w.operations <- func() { _, _ = w.output.Write(data) }:
		return len(data), nil
	default:
		return 0, errQueueFull
	}
}

// flushQueue waits until all earlier writes have completed, for at most flushTimeout.
func (w queuedWriter) flushQueue() {
	flushed := make(chan struct{})
	go func() { w.operations <- func() { close(flushed) } }()
	select {
	case <-flushed:
	case <-time.After(flushTimeout):
	}
}
