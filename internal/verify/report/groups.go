package report

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// Group counts the findings of one check that have the same likely cause.
type Group struct {
	Promise Promise `json:"promise"`
	Count   int     `json:"count"`
	// Symptom is the longest phase of a late cycle, the outcome of an attempt, or empty.
	Symptom string `json:"symptom,omitempty"`
	// FaultKinds has the nearest preceding fault and those that overlap it. It is empty if none ended in the last 30 s.
	FaultKinds []string `json:"fault_kinds"`
	// Timing relates the findings' start to the end of those faults: "during", "0-2s after", "2-5s after" or "5-30s after".
	Timing string `json:"timing,omitempty"`
	// FirstTime and LastTime are zero for findings that concern no particular time.
	FirstTime time.Time `json:"first_time,omitzero"`
	LastTime  time.Time `json:"last_time,omitzero"`
	// Example is the message of the earliest finding.
	Example string `json:"example"`
}

func writeGroups(text io.Writer, heading string, groups []Group) {
	if len(groups) > 0 {
		fmt.Fprintf(text, "%s by likely cause:\n", heading)
	}
	for _, group := range groups {
		parts := []string{string(group.Promise)}
		if group.Symptom != "" {
			parts = append(parts, group.Symptom)
		}
		if len(group.FaultKinds) > 0 {
			parts = append(parts, group.Timing+" "+strings.Join(group.FaultKinds, " + "))
		}
		if !group.FirstTime.IsZero() {
			const layout = time.TimeOnly + ".000"
			parts = append(parts, group.FirstTime.Format(layout)+" to "+group.LastTime.Format(layout)+" UTC")
		}
		fmt.Fprintf(text, "%8d %s\n         first: %s\n", group.Count, strings.Join(parts, ", "), group.Example)
	}
}
