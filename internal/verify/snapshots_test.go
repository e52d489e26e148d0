package verify

import (
	"strings"
	"testing"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// readInLongSnapshot begins a snapshot while a key has the value 1. The snapshot returns readValue,
// and is recorded more than one batch of history chunks after the next writes of that key.
func readInLongSnapshot(readValue int) func(*scenario) {
	const key, lastValue, labelBytes = "{0}a", 400, 64 << 10
	return func(s *scenario) {
		s.commitTxn(0, 1, key)
		snapshot := &testTxn{Attempt: history.Attempt{
			StartTime: s.getClientTime(), Finish: history.FinishSnapshot, FinishTime: s.getClientTime(),
			Reads: []model.Write{{Key: key, Value: encodeValue(readValue)}},
		}}
		label := strings.Repeat("x", labelBytes)
		for value := 1; value < lastValue; value++ {
			s.commitTxn(value, value+1, key)
			s.Attempts[len(s.Attempts)-1].Label = label
		}
		s.commitTxn(lastValue, lastValue, key)
		s.reportOutcome(snapshot, model.OutcomeCommitted)
	}
}

func TestLongSnapshotIsCheckedAtItsBegin(t *testing.T) {
	runScenarioTests(t, []scenarioTest{
		{name: "value at the begin", build: readInLongSnapshot(1)},
		{name: "earlier value", violated: []Promise{P5}, build: readInLongSnapshot(0)},
		{name: "later value", violated: []Promise{P5}, build: readInLongSnapshot(2)},
	})
}
