package explain

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/edgechase/edgechase/internal/base/model"
)

// unknownValue is shown for a value that no node has reported.
const unknownValue = "-"

// Row identifies a row in a report.
type Row struct {
	Shard model.ShardID `json:"shard"`
	Key   string        `json:"key"`
	// KeyBytes is set if Key is not valid UTF-8, which a JSON string cannot represent.
	KeyBytes []byte `json:"key_base64,omitempty"`
}

func makeRow(shard model.ShardID, key string) Row {
	if key = model.DescribeKey(key); utf8.ValidString(key) {
		return Row{Shard: shard, Key: key}
	}
	return Row{Shard: shard, Key: key, KeyBytes: []byte(key)}
}

// QuoteText returns a key or label unchanged if it is one printable word, and otherwise as a Go string literal.
func QuoteText(text string) string {
	quoted := strconv.Quote(text)
	if text != "" && quoted[1:len(quoted)-1] == text && !strings.Contains(text, " ") {
		return text
	}
	return quoted
}

// UnquoteText reverses QuoteText. Text that is not a double-quoted Go string literal is returned unchanged.
func UnquoteText(text string) string {
	if unquoted, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		return unquoted
	}
	return text
}

// ParseTextSearch selects the values that contain text in any letter case or, if it is a double-quoted Go string literal, equal that.
func ParseTextSearch(text string) model.TextSearch {
	unquoted := UnquoteText(text)
	return model.TextSearch{Text: []byte(unquoted), IsTextExact: unquoted != text}
}

// EncodeJSON is json.Marshal with every unprintable character escaped, so that a terminal does not interpret it.
func EncodeJSON(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	escaped := make([]byte, 0, len(encoded))
	for _, character := range string(encoded) {
		if strconv.IsPrint(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped, err
}

// formatRanges returns sorted ids as ranges, such as "0-2,7".
func formatRanges[ID model.ShardID | model.NodeID](ids []ID) string {
	var ranges []string
	for start, end := 0, 0; start < len(ids); start = end + 1 {
		for end = start; end+1 < len(ids) && ids[end+1] == ids[end]+1; {
			end++
		}
		text := fmt.Sprint(ids[start])
		if end > start {
			text += fmt.Sprint("-", ids[end])
		}
		ranges = append(ranges, text)
	}
	return strings.Join(ranges, ",")
}

// FormatTime returns instant in RFC 3339 form, in UTC, with milliseconds.
func FormatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }

// ParseTime accepts an RFC 3339 time, or a duration before now.
func ParseTime(text string) (model.Timestamp, error) {
	instant, err := time.Parse(time.RFC3339, text)
	if duration, durationError := time.ParseDuration(text); durationError == nil && duration >= 0 {
		instant = time.Now().Add(-duration)
	} else if err != nil {
		return 0, errors.New("expected an RFC 3339 time such as 2030-01-02T15:04:05Z, or a duration such as 15m or 48h")
	}
	return model.Timestamp(max(instant.Sub(time.Unix(0, 0)), 0)), nil // Sub saturates, unlike UnixNano.
}

// FormatSeconds returns a duration rounded to milliseconds.
func FormatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond).String()
}

// table aligns the columns of consecutive rows.
type table struct {
	*tabwriter.Writer
	buffer *bufio.Writer
}

func newTable(output io.Writer) table {
	buffer := bufio.NewWriter(output)
	return table{tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0), buffer}
}

// Flush writes all rows, and returns the first write error since newTable.
func (t table) Flush() error { return cmp.Or(t.Writer.Flush(), t.buffer.Flush()) }

func (t table) writeRow(cells ...any) {
	fmt.Fprintf(t, strings.Repeat("%v\t", len(cells)-1)+"%v\n", cells...)
}
