package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextMatchesInAnyLetterCase(t *testing.T) {
	for _, pair := range [][2]string{{"ΟΔΟΣ", "οδος"}, {"STRASSE", "straße"}, {"İZMİR", "izmir"}, {"IRMAK", "ırmak"}} {
		require.True(t, TextSearch{Text: []byte(pair[0])}.MatchesText("a "+pair[1]+" b"), pair)
		require.True(t, TextSearch{Text: []byte(pair[1])}.MatchesText("a "+pair[0]+" b"), pair)
	}
	require.False(t, TextSearch{Text: []byte("οδοι")}.MatchesText("ΟΔΟΣ"))
	require.False(t, TextSearch{Text: []byte("\xfe")}.MatchesText("\xff"))
}
