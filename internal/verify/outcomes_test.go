package verify

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

func TestUnansweredCallWithLimitNeedsFault(t *testing.T) {
	for faultKind, expected := range map[string][]Promise{"pause": nil, "clock-step": {P9}} {
		for _, call := range []history.LockCall{{NoWait: true}, {Timeout: 100_000}} {
			s := newScenario(nil)
			txn := s.beginTxn(1)
			s.runFault(faultKind, time.Second, 1)
			call.Key, call.Mode, call.StartTime, call.EndTime = "{1}a", model.Shared, txn.StartTime, s.getClientTime()
			txn.Locks = append(txn.Locks, call)
			s.reportOutcome(txn, model.OutcomeUnavailable)
			requireFindings(t, s.checkRecording(t), expected, nil)
		}
	}
}
