package verify

import (
	"testing"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func TestOnlyAFaultOfTheNewCoordinatorExcusesAResumedCycle(t *testing.T) {
	for pausedNode, expected := range map[model.NodeID][]Promise{4: nil, 5: {P3}} {
		s := newScenario(nil)
		resumed, other := s.grantLock(s.beginTxn(3), "{0}a", model.Exclusive), s.grantLock(s.beginTxn(1), "{1}b", model.Exclusive)
		s.runFault("pause", time.Second, 3)
		s.appendRecord(eventlog.Record{Type: eventlog.Resume, Txn: resumed.Txn, Coordinator: model.MakeCoordinatorID(4, 0, 0)})
		s.advanceTime(time.Minute)
		s.enqueueWait(resumed, "{1}b", model.Exclusive)
		s.enqueueWait(other, "{0}a", model.Exclusive)
		s.runFault("pause", 5*time.Second, pausedNode)
		s.breakCycle(resumed, other)
		requireFindings(t, s.checkRecording(t), expected, nil)
	}
}
