package dashboard

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/edgechase/edgechase/internal/server/admin"
)

// chartHeight is in SVG user units, of which each sample is one wide.
const chartHeight = 30

var chartTitles = [len(admin.ActivitySample{})]string{
	admin.ActivityWaiters:     "Waiting transactions",
	admin.ActivityCommitted:   "Commits per second",
	admin.ActivityDeadlock:    "Deadlock victims per second",
	admin.ActivityCallerEnded: "Rollbacks, cancels and lock limits per second",
	admin.ActivityOverloaded:  "Overload refusals per second",
	admin.ActivityFault:       "Fault outcomes per second",
}

// chart is one series over time, scaled from 0 to its maximum.
type chart struct {
	Title, Latest, Maximum string
	// Points are those of an SVG polyline. The newest sample is at the right edge.
	// PartialPoints are those of the older samples, which omit a node that has started since.
	Points, PartialPoints string
}

// makeCharts takes samples newest first. It returns no chart without a sample.
func makeCharts(samples []admin.ActivitySample, completeCount int) (charts []chart) {
	if len(samples) == 0 {
		return nil
	}
	values := make([]float64, len(samples))
	for series, title := range chartTitles {
		for age, sample := range samples {
			if values[age] = float64(sample[series]); series != admin.ActivityWaiters {
				values[age] /= admin.ActivityInterval.Seconds()
			}
		}
		charts = append(charts, makeChart(title, values, completeCount))
	}
	return charts
}

func makeChart(title string, values []float64, completeCount int) chart {
	maximum := slices.Max(values)
	var completePoints, partialPoints strings.Builder
	for age, value := range values {
		y := float64(chartHeight)
		if maximum > 0 {
			y *= 1 - value/maximum
		}
		points := &completePoints
		if age >= completeCount {
			points = &partialPoints
		}
		fmt.Fprintf(points, "%d,%.1f %d,%.1[2]f ", admin.MaxActivitySamples-age, y, admin.MaxActivitySamples-age-1)
	}
	formatValue := func(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
	return chart{Title: title, Latest: formatValue(values[0]), Maximum: formatValue(maximum), Points: completePoints.String(), PartialPoints: partialPoints.String()}
}
