// Package document encodes a row's balance as a JSON object of a chosen size.
//
// The content is a function of the key, the balance and the size. So no two rows or versions share their random parts,
// and a reader can check every byte without a record of the write. A document compresses to about half its size.
package document

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

const (
	prefix = `{"n":`
	// fieldBytes is the length of a field's random text. With 6 bits per character, it sets the compression ratio.
	fieldBytes         = 3 * wordBytes
	wordBytes          = 8
	maxFieldStartBytes = 32
	// lastFieldStart begins the field that fills the remaining bytes.
	lastFieldStart, suffix = `,"z":"`, `"}`
)

var fieldStarts = [...]string{
	`,"booking_id":"`, `,"shipper":"`, `,"consignee":"`, `,"notify_party":"`, `,"vessel":"`, `,"voyage":"`,
	`,"port_of_loading":"`, `,"port_of_discharge":"`, `,"container":"`, `,"seal_number":"`, `,"commodity":"`,
	`,"customs_entry":"`, `,"bill_of_lading":"`, `,"contract":"`, `,"invoice":"`, `,"instructions":"`,
}

// paddedFieldStarts has fieldStarts in arrays, whose copies need no call.
var paddedFieldStarts = func() (padded [len(fieldStarts)]struct {
	text      [maxFieldStartBytes]byte
	byteCount int
}) {
	for index, start := range fieldStarts {
		padded[index].byteCount = copy(padded[index].text[:], start)
	}
	return padded
}()

// Append appends a document of sizeBytes, or the bare decimal balance if that size is too small for one.
func Append(buffer []byte, key string, balance int64, sizeBytes int) []byte {
	start, end := len(buffer), len(buffer)+sizeBytes
	buffer = strconv.AppendInt(append(slices.Grow(buffer, sizeBytes+maxFieldStartBytes), prefix...), balance, 10)
	if len(buffer) >= end {
		return strconv.AppendInt(buffer[:start], balance, 10)
	}
	fieldsEnd := end - len(lastFieldStart) - len(suffix)
	if len(buffer) > fieldsEnd {
		return append(append(buffer, "        "[:end-len(buffer)-1]...), '}')
	}
	var random rand.PCG
	random.Seed(xxhash.Sum64String(key)+uint64(sizeBytes), uint64(balance))
	length := len(buffer)
	buffer = buffer[:end+maxFieldStartBytes]
	for index := 0; ; index++ {
		field := &paddedFieldStarts[index%len(fieldStarts)]
		textStart := length + field.byteCount
		if textStart+fieldBytes >= fieldsEnd {
			break
		}
		*(*[maxFieldStartBytes]byte)(buffer[length:]) = field.text
		text := (*[fieldBytes + 1]byte)(buffer[textStart:])
		binary.LittleEndian.PutUint64(text[:], convertToText(random.Uint64()))
		binary.LittleEndian.PutUint64(text[wordBytes:], convertToText(random.Uint64()))
		binary.LittleEndian.PutUint64(text[2*wordBytes:], convertToText(random.Uint64()))
		text[fieldBytes], length = '"', textStart+len(text)
	}
	textEnd := end - len(suffix)
	for buffer = append(buffer[:length], lastFieldStart...); len(buffer) < textEnd; {
		buffer = binary.LittleEndian.AppendUint64(buffer, convertToText(random.Uint64()))
	}
	return append(buffer[:textEnd], suffix...)
}

// convertToText returns eight characters of [./0-9A-Za-z].
func convertToText(randomBits uint64) uint64 {
	const lanes, firstUpperIndex, firstLowerIndex = 0x0101010101010101, 12, 38
	indexes := randomBits & (63 * lanes)
	isLetter := (indexes + (128-firstUpperIndex)*lanes) >> 7 & lanes
	isLower := (indexes + (128-firstLowerIndex)*lanes) >> 7 & lanes
	return indexes + '.'*lanes + isLetter*('A'-'9'-1) + isLower*('a'-'Z'-1)
}

// Decoder reduces documents to their balances. The zero value is ready. It is not safe for concurrent use.
type Decoder struct{ expected []byte }

// Decode returns the decimal balance, as a part of value, if value is an intact document of key. It returns any other
// value whole, so a damaged document, or that of another row, equals no balance.
func (d *Decoder) Decode(key string, value []byte) []byte {
	content, hasPrefix := bytes.CutPrefix(value, []byte(prefix))
	if !hasPrefix {
		return value
	}
	digits := content[:max(bytes.IndexAny(content, ", }"), 0)]
	balance, err := strconv.ParseInt(string(digits), 10, 64)
	if d.expected = Append(d.expected[:0], key, balance, len(value)); err != nil || !bytes.Equal(value, d.expected) {
		return value
	}
	return digits
}
