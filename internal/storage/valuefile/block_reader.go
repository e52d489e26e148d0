package valuefile

import (
	"errors"
	"io"
	"iter"
	"sync"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

// readAheadExtentCount reads of 1 ms each transfer 2 GB a second. The disk's scheduler decides how many are in flight.
const readAheadExtentCount = 8

// BlockReader reads the blocks of one file at ascending offsets. It reads ahead, with the largest
// operations that a volume has. One goroutine uses it. An error that comes from no system call means damage.
type BlockReader struct {
	file File
	info Info
	// extents are consecutive, and the first has the last byte that was used.
	extents []*extentRead
	decoder Reader
}

// extentRead is the read of maxExtentBytes at a multiple of that size, or of the rest of the file.
type extentRead struct {
	offset   int64
	data     []byte
	err      error
	finished sync.WaitGroup
}

// NewBlockReader takes ownership of file, whose ReadAt must be safe for concurrent use.
func NewBlockReader(file File, info Info) *BlockReader { return &BlockReader{file: file, info: info} }

// AppendBlock appends the stored form of the block at offset, once its checksum has matched.
func (r *BlockReader) AppendBlock(buffer []byte, offset int64) ([]byte, error) {
	start, address := len(buffer), BlockAddress{r.info.Number, offset}
	buffer, err := r.appendBytes(buffer, offset, blockHeaderBytes)
	if err == nil {
		buffer, err = r.appendBytes(buffer, offset+blockHeaderBytes, parseFrameLength(buffer[start:]))
	}
	if err == nil {
		_, err = parseBlock(buffer[start:], address)
	}
	if err != nil {
		return buffer[:start], address.wrapError(err)
	}
	return buffer, nil
}

// ReadPairs returns the keys and values of the block at offset, which are valid until the next call.
func (r *BlockReader) ReadPairs(offset int64) (_ iter.Seq2[[]byte, []byte], err error) {
	if r.decoder.encoded, err = r.AppendBlock(r.decoder.encoded[:0], offset); err != nil {
		return nil, err
	}
	content, err := r.decoder.decodeBlock(r.decoder.encoded, BlockAddress{r.info.Number, offset}, nil)
	return listPairs(content), err
}

// GetBlockBytes returns the stored size of the block of the last ReadPairs.
func (r *BlockReader) GetBlockBytes() int64 { return int64(len(r.decoder.encoded)) }

func (r *BlockReader) appendBytes(buffer []byte, offset, byteCount int64) ([]byte, error) {
	end := offset + byteCount
	if end > r.info.Length {
		return buffer, errors.New("the block ends after its file")
	}
	for offset < end {
		extent := r.waitForExtent(offset)
		available := extent.data[min(offset-extent.offset, int64(len(extent.data))):]
		if len(available) == 0 {
			return buffer, errors.Join(io.ErrUnexpectedEOF, extent.err)
		}
		available = available[:min(end-offset, int64(len(available)))]
		buffer, offset = append(buffer, available...), offset+int64(len(available))
	}
	return buffer, nil
}

// waitForExtent drops the extents before offset, and starts the reads of those after it.
func (r *BlockReader) waitForExtent(offset int64) *extentRead {
	offset -= offset % maxExtentBytes
	for len(r.extents) > 0 && r.extents[0].offset != offset {
		r.dropExtent()
	}
	for len(r.extents) < readAheadExtentCount {
		next := &extentRead{offset: offset + int64(len(r.extents))*maxExtentBytes}
		if next.offset >= r.info.Length {
			break
		}
		next.finished.Go(func() {
			data := bufferpool.Allocate(int(min(r.info.Length-next.offset, maxExtentBytes)))
			count, err := r.file.ReadAt(data, next.offset)
			next.data, next.err = data[:count], err
		})
		r.extents = append(r.extents, next)
	}
	r.extents[0].finished.Wait()
	return r.extents[0]
}

func (r *BlockReader) dropExtent() {
	r.extents[0].finished.Wait()
	bufferpool.Release(r.extents[0].data)
	r.extents = r.extents[1:]
}

// Close waits for the reads in progress, and closes the file.
func (r *BlockReader) Close() error {
	for len(r.extents) > 0 {
		r.dropExtent()
	}
	return r.file.Close()
}
