package shell

import (
	"io"
	"slices"
	"sync/atomic"
)

// terminalInput guards the line editor, which takes both a NUL byte and a failed read for Enter.
type terminalInput struct {
	reader io.Reader
	// hasEnded is set once a read has failed. The editor reads no further than the end of the current line.
	hasEnded atomic.Bool
}

// Read omits NUL bytes.
func (t *terminalInput) Read(buffer []byte) (byteCount int, err error) {
	for byteCount == 0 && err == nil {
		byteCount, err = t.reader.Read(buffer)
		byteCount = len(slices.DeleteFunc(buffer[:byteCount], func(character byte) bool { return character == 0 }))
	}
	if err != nil {
		t.hasEnded.Store(true)
	}
	return byteCount, err
}
