package coordinator

import (
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func (t *txnTable) answerLivenessQuery(query *wire.LivenessQuery) *wire.LivenessReply {
	reply := &wire.LivenessReply{Serial: t.nextSerial()}
	for _, id := range query.Txns {
		reply.Coordinator = id.Coordinator
		if t.find(id) == nil {
			reply.Ended = append(reply.Ended, id)
		}
	}
	reply.IsFromSuccessor = reply.Coordinator != t.coordinatorID
	return reply
}

// answerBlockerQuery counts a withdrawing transaction as ended, because a client that cancels does not wait for the reply.
func (t *txnTable) answerBlockerQuery(query *wire.BlockerQuery) *wire.BlockerReply {
	txn := t.find(query.Blocker)
	return &wire.BlockerReply{Blocked: query.Blocked, Blocker: query.Blocker, IsOpen: txn != nil && !txn.isWithdrawing()}
}
