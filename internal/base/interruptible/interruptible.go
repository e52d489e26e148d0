// Package interruptible ends file operations that a pipe, FIFO or terminal blocks, once a context has ended.
package interruptible

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// gracePeriod lets an interrupted command complete the operations that are not blocked, such as writing its summary.
const gracePeriod = time.Second

// RunOperation returns the result of operation, or the cause of ctx once it has ended and gracePeriod has passed.
// It leaves a blocked operation to its goroutine, so operation must not use the caller's buffers.
func RunOperation[T any](ctx context.Context, operation func() (T, error)) (T, error) {
	var result, zero T
	var err error
	done := make(chan struct{})
	go func() {
		result, err = operation()
		close(done)
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
	}
	select {
	case <-done:
		return result, err
	case <-time.After(gracePeriod):
		return zero, context.Cause(ctx)
	}
}

// Open is os.Open, which blocks on a FIFO without a writer.
func Open(ctx context.Context, path string) (*os.File, error) {
	return RunOperation(ctx, func() (*os.File, error) { return os.Open(path) })
}

// ReadFile is os.ReadFile, which blocks on a FIFO or an unresponsive network file system.
func ReadFile(ctx context.Context, path string) ([]byte, error) {
	return RunOperation(ctx, func() ([]byte, error) { return os.ReadFile(path) })
}

// CreatePrivate is os.Create, which blocks on a FIFO without a reader, with mode 0600 for a regular file.
func CreatePrivate(ctx context.Context, path string) (*os.File, error) {
	return RunOperation(ctx, func() (*os.File, error) {
		const privateMode = 0o600
		// The mode changes first, so that a failure leaves the content. Devices and FIFOs keep theirs.
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode().Perm()&^privateMode != 0 {
			if err := os.Chmod(path, info.Mode().Perm()&privateMode); err != nil {
				return nil, fmt.Errorf("make the existing file private: %w", err)
			}
		}
		return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, privateMode)
	})
}

// NewReader returns a reader of input. Its first error is permanent.
func NewReader(ctx context.Context, input io.Reader) io.Reader {
	return &reader{read: func(buffer []byte) (int, error) {
		return RunOperation(ctx, func() (int, error) { return input.Read(buffer) })
	}}
}

type reader struct {
	read func([]byte) (int, error)
	// buffer belongs to an abandoned read once err is set.
	buffer []byte
	err    error
}

// Read implements io.Reader.
func (r *reader) Read(data []byte) (byteCount int, _ error) {
	if r.err == nil {
		r.buffer = slices.Grow(r.buffer[:0], len(data))[:len(data)]
		byteCount, r.err = r.read(r.buffer)
	}
	return copy(data, r.buffer[:byteCount]), r.err
}

// NewWriter returns a writer to output that is safe for concurrent use. Its first error is permanent.
func NewWriter(ctx context.Context, output io.Writer) io.Writer {
	return &writer{write: func(data []byte) (int, error) {
		return RunOperation(ctx, func() (int, error) { return output.Write(data) })
	}}
}

type writer struct {
	write func([]byte) (int, error)
	mutex sync.Mutex
	err   error
}

// Write implements io.Writer.
func (w *writer) Write(data []byte) (byteCount int, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		byteCount, w.err = w.write(bytes.Clone(data))
	}
	return byteCount, w.err
}
