package rowstore

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// maxWrittenKeyBytes bounds the memory of one writtenKeys. The next one starts empty, and the earlier files stay.
	maxWrittenKeyBytes = 64 << 20
	// writtenKeyOverheadBytes is the memory of a key in the set and in a sweep, without its bytes.
	writtenKeyOverheadBytes = 48
)

// writtenKeys lets a sweep collect the value files that are newer than a damaged table. Every iterator
// fails at that table, but the lookup of a key that was written later does not reach it.
// Earlier files stay, because the table may point to them, and an operator may restore it.
type writtenKeys struct {
	// lastEarlierFile is the highest number of a file that may have values of other keys.
	lastEarlierFile uint64
	// files has the numbers of the files whose values all belong to keys.
	files     map[uint64]bool
	keys      map[string]bool
	byteCount int
}

func newWrittenKeys(lastEarlierFile uint64) *writtenKeys {
	return &writtenKeys{lastEarlierFile: lastEarlierFile, files: map[uint64]bool{}, keys: map[string]bool{}}
}

// addRow accepts a nil receiver. key and stored are in the form of the database.
func (w *writtenKeys) addRow(key, stored []byte) {
	if w == nil {
		return
	}
	if pointer, isPointer := valuefile.ParsePointer(stored); isPointer && pointer.FileNumber > w.lastEarlierFile {
		if w.files[pointer.FileNumber] = true; !w.keys[string(key)] {
			w.keys[string(key)], w.byteCount = true, w.byteCount+len(key)+writtenKeyOverheadBytes
		}
	}
}

// excludesFile reports whether a sweep over the keys can miss a pointer to file. It is false for a nil receiver.
func (w *writtenKeys) excludesFile(file valuefile.Info) bool {
	return w != nil && !w.files[file.Number]
}

func (w *writtenKeys) listKeys() []string { return slices.Sorted(maps.Keys(w.keys)) }

// rowIterator is the part of pebble.Iterator that a sweep uses.
type rowIterator interface {
	SeekGE(key []byte) bool
	Valid() bool
	Next() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	Close() error
}

// lookupIterator is a rowIterator over sorted keys. The value of a deleted row is nil.
type lookupIterator struct {
	database *pebble.DB
	keys     []string
}

func (i *lookupIterator) SeekGE(key []byte) bool {
	index, _ := slices.BinarySearch(i.keys, string(key))
	i.keys = i.keys[index:]
	return i.Valid()
}

func (i *lookupIterator) Valid() bool { return len(i.keys) > 0 }

func (i *lookupIterator) Next() bool {
	i.keys = i.keys[1:]
	return i.Valid()
}

func (i *lookupIterator) Key() []byte { return []byte(i.keys[0]) }

func (i *lookupIterator) ValueAndErr() ([]byte, error) {
	value, closer, err := i.database.Get(i.Key())
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

func (*lookupIterator) Close() error { return nil }
