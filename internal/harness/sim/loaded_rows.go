package sim

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// rowHeaderBytes is the size of the version at the start of each row. The rest is padding.
	rowHeaderBytes  = 8
	loadedRowSuffix = "/row"
)

// loadedRows is a table in which every key has a row of one size, at version 0 until it is written.
type loadedRows struct {
	// areCached is false if each read takes the disk.
	areCached bool
	buffer    []byte
}

func newLoadedRows(rowBytes int, areCached bool) *loadedRows {
	return &loadedRows{areCached: areCached, buffer: make([]byte, rowBytes)}
}

func makeLoadedRowKey(shard, row int) string {
	return fmt.Sprintf("{%d}%d%s", shard, row, loadedRowSuffix)
}

func (*loadedRows) contains(key string) bool { return strings.HasSuffix(key, loadedRowSuffix) }

func (r *loadedRows) getRowBytes() int { return len(r.buffer) }

// addPadding returns the row that has header, which is valid until the next call.
func (r *loadedRows) addPadding(header model.Value) model.Value {
	binary.LittleEndian.PutUint64(r.buffer, parseRowVersion(header.Data))
	return model.Value{Data: r.buffer, Exists: true}
}

func makeRow(version uint64, rowBytes int) []byte {
	row := make([]byte, rowBytes)
	binary.LittleEndian.PutUint64(row, version)
	return row
}

// parseRowVersion returns 0 for an absent row.
func parseRowVersion(row []byte) uint64 {
	if len(row) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(row)
}
