package backup

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	headerField  = "edgechase_export"
	base64Suffix = "_base64"
)

// errNotARow means that a line has a field of a header or a trailer.
var errNotARow = errors.New("the line is not a row")

// lineParser decodes the rows of an import. It uses jx because encoding/json is several times slower.
type lineParser struct {
	decoder    jx.Decoder
	key, value field
	// fieldErr is the innermost error, before jx wraps it.
	fieldErr error
}

type field struct {
	data  []byte
	isSet bool
}

// parseRow sets p.key and p.value.
func (p *lineParser) parseRow(line []byte) error {
	if !utf8.Valid(line) {
		return errors.New("the line is not valid UTF-8 or UTF-16; save the file as UTF-8, and use key_base64 or value_base64 for binary data")
	}
	p.decoder.ResetBytes(line)
	p.key.isSet, p.value.isSet, p.fieldErr = false, false, nil
	err := p.decoder.ObjBytes(func(_ *jx.Decoder, name []byte) error {
		p.fieldErr = p.parseField(name, line)
		return p.fieldErr
	})
	switch {
	case p.fieldErr != nil:
		return p.fieldErr
	case err != nil:
		return fmt.Errorf("expected one JSON object per line: %w", err)
	case p.decoder.Next() != jx.Invalid || !errors.Is(p.decoder.Skip(), io.EOF):
		return errors.New("unexpected text after the JSON object")
	case !p.key.isSet:
		return errors.New(`the object has neither "key" nor "key_base64"`)
	case !p.value.isSet:
		return errors.New(`the object has neither "value" nor "value_base64"`)
	}
	return model.CheckRow(p.key.data, p.value.data)
}

func (p *lineParser) parseField(name, line []byte) error {
	baseName, isBase64 := bytes.CutSuffix(name, []byte(base64Suffix))
	target := &p.key
	switch string(baseName) {
	case "key":
	case "value":
		target = &p.value
	case headerField, "row_count", "checksum":
		return errNotARow
	default:
		return fmt.Errorf("field %.40q is unknown; expected key, value, key_base64 or value_base64", name)
	}
	switch actual := p.decoder.Next(); {
	case actual == jx.Null:
		return p.decoder.Skip()
	case target.isSet:
		return fmt.Errorf("the object has more than one %s", baseName)
	case actual != jx.String:
		return fmt.Errorf("field %s has JSON type %s; expected a string in double quotes", name, actual)
	}
	text, err := p.decoder.StrBytes()
	switch target.isSet = true; {
	case err != nil:
	case isBase64:
		target.data, err = base64.StdEncoding.AppendDecode(target.data[:0], text)
	case hasReplacedSurrogate(text, line):
		err = errors.New(`a \u escape is half of a surrogate pair`)
	default:
		target.data = append(target.data[:0], text...)
	}
	if err != nil {
		return fmt.Errorf("field %s: %w", name, err)
	}
	return nil
}

// escapePattern matches a surrogate pair, half of one as its group, or any other escape.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f])|\\.`)

// hasReplacedSurrogate reports whether decoding has changed text, a string of line, as JSON decoders do without an error.
func hasReplacedSurrogate(text, line []byte) bool {
	return bytes.Contains(text, []byte(string(utf8.RuneError))) &&
		slices.ContainsFunc(escapePattern.FindAllSubmatch(line, -1), func(match [][]byte) bool { return match[1] != nil })
}

// framing has the headers and trailers of an import. Their order is free, so that exports may be sorted or concatenated.
type framing struct {
	headerCount, trailerCount int
	expected                  Totals
}

func (f *framing) parseLine(line []byte) error {
	var parsed struct {
		Totals
		FormatVersion *int `json:"edgechase_export"`
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&parsed); {
	case err != nil:
		return fmt.Errorf("malformed header or trailer: %w", err)
	case int(decoder.InputOffset()) != len(line):
		return errors.New("unexpected text after the JSON object")
	case parsed.FormatVersion == nil:
		f.trailerCount++
		f.expected.add(parsed.Totals)
	case *parsed.FormatVersion != formatVersion:
		return fmt.Errorf("%s is %d, expected %d", headerField, *parsed.FormatVersion, formatVersion)
	default:
		f.headerCount++
	}
	return nil
}

func (f *framing) checkTotals(actual Totals) error {
	const advice = "to import rows that were edited on purpose, remove the lines with edgechase_export and row_count"
	switch {
	case f.headerCount > f.trailerCount:
		return fmt.Errorf("the export is incomplete: it lacks its last line, which has row_count; %s", advice)
	case f.trailerCount > 0 && actual != f.expected:
		return fmt.Errorf("the export is damaged: it has %v, expected %v; %s", actual, f.expected, advice)
	case f.trailerCount == 0 && actual.RowCount == 0:
		return errors.New("the input is empty")
	}
	return nil
}
