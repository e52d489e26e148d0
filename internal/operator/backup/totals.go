package backup

import (
	"fmt"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Checksum is the sum of the XXH64 hashes of rows in the encoding of model.RowList, so it does not depend on their order.
type Checksum uint64

// MarshalText returns 16 hexadecimal digits, because JSON tools round large numbers.
func (c Checksum) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(c)), nil }

// UnmarshalText is the inverse of MarshalText.
func (c *Checksum) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if *c = Checksum(value); err != nil {
		return fmt.Errorf("checksum %.32q is not 16 hexadecimal digits", text)
	}
	return nil
}

// Totals identifies a set of rows.
type Totals struct {
	RowCount int64    `json:"row_count"`
	Checksum Checksum `json:"checksum"`
	// Only a backup has request records. They count apart, so that its rows have the totals of an export.
	RequestRecordCount    int64    `json:"request_record_count,omitempty"`
	RequestRecordChecksum Checksum `json:"request_record_checksum,omitempty"`
}

func (t Totals) String() string {
	text := fmt.Sprintf("%d rows with checksum %016x", t.RowCount, uint64(t.Checksum))
	if t.RequestRecordCount > 0 {
		text += fmt.Sprintf(", and %d request records with checksum %016x", t.RequestRecordCount, uint64(t.RequestRecordChecksum))
	}
	return text
}

func (t *Totals) add(other Totals) {
	t.RowCount += other.RowCount
	t.Checksum += other.Checksum
	t.RequestRecordCount += other.RequestRecordCount
	t.RequestRecordChecksum += other.RequestRecordChecksum
}

func (t *Totals) subtract(other Totals) {
	t.add(Totals{-other.RowCount, -other.Checksum, -other.RequestRecordCount, -other.RequestRecordChecksum})
}

// rowCounter computes the Totals of rows.
type rowCounter struct {
	Totals
	encoded model.RowList
}

func (c *rowCounter) countRow(key, value []byte) {
	c.encoded = c.encoded[:0].AppendRow(key, value)
	if checksum := Checksum(xxhash.Sum64(c.encoded)); model.IsRequestRecordKey(key) {
		c.add(Totals{RequestRecordCount: 1, RequestRecordChecksum: checksum})
	} else {
		c.add(Totals{RowCount: 1, Checksum: checksum})
	}
}

// InputError refuses a file or a directory before the cluster is changed.
type InputError struct{ error }

func (e InputError) Unwrap() error { return e.error }
