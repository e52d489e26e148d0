package serializability

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// The replay positions a snapshot late, and so after reads that follow it in real time.
func TestReadOfALaterUnorderedWriteKeepsTheVersionOfASnapshot(t *testing.T) {
	const keyHash, initialHash, laterHash uint64 = 1, 2, 3
	surveyed := new(survey.Survey)
	allocateValue(&surveyed.Clients)
	surveyed.Input = new(source.Input)
	surveyed.Clients.SnapshotKeys = map[uint64]bool{keyHash: true}
	p := &keyPartition{
		replay: &historyReplay{options: Options{Survey: surveyed}}, recentVersions: map[uint64][]recentVersion{},
		gaps: map[uint64]*keyGap{keyHash: {futureWrites: []*unorderedWrite{{commit: &unorderedCommit{call: steady.Interval{Start: 10, End: 20}}}}}},
	}
	row := &rowState{valueHash: initialHash, isKnown: true}
	p.applyRead(row, &access{keyHash: keyHash, valueHash: laterHash, replyTime: 30, endTime: 40})
	require.Equal(t, laterHash, row.valueHash)
	require.Equal(t, []recentVersion{{valueHash: initialHash}, {callTime: 10, endTime: 20, valueHash: laterHash, isCertain: true}},
		p.getVersions(row, keyHash))
}

func allocateValue[T any](pointer **T) { *pointer = new(T) }
