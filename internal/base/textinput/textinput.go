// Package textinput reads text files in the encodings that editors and shells write.
package textinput

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	bufferBytes = 256 << 10
	utf8Mark    = "\ufeff"
	// invalidByte occurs in no UTF-8 text. U+FFFD, the usual replacement, would pass for a character of the file.
	invalidByte = 0xFF
)

// NewScanner returns the lines of input, which is UTF-8, or UTF-16 with a byte order mark, in UTF-8.
// A line that is invalid in its encoding fails utf8.Valid.
func NewScanner(input io.Reader, maxLineBytes int) *bufio.Scanner {
	scanner := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(input, bufferBytes), new(decoder)))
	scanner.Buffer(make([]byte, bufferBytes), maxLineBytes)
	return scanner
}

type decoder struct {
	hasEncoding bool
	byteOrder   binary.ByteOrder // nil for UTF-8
}

// Reset implements transform.Transformer.
func (d *decoder) Reset() { *d = decoder{} }

// Transform implements transform.Transformer.
func (d *decoder) Transform(output, input []byte, atEOF bool) (outputBytes, inputBytes int, err error) {
	markBytes := 0
	if !d.hasEncoding {
		if len(input) < len(utf8Mark) && !atEOF {
			return 0, 0, transform.ErrShortSrc
		}
		d.byteOrder, markBytes = parseByteOrderMark(input)
		d.hasEncoding = true
	}
	decode := d.decodeUTF16
	if d.byteOrder == nil {
		decode = transform.Nop.Transform
	}
	outputBytes, inputBytes, err = decode(output, input[markBytes:], atEOF)
	return outputBytes, markBytes + inputBytes, err
}

func parseByteOrderMark(input []byte) (byteOrder binary.ByteOrder, markBytes int) {
	switch {
	case bytes.HasPrefix(input, []byte{0xFF, 0xFE}):
		return binary.LittleEndian, 2
	case bytes.HasPrefix(input, []byte{0xFE, 0xFF}):
		return binary.BigEndian, 2
	case bytes.HasPrefix(input, []byte(utf8Mark)):
		return nil, len(utf8Mark)
	default:
		return nil, 0
	}
}

func (d *decoder) decodeUTF16(output, input []byte, atEOF bool) (outputBytes, inputBytes int, err error) {
	for inputBytes < len(input) {
		character, size, isValid := d.decodeCharacter(input[inputBytes:])
		if !isValid && len(input)-inputBytes < 4 && !atEOF {
			return outputBytes, inputBytes, transform.ErrShortSrc
		}
		if len(output)-outputBytes < utf8.UTFMax {
			return outputBytes, inputBytes, transform.ErrShortDst
		}
		inputBytes += size
		if isValid {
			outputBytes += utf8.EncodeRune(output[outputBytes:], character)
		} else {
			output[outputBytes] = invalidByte
			outputBytes++
		}
	}
	return outputBytes, inputBytes, nil
}

func (d *decoder) decodeCharacter(input []byte) (character rune, size int, isValid bool) {
	if len(input) < 2 {
		return 0, len(input), false
	}
	first := rune(d.byteOrder.Uint16(input))
	if len(input) >= 4 {
		if pair := utf16.DecodeRune(first, rune(d.byteOrder.Uint16(input[2:]))); pair != utf8.RuneError {
			return pair, 4, true
		}
	}
	return first, 2, !utf16.IsSurrogate(first)
}
