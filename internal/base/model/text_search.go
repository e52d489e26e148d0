package model

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
)

// TextSearch selects labels and keys. The zero value selects all.
type TextSearch struct {
	// Text must occur in the value in any letter case, or equal it if IsTextExact is set.
	Text        []byte `json:"text,omitempty"`
	IsTextExact bool   `json:"text_exact,omitempty"`
}

// MatchesText reports whether s selects value.
func (s TextSearch) MatchesText(value string) bool {
	text := string(s.Text)
	if s.IsTextExact {
		return value == text
	}
	// foldCase would make all invalid bytes equal.
	return strings.Contains(value, text) || utf8.ValidString(text) && strings.Contains(foldCase(value), foldCase(text))
}

// foldCase applies Unicode case folding. The simple mappings before it also make the Turkish İ and ı equal to i.
func foldCase(text string) string { return cases.Fold().String(strings.ToLower(strings.ToUpper(text))) }
