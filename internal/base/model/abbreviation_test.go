package model

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestAbbreviationsAreShortDistinctAndValidUTF8(t *testing.T) {
	text := "a" + strings.Repeat("€", 80)
	abbreviated := AbbreviateText(text)
	require.LessOrEqual(t, len(abbreviated), maxUnabbreviatedBytes)
	require.True(t, utf8.ValidString(abbreviated))
	require.True(t, MatchesCertificateText(abbreviated, text))
	require.False(t, MatchesCertificateText(abbreviated, text+"b"))
	require.Equal(t, "short", AbbreviateText("short"))
}
