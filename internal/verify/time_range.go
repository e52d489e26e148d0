package verify

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// TimeRange selects the period to check. All input is still replayed, for the state at the period's start.
type TimeRange struct {
	// Since is inclusive, and Until exclusive. Zero means no limit.
	Since, Until model.Timestamp
	// IsSinceRetained replaces Since by the time from which rotation has deleted no record.
	IsSinceRetained bool
}

func (r TimeRange) restrictFindings(logs *survey.Survey, found *findings.Collection, result *Report) {
	retainedStart := logs.FindRetainedStart()
	if r.IsSinceRetained {
		r.Since = retainedStart
	}
	result.Since, result.Until, result.RetainedSince = convertToTime(r.Since), convertToTime(r.Until), convertToTime(retainedStart)
	found.CheckedRange.First = r.Since
	if r.Until != 0 {
		found.CheckedRange.Last = r.Until - 1
	}
	isLimited, isEmpty := r.Since != 0 || r.Until != 0, r.Since > found.CheckedRange.Last
	if isLimited && (isEmpty || !logs.HasLogsDuring(found.CheckedRange)) {
		found.Add(findings.NewUnverified(report.AllPromises, nil, "no event log covers any part of the time range"))
	}
}

// convertToTime maps 0 to the zero Time.
func convertToTime(timestamp model.Timestamp) time.Time {
	if timestamp == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(timestamp)).UTC()
}
