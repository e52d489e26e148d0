package shard

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// fakeGroup is a leader with a valid lease, whose proposals are never applied.
type fakeGroup struct{ replication.Group }

func (fakeGroup) Propose([]byte) {}

func (fakeGroup) ExpediteProposals() {}

func (fakeGroup) ReportLeaseExtension(_, _ time.Duration) {}

func (fakeGroup) MustLeaveNode() bool { return false }

func (fakeGroup) GetLeaseExpiry() time.Duration { return time.Hour }

func (fakeGroup) ConfirmLeadership(func()) bool { return true }

func (fakeGroup) GetEarlierLeaseExpiry(time.Duration) time.Duration { return 0 }

func (fakeGroup) GetLeader() (model.NodeID, uint64) { return 1, 1 }

func (fakeGroup) GetHistoryKey() uint64 { return 0 }

func (fakeGroup) GetGeneration() uint64 { return 0 }

func (fakeGroup) GetReplicaNodes() []model.NodeID { return nil }

type emptyRows struct{ storage.Rows }

func (emptyRows) ReadCached(string) (model.Value, bool) { return model.Value{}, true }

type discardingSink struct{ eventlog.Sink }

func (discardingSink) Append(*eventlog.Record) {}

func (discardingSink) IsBacklogged() bool { return false }

func (discardingSink) GetWriteDelay() time.Duration { return 0 }

func (discardingSink) Sync(_ model.Timestamp, done func()) { done() }

func openTestTable() *table {
	context := &loop.Context{Node: 1, LoopCount: 1, Random: rand.New(rand.NewPCG(1, 1))}
	context.SetTime(time.Second, 1)
	cluster := &config.Cluster{ShardCount: 1, Timers: config.Timers{Heartbeat: time.Hour, Coordinator: time.Hour, Pin: time.Second}}
	set := NewSet(Options{Context: context, Cluster: cluster, Links: credit.NewLinks(context, time.Second), Events: discardingSink{}})
	set.AddReplica(0, fakeGroup{}, emptyRows{})
	const openIndex = 100
	set.replicas[0].openTable(openIndex, &stored.TableImage{Epoch: 1})
	return set.replicas[0].table
}

// lockRows returns a new transaction that holds rowCount rows.
func lockRows(lockTable *table, rowCount int) model.TxnID {
	txn := model.TxnID{Sequence: uint64(lockTable.env.context.NextTimestamp())}
	request := &wire.LockRequest{Serial: wire.Serial(txn.Sequence), Wait: model.WaitID{Txn: txn, Request: 1}, Mode: model.Exclusive, IsAdmitted: true}
	for index := range rowCount {
		request.Keys = append(request.Keys, fmt.Appendf(nil, "%d/%d", txn.Sequence, index))
	}
	lockTable.acquirer.handleRequest(request)
	return txn
}

func runNextIteration(set *Set) {
	set.options.Context.SetTime(set.options.Context.Now()+time.Millisecond, 1)
	set.options.Context.RunTimers()
	set.Flush()
}

func (fakeGroup) FindCreditLimit(int) credit.Limit { return credit.Limit{} }

func (fakeGroup) ReserveCredit(int) {}
