package history

import (
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// ErrTruncated reports a file without its end marker: the attempts read so far are
// intact, and an unknown number of later ones are missing.
var ErrTruncated = errors.New("history is truncated")

// Reader streams the attempts of a history file.
type Reader struct {
	// Header identifies the run.
	Header Header

	stream       *s2.Reader
	codec        codec.Codec
	attemptCount int64
	isComplete   bool
	input        eofTracker
}

// eofTracker remembers whether its Reader has ended. S2 reports a partial block and
// a damaged one with the same error.
type eofTracker struct {
	io.Reader
	hasEnded bool
}

func (t *eofTracker) Read(buffer []byte) (int, error) {
	size, err := t.Reader.Read(buffer)
	t.hasEnded = size == 0 && errors.Is(err, io.EOF)
	return size, err
}

// NewReader reads the header of the history in input.
func NewReader(input io.Reader) (*Reader, error) {
	var prefix [len(fileMagic) + 1]byte
	if _, err := io.ReadFull(input, prefix[:]); err != nil {
		return nil, fmt.Errorf("not a history file: %w", err)
	}
	if string(prefix[:len(fileMagic)]) != fileMagic {
		return nil, fmt.Errorf("not a history file: it does not start with %q", fileMagic)
	}
	if version := prefix[len(fileMagic)]; version < 1 || version > formatVersion {
		return nil, fmt.Errorf("history has format version %d; expected 1 to %d", version, formatVersion)
	}
	reader := &Reader{input: eofTracker{Reader: input}}
	reader.stream = s2.NewReader(&reader.input)
	if err := reader.readRecord(&reader.Header); err != nil {
		return nil, fmt.Errorf("history header: %w", err)
	}
	return reader, nil
}

// Next returns the next attempt, which the caller may keep. After the last one, the
// error is io.EOF for a complete file, and wraps ErrTruncated for an incomplete one.
func (r *Reader) Next() (*Attempt, error) {
	attempt := new(Attempt)
	if err := r.countAttempt(r.readRecord(attempt)); err != nil {
		return nil, err
	}
	return attempt, nil
}

func (r *Reader) readRecord(value codec.Value) error {
	data, err := r.appendRecord(nil)
	if err != nil {
		return err
	}
	return r.codec.Decode(data, value)
}

func (r *Reader) classifyError(err error) error {
	if r.input.hasEnded {
		return ErrTruncated
	}
	return err
}
