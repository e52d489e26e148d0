package bench

import (
	"context"
	"errors"
	"os"

	"github.com/edgechase/edgechase/internal/base/interruptible"
)

// An outputFile buffers up to outputBlockCount blocks, about three seconds of a peak load.
const (
	outputBlockBytes = 256 << 10
	outputBlockCount = 256
)

// outputFile writes in the background, so that a slow disk does not stall the event loops.
type outputFile struct {
	block  []byte
	blocks chan []byte
	result chan error
}

func createOutputFile(ctx context.Context, path string) (*outputFile, error) {
	file, err := interruptible.CreatePrivate(ctx, path)
	if err != nil {
		return nil, err
	}
	output := &outputFile{blocks: make(chan []byte, outputBlockCount), result: make(chan error, 1)}
	go output.writeBlocks(ctx, file)
	return output, nil
}

func (f *outputFile) writeBlocks(ctx context.Context, file *os.File) {
	output := interruptible.NewWriter(ctx, file)
	var err error
	for block := range f.blocks {
		if err == nil {
			_, err = output.Write(block)
		}
	}
	f.result <- errors.Join(err, file.Close())
}

// Write implements io.Writer. It leaves errors to close.
func (f *outputFile) Write(data []byte) (int, error) {
	if len(f.block)+len(data) > cap(f.block) {
		f.blocks <- f.block
		f.block = make([]byte, 0, max(outputBlockBytes, len(data)))
	}
	f.block = append(f.block, data...)
	return len(data), nil
}

func (f *outputFile) close() error {
	f.blocks <- f.block
	close(f.blocks)
	return <-f.result
}
