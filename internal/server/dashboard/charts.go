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

// unknownValue is drawn as a gap.
const unknownValue = -1

var chartTitles = [...]string{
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
	// Path is SVG path data. The newest sample is at the right edge.
	// PartialPath has the older samples, which omit a node that has started since.
	Path, PartialPath string
}

// makeCharts takes samples newest first. It returns no chart without a sample.
func makeCharts(samples []admin.ActivitySample, completeCount, shardCount int) (charts []chart) {
	if len(samples) == 0 {
		return nil
	}
	values := make([]float64, len(samples))
	for series, title := range chartTitles {
		for age, sample := range samples {
			switch values[age] = float64(sample[series]); {
			case series != admin.ActivityWaiters:
				values[age] /= admin.ActivityInterval.Seconds()
			case sample[admin.ActivityShards] != uint64(shardCount):
				values[age] = unknownValue
			}
		}
		charts = append(charts, makeChart(title, values, completeCount))
	}
	return charts
}

func makeChart(title string, values []float64, completeCount int) chart {
	maximum := slices.Max(values)
	var completePath, partialPath strings.Builder
	for age, value := range values {
		y, path, command := float64(chartHeight), &completePath, 'L'
		if maximum > 0 {
			y *= 1 - value/maximum
		}
		if age >= completeCount {
			path = &partialPath
		}
		if path.Len() == 0 || values[age-1] == unknownValue {
			command = 'M'
		}
		if value != unknownValue {
			fmt.Fprintf(path, "%c%d,%.1f h-1 ", command, admin.MaxActivitySamples-age, y)
		}
	}
	return chart{Title: title, Latest: formatValue(values[0]), Maximum: formatValue(maximum), Path: completePath.String(), PartialPath: partialPath.String()}
}

func formatValue(value float64) string {
	if value == unknownValue {
		return "unknown"
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}
