package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// unconfirmedGroup has a valid lease, but no answer from a quorum, like a deposed leader after a hidden pause.
type unconfirmedGroup struct {
	*bufferingGroup
	waiters []func()
}

func (g *unconfirmedGroup) ConfirmLeadership(done func()) bool {
	g.waiters = append(g.waiters, done)
	return false
}

func TestReadsAreConfirmedOnlyAfterTheLeadership(t *testing.T) {
	for name, makeRequest := range map[string]func(*protocolHarness) wire.Message{
		"vote": func(h *protocolHarness) wire.Message { return h.makeCommitRequest(h.lockRow(), remoteShard, "") },
		"acknowledgment of a decision": func(*protocolHarness) wire.Message {
			return &wire.Decision{Txn: model.TxnID{Sequence: 1, Coordinator: testCoordinator}, Shard: remoteShard, IsCommitted: true}
		},
		"denial of a commit": func(h *protocolHarness) wire.Message {
			txn := h.lockRow()
			h.loseLeader()
			return h.makeCommitRequest(txn, h.replica.id, "value")
		},
		"snapshot": func(*protocolHarness) wire.Message {
			return &wire.SnapshotControl{Step: wire.StepHoldAndCut, Snapshot: wire.SnapshotID{Coordinator: testCoordinator}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newProtocolHarness(t)
			request := makeRequest(h)
			group := &unconfirmedGroup{bufferingGroup: h.group}
			h.replica.table.proposer.group = group
			h.requireReplies(request)
			require.Len(t, group.waiters, 1)
			group.waiters[0]()
			require.Len(t, h.takeSent(), 1)
		})
	}
}
