package backup

import (
	"encoding/binary"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	sampleRow    = `{"key":"a","value":"1"}` + "\n"
	sampleHeader = `{"edgechase_export":1}` + "\n"
)

func TestLinesAreReadExactly(t *testing.T) {
	input := "\ufeff" + `{ "value": "007", "key": "caf\u00e9 \ud83d\ude00" }` + "\r\n\r\n" +
		`{"key":null,"key_base64":"/wA=","value":""}` + "\n" + `{"key":"\ufffd\\ud800","value_base64":"gA=="}`
	var fields []string
	require.NoError(t, readLines(strings.NewReader(input), func(key, value []byte) error {
		fields = append(fields, string(key), string(value))
		return nil
	}))
	require.Equal(t, []string{"café 😀", "007", "\xff\x00", "", "\ufffd\\ud800", "\x80"}, fields)
}

// encodeUTF16 adds a byte order mark, and replaces each # in text by unit.
func encodeUTF16(byteOrder binary.AppendByteOrder, text string, unit uint16) string {
	var encoded []byte
	for _, next := range utf16.Encode([]rune("\ufeff" + text)) {
		if next == '#' {
			next = unit
		}
		encoded = byteOrder.AppendUint16(encoded, next)
	}
	return string(encoded)
}

func TestValidUTF16IsReadExactly(t *testing.T) {
	expected := strings.Repeat("é😀\ufffd", 3000)
	for _, byteOrder := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		input := encodeUTF16(byteOrder, `{"key":"a","value":"`+expected+`"}`, 0)
		var values []string
		appendValue := func(_, value []byte) error {
			values = append(values, string(value))
			return nil
		}
		require.NoError(t, readLines(strings.NewReader(input), appendValue))
		require.NoError(t, readLines(iotest.OneByteReader(strings.NewReader(input)), appendValue))
		require.Equal(t, []string{expected, expected}, values)
	}
}

func TestBadInputIsRefusedBeforeTheClusterIsUsed(t *testing.T) {
	for _, test := range []struct{ input, expectedError string }{
		{"", "the input is empty"},
		{sampleRow + `{"key":"b","val`, "line 2: expected one JSON object"},
		{`{"key":"a","value":1}`, "line 1: field value has JSON type number"},
		{`{"key":"a"}`, `neither "value"`},
		{`{"key":"","value":"1"}`, "key has 0 bytes"},
		{`{"key":"a","key_base64":"YQ==","value":"1"}`, "more than one key"},
		{`{"key":"a","value":"1","note":"x"}`, `field "note" is unknown`},
		{`{"key":"a","value":"1","row_count":1}`, "malformed header or trailer"},
		{`{"key":"a","value_base64":"*"}`, "field value_base64: illegal base64"},
		{`{"key":"\udc80","value":"1"}`, "half of a surrogate pair"},
		{"{\"key\":\"\xe9\",\"value\":\"1\"}", "not valid UTF-8"},
		{encodeUTF16(binary.LittleEndian, sampleRow+`{"key":"b","value":"#"}`, 0xD800), "line 2: the line is not valid UTF-8 or UTF-16"},
		{encodeUTF16(binary.BigEndian, `{"key":"##","value":"1"}`, 0xDC00), "not valid UTF-8 or UTF-16"},
		{encodeUTF16(binary.BigEndian, sampleRow+"#", 0xD800), "not valid UTF-8 or UTF-16"},
		{encodeUTF16(binary.LittleEndian, sampleRow, 0) + " ", "not valid UTF-8 or UTF-16"},
		{"\ufeff{\"key\":\"\xe9\",\"value\":\"1\"}", "not valid UTF-8"},
		{`{"key":"a","value":"1"}` + sampleRow, "unexpected text"},
		{`{"key":"a","value":"` + strings.Repeat("x", model.MaxValueBytes+1) + `"}`, "the limit is 1048576"},
		{sampleRow + `{"key_base64":"YQ==","value":"2"}`, `key "a" is on more than one line`},
		{sampleHeader + sampleRow, "the export is incomplete"},
		{sampleHeader + sampleRow + `{"row_count":1,"checksum":"01"}`, "the export is damaged"},
		{`{"edgechase_export":2}`, "edgechase_export is 2"},
	} {
		_, err := Import(t.Context(), nil, strings.NewReader(test.input), new(Progress))
		require.ErrorAs(t, err, new(InputError))
		require.ErrorContains(t, err, test.expectedError)
	}
}
