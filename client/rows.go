package client

import (
	"bytes"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

// Row is the value of a key, or its absence. The caller owns Value.
type Row struct {
	Value  []byte
	Exists bool
	// Skipped means that WithSkipLocked has neither locked nor read the row.
	Skipped bool
}

func (r Row) clone() Row { return Row{Value: bytes.Clone(r.Value), Exists: r.Exists} }

// heldRow is a locked row as its transaction sees it. Its value is in a buffer of package bufferpool if isWritten, and otherwise in its reply.
type heldRow struct {
	key       string
	row       Row
	mode      LockMode
	isWritten bool
	// isUpgradeRequested is set when the exclusive lock is requested after the shared one.
	isUpgradeRequested bool
}

func (h *heldRow) setWrite(row Row) {
	h.releaseValue()
	if h.row, h.isWritten = row, true; len(row.Value) > 0 {
		h.row.Value = bufferpool.Clone(row.Value)
	} else {
		h.row = row.clone() // It stays nil or empty.
	}
}

func (h *heldRow) releaseValue() {
	if h.isWritten {
		bufferpool.Release(h.row.Value)
	}
	h.row = Row{}
}

func (h *heldRow) getWriteBytes() int {
	if h == nil || !h.isWritten {
		return 0
	}
	return len(h.key) + len(h.row.Value)
}

const (
	inlineRowCount = 4
	// maxScannedRows is the row count up to which a linear search replaces the index.
	maxScannedRows = 16
)

// rowSet holds the rows of one transaction. A small set needs no allocation.
type rowSet struct {
	rows    []heldRow
	indexes map[string]int
	inline  [inlineRowCount]heldRow
}

// find returns nil if key is absent. The pointer is valid until the next add.
func (s *rowSet) find(key string) *heldRow {
	if s.indexes != nil {
		if index, exists := s.indexes[key]; exists {
			return &s.rows[index]
		}
		return nil
	}
	for index := range s.rows {
		if s.rows[index].key == key {
			return &s.rows[index]
		}
	}
	return nil
}

func (s *rowSet) isHeld(key string, mode LockMode) bool {
	held := s.find(key)
	return held != nil && held.mode >= mode
}

// markUpgrades notes a request for keys in exclusive mode.
func (s *rowSet) markUpgrades(keys []string) {
	for _, key := range keys {
		if held := s.find(key); held != nil {
			held.isUpgradeRequested = true
		}
	}
}

// addGrant records a new lock with its row, or the upgrade of a lock.
func (s *rowSet) addGrant(key string, mode LockMode, row Row) {
	if held := s.find(key); held != nil {
		held.mode = mode
		return
	}
	if s.rows == nil {
		s.rows = s.inline[:0]
	}
	s.rows = append(s.rows, heldRow{key: key, row: row, mode: mode})
	if len(s.rows) <= maxScannedRows {
		return
	}
	if s.indexes == nil {
		s.indexes = map[string]int{}
	}
	for index := len(s.indexes); index < len(s.rows); index++ {
		s.indexes[s.rows[index].key] = index
	}
}
