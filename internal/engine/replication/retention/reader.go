package retention

import (
	"errors"
	"slices"

	"github.com/edgechase/edgechase/internal/storage"
)

// The errors of Reader.Read.
var (
	ErrPending     = errors.New("the entries are being read from the disk")
	ErrNotRetained = errors.New("the entries are no longer retained")
)

// Reader returns a replica's entries in ascending order, and reads one block ahead. It holds no entries in the Log; a Hold does.
// It must not be used once the replica has replaced its log, or has been detached.
type Reader struct {
	log    *Log
	onRead func()

	buffer storage.LogRange
	// refillCount is the number of buffered entries at which the next read starts.
	refillCount int
	isReading   bool
}

// NewReader returns a Reader that calls onRead whenever a Read that has returned ErrPending can be repeated.
func (l *Log) NewReader(onRead func()) *Reader { return &Reader{log: l, onRead: onRead} }

// Read returns entries after baseIndex, which must not be beyond the log: at least one, unless the log ends there.
// Those in memory need not be committed. The result is valid until the replica's log changes.
func (r *Reader) Read(baseIndex uint64) (storage.LogRange, error) {
	_, memory := r.log.memory.GetEntries()
	switch {
	case baseIndex >= memory.Base.Index:
		r.buffer = storage.LogRange{}
		return memory.SelectAfter(baseIndex), nil
	case r.buffer.HasIndex(baseIndex) && r.buffer.HasIndex(baseIndex+1):
		r.buffer = r.buffer.SelectAfter(baseIndex)
		if nextIndex := r.buffer.GetLastIndex(); len(r.buffer.Entries) <= r.refillCount && nextIndex < memory.Base.Index && nextIndex >= r.log.GetBaseIndex() {
			r.startRead(nextIndex)
		}
		return r.buffer, nil
	case baseIndex < r.log.GetBaseIndex():
		return storage.LogRange{}, ErrNotRetained
	default:
		r.buffer = storage.LogRange{}
		r.startRead(baseIndex)
		return storage.LogRange{}, ErrPending
	}
}

func (r *Reader) startRead(baseIndex uint64) {
	if r.isReading {
		return
	}
	r.isReading = true
	stored := r.log.options.Stored
	stored.Read(baseIndex, func(entries storage.LogRange, err error) {
		r.isReading, r.refillCount = false, len(entries.Entries)
		r.log.options.Stats.ReadEntries += uint64(len(entries.Entries))
		switch extent := stored.GetExtent(); {
		case err == nil && r.buffer.GetLastIndex() == baseIndex:
			r.buffer.Entries = slices.Concat(r.buffer.Entries, entries.Entries)
		case err == nil:
			r.buffer = entries
		case extent.BaseIndex <= baseIndex && baseIndex < extent.Last.Index: // Otherwise a truncation has overtaken the read.
			r.log.recordLoss(baseIndex+1, err)
		}
		r.onRead()
	})
}
