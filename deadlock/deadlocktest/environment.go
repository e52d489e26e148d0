package deadlocktest

import (
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
)

// environment is the Environment of one incarnation of a shard.
type environment struct {
	cluster   *Cluster
	isCrashed bool
}

func (e *environment) Now() time.Duration { return e.cluster.now }

func (*environment) GetLeaseExpiry() time.Duration { return math.MaxInt64 }

func (e *environment) Schedule(delay time.Duration, callback func()) {
	e.cluster.schedule(delay, func() {
		if !e.isCrashed {
			callback()
		}
	})
}

func (e *environment) SendToShard(shard deadlock.ShardID, message deadlock.Message) {
	e.cluster.sendToShard(shard, message)
}

func (e *environment) callCoordinator(id deadlock.TxnID, call func(*Txn)) {
	e.cluster.schedule(HopDelay, func() {
		if txn := e.cluster.txns[id.Sequence]; !txn.isEnded {
			call(txn)
		}
	})
}

func (e *environment) SendToCoordinator(message deadlock.Message) {
	if decoded, isDelivered := e.cluster.transmit(message); isDelivered {
		e.callCoordinator(decoded.GetTxn(), func(txn *Txn) {
			if txn.detection.HandleMessage(decoded, e.cluster.sendToShard) {
				e.cluster.End(txn)
			}
		})
	}
}

func (e *environment) ReportGrant(id deadlock.WaitID, floor deadlock.Rank) {
	e.cluster.oracle.checkGrant(id)
	e.callCoordinator(id.Txn, func(txn *Txn) {
		if !slices.Contains(txn.heldShards, txn.waitShard) {
			txn.heldShards = append(txn.heldShards, txn.waitShard)
		}
		txn.endWait(floor)
	})
}

func (e *environment) ReportDeadlock(certificate *deadlock.Certificate) {
	e.cluster.oracle.checkAbort(certificate)
	e.cluster.Certificates = append(e.cluster.Certificates, certificate)
	e.callCoordinator(certificate.Edges[0].Waiter.Txn, e.cluster.End)
}
