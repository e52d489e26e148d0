package nodehistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// GetOutcome denies the commit of every transaction that the history contains, and of which no shard has a record.
func TestHistoryContainsNoTransactionOfAnother(t *testing.T) {
	foreign := makeTxn(1, 7, 200)
	for name, runs := range map[string][]model.NodeRun{
		"equal incarnations": {{Node: 1, Incarnation: 7, Start: 100}},
		"unrecorded runs":    {{Node: 1, Incarnation: AnyIncarnation}, {Node: 1, Incarnation: 8, Start: 300}},
	} {
		t.Run(name, func(t *testing.T) {
			var state State
			for _, run := range runs {
				state.AddRun(run)
			}
			knownissue.ExpectFailure(t, "A lookup in another history", func(t require.TestingT) { require.False(t, state.ContainsTxn(foreign)) })
		})
	}
}
