package deadlock

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// completeGraphHost confirms every edge, and has no holders to probe.
type completeGraphHost struct{ Host }

func (completeGraphHost) AppendHolders(holders []TxnID, _ string) []TxnID { return holders }

func (completeGraphHost) DescribeEdge(waiter WaitID, _ TxnID) (CertificateEdge, bool) {
	return CertificateEdge{Waiter: waiter}, true
}

// takeMessages removes and returns the messages of one type that were sent to shard 0.
func takeMessages[Body messageBody](host *scriptedHost) (taken []Body) {
	host.sent[0] = slices.DeleteFunc(host.sent[0], func(body messageBody) bool {
		typed, isMatch := body.(Body)
		if isMatch {
			taken = append(taken, typed)
		}
		return isMatch
	})
	return taken
}

func TestSuspectedCycleIsPinnedOnlyAfterItsOwnProbeHasReturned(t *testing.T) {
	members := make([]member, 3)
	for index := range members {
		members[index].wait, members[index].priority = WaitID{Txn: TxnID{Sequence: uint64(index)}, Request: 1}, uint8(index)
	}
	expectedEdges := []edgeClaim{{members[0].wait, members[1].wait.Txn}, {members[1].wait, members[0].wait.Txn}}
	for source, suspectCycle := range map[string]func(*scriptedHost, *Detector){
		"upgraders": func(*scriptedHost, *Detector) {},
		"plan": func(_ *scriptedHost, d *Detector) {
			d.HandleMessage(Message{&suspectedCycle{members: members[:2], isPlanned: true}})
		},
		"shortcut": func(host *scriptedHost, d *Detector) {
			d.HandleMessage(Message{&candidate{members: members}})
			d.HandleMessage(Message{&shortcut{attempt: takeMessages[*pinRequest](host)[0].attempt, edge: expectedEdges[1]}})
			for _, body := range takeMessages[messageBody](host) {
				d.HandleMessage(Message{body})
			}
		},
	} {
		t.Run(source, func(t *testing.T) {
			host, d := newScriptedDetector(t)
			host.Host = completeGraphHost{}
			for index, waiter := range members {
				d.AddWait(Wait{ID: waiter.wait, Key: "row", Priority: waiter.priority, IsUpgrade: source == "upgraders" && index < 2})
			}
			suspectCycle(host, d)
			host.runFor(time.Second) // Repeated attempts must not skip the probe either.
			for range expectedEdges {
				require.Empty(t, takeMessages[*pinRequest](host))
				probes := takeMessages[*routedProbe](host)
				require.NotEmpty(t, probes)
				require.Equal(t, members[:2], probes[0].members)
				d.HandleMessage(Message{probes[0]})
			}
			requests := takeMessages[*pinRequest](host)
			require.Len(t, requests, 1)
			require.Equal(t, expectedEdges, requests[0].edges)
		})
	}
}
