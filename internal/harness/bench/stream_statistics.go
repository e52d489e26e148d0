package bench

import (
	"slices"
	"strings"
	"unicode"
)

// maxStreamCount bounds the memory for a trace with arbitrary IDs.
const maxStreamCount = 16

// streamLatencies has the transaction latencies of each stream. A stream is the IDs that are equal up to their first digit.
type streamLatencies struct {
	names      []string
	histograms []histogram
}

// addTransaction returns the index of the stream of id, or -1 if there are too many.
func (l *streamLatencies) addTransaction(id string, microseconds int64) int {
	name := id
	if end := strings.IndexFunc(id, unicode.IsDigit); end >= 0 {
		name = id[:end]
	}
	index := slices.Index(l.names, name)
	if index < 0 && len(l.names) < maxStreamCount {
		index, l.names, l.histograms = len(l.names), append(l.names, name), append(l.histograms, newHistogram())
	}
	if index >= 0 {
		l.histograms[index].add(microseconds)
	}
	return index
}

// summarize returns nil for a load with one stream.
func (l *streamLatencies) summarize() map[string]Distribution {
	if len(l.names) < 2 {
		return nil
	}
	byName := map[string]Distribution{}
	for index, name := range l.names {
		byName[name] = l.histograms[index].summarize()
	}
	return byName
}
