package changelog

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/base/model"
)

const readBufferBytes = 1 << 20

// DamageError means that a file of the log is missing, truncated or damaged. Its message names the file.
type DamageError struct{ error }

func (e DamageError) Unwrap() error { return e.error }

func newGapError(cause error) error {
	return DamageError{fmt.Errorf("the archive has a gap: %w", cause)}
}

// Frame is a part of the log whose checksum is correct. It is valid until the visit of ReadFrames returns.
type Frame struct {
	// All changes up to ResolvedTimestamp are in this frame or before it.
	ResolvedTimestamp int64
	payload           []byte
	reader            *fileReader
}

// DecodeChanges returns the changes in a buffer that the caller may keep.
func (f Frame) DecodeChanges() (ChangeList, error) {
	if size, err := s2.DecodedLen(f.payload); err != nil || size > maxPayloadBytes {
		return nil, f.reader.newDamageError("has a frame of an invalid size")
	}
	changes, err := s2.Decode(nil, f.payload)
	isValid := err == nil && model.RowList(changes).IsComplete()
	for _, value := range model.RowList(changes).ListRows {
		isValid = isValid && len(value) >= timestampBytes
	}
	if !isValid {
		return nil, f.reader.newDamageError("has a malformed frame")
	}
	return changes, nil
}

// ReadFrames passes visit each frame, from the Position with startChecksum at which the log was created, to end.
// It returns the first error of visit unchanged.
func ReadFrames(ctx context.Context, directory string, startChecksum uint64, end Position, visit func(Frame) error) error {
	reader := &fileReader{directory: directory, position: Position{Checksum: startChecksum}, end: end}
	for ; reader.position.FileIndex <= end.FileIndex; reader.position.FileIndex++ {
		if err := reader.readFile(ctx, visit); err != nil {
			return err
		}
	}
	return nil
}

type fileReader struct {
	directory     string
	position, end Position
	// isStartUnknown accepts any checksum at the start of the file.
	isStartUnknown bool
	input          *bufio.Reader
	frame          []byte
}

func (r *fileReader) newDamageError(symptom string) error {
	return DamageError{fmt.Errorf("%s %s at byte %d", getFilePath(r.directory, r.position.FileIndex), symptom, r.position.Bytes)}
}

// readFile reads the file of r.position, whose Checksum is that at the end of the previous one.
func (r *fileReader) readFile(ctx context.Context, visit func(Frame) error) error {
	file, err := interruptible.Open(ctx, getFilePath(r.directory, r.position.FileIndex))
	if err != nil {
		return newGapError(err)
	}
	defer file.Close()
	r.input, r.position.Bytes, r.frame = bufio.NewReaderSize(interruptible.NewReader(ctx, file), readBufferBytes), 0, r.frame[:0]
	if err := r.extendFrame(checksumBytes); err != nil {
		return err
	}
	startChecksum := binary.LittleEndian.Uint64(r.frame)
	if startChecksum != r.position.Checksum && !r.isStartUnknown {
		return r.newDamageError("is damaged, misnamed or from another archive: it does not continue its predecessor")
	}
	r.position.Bytes, r.position.Checksum = checksumBytes, startChecksum
	isLastFile := r.position.FileIndex == r.end.FileIndex
	for !isLastFile || r.position.Bytes < r.end.Bytes {
		isEndOfFile, err := r.readFrame()
		if err != nil || isEndOfFile && !isLastFile {
			return err
		} else if isEndOfFile {
			break
		}
		if err := visit(Frame{int64(binary.LittleEndian.Uint64(r.frame[checksumBytes:])), r.frame[headerBytes:], r}); err != nil {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	if r.position != r.end {
		return r.newDamageError("is from another copy of the archive: it differs from the manifest")
	}
	return nil
}

func (r *fileReader) readFrame() (isEndOfFile bool, _ error) {
	r.frame = r.frame[:0]
	if err := r.extendFrame(headerBytes); err != nil {
		return false, err
	}
	size := binary.LittleEndian.Uint32(r.frame[sizeOffset:])
	if isEndOfFile = size == endOfFileSize; isEndOfFile {
		size = 0
	} else if int(size) > s2.MaxEncodedLen(maxPayloadBytes) {
		return false, r.newDamageError("is damaged: a frame has an invalid size")
	}
	if err := r.extendFrame(int(size)); err != nil {
		return false, err
	}
	checksum := computeChecksum(r.position.Checksum, r.frame)
	if checksum != binary.LittleEndian.Uint64(r.frame) {
		return false, r.newDamageError("is damaged: a frame has a wrong checksum")
	}
	r.position.Checksum, r.position.Bytes = checksum, r.position.Bytes+int64(len(r.frame))
	return isEndOfFile, nil
}

// extendFrame appends the next byteCount bytes of the file to r.frame.
func (r *fileReader) extendFrame(byteCount int) error {
	start := len(r.frame)
	r.frame = slices.Grow(r.frame, byteCount)[:start+byteCount]
	switch _, err := io.ReadFull(r.input, r.frame[start:]); {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return r.newDamageError("is truncated or damaged: it ends in or before the frame")
	case err != nil:
		return r.newDamageError(fmt.Sprintf("is unreadable (%v)", err))
	}
	return nil
}
