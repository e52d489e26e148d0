package findings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
)

func TestFindingsBeyondTheLimitOfReviewsAreNoViolations(t *testing.T) {
	collection, result := NewCollection(), new(report.Report)
	for range maxSuspects + 7 {
		f := NewViolation(report.P5, nil, "its review withdraws it")
		f.Review = func(f *Finding, _ *Evidence) { f.Severity = SeveritySuspect }
		collection.Add(f)
	}
	require.NoError(t, collection.ReviewFindings(t.Context(), new(source.Input), result))
	require.Empty(t, result.ViolationCounts)
	require.Empty(t, result.ViolationGroups)
	require.Len(t, result.Unverified, 1)
	require.Contains(t, result.Unverified[0].Message, "7 possible violations")
}
