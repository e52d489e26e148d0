package explain

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestReasonNamesDecidingCriterion(t *testing.T) {
	for expected, edges := range map[string][]model.CertificateEdge{
		"lowest priority: 1, and the next lowest is 2": {{Priority: 1}, {Priority: 3}, {Priority: 2}},
		"youngest, by 2ns,":                            {{Age: 9}, {Age: 3}, {Age: 7}, {Priority: 1, Age: 20}},
		"largest ID":                                   {{Age: 9}, {Age: 3}, {Age: 9}},
	} {
		require.Contains(t, explainVictim(edges), expected)
	}
}

func TestDOTEscapesLabels(t *testing.T) {
	var output strings.Builder
	deadlock := describeCertificate(&model.Certificate{Edges: []model.CertificateEdge{{Label: `\N"];&lt;`}, {Key: "\n\xff"}}})
	require.NoError(t, deadlock.WriteDOT(&output))
	require.Contains(t, output.String(), `label="\"\\\\N\\\"];&amp;lt;\"\n`)
	require.Contains(t, output.String(), `label="\"\\n\\xff\"\n`)
}

func TestShardsAreFormattedAsRanges(t *testing.T) {
	require.Equal(t, "0-2,7,9-10", formatRanges([]model.ShardID{0, 1, 2, 7, 9, 10}))
}
