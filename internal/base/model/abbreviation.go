package model

import (
	"fmt"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

const (
	maxUnabbreviatedBytes = 48
	maxTextPrefixBytes    = 24
)

// AbbreviateText returns a key or a label as the certificate of a very long cycle has it. A text of
// over 48 bytes becomes its GetTextPrefix, "..." and 16 hexadecimal digits of its hash.
func AbbreviateText(text string) string {
	if len(text) <= maxUnabbreviatedBytes {
		return text
	}
	return fmt.Sprintf("%s...%016x", GetTextPrefix(text), xxhash.Sum64String(text))
}

// GetTextPrefix returns the leading bytes of text that AbbreviateText always keeps. It splits no UTF-8 sequence.
func GetTextPrefix(text string) string {
	length := min(len(text), maxTextPrefixBytes)
	for length < len(text) && length > maxTextPrefixBytes-utf8.UTFMax && !utf8.RuneStart(text[length]) {
		length--
	}
	return text[:length]
}

// MatchesCertificateText reports whether stored, a key or a label of a certificate, stands for text.
func MatchesCertificateText(stored, text string) bool {
	return stored == text || len(stored) < len(text) && stored == AbbreviateText(text)
}
