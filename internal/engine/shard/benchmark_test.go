package shard

import (
	"testing"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// BenchmarkLockAndCommit measures a leader's work for a labeled transaction with one write, without Raft and the event log.
func BenchmarkLockAndCommit(b *testing.B) {
	lockTable, group := openTestTable(), new(bufferingGroup)
	r, context := lockTable.replica, lockTable.env.context
	lockTable.proposer.group, r.rows = group, discardingRows{}
	lock := &wire.LockRequest{Epoch: 1, Mode: model.Exclusive, IsAdmitted: true, Label: []byte("booking"), Keys: [][]byte{protocolRowKey}}
	commit := &wire.CommitRequest{Writes: []wire.RowWrite{{Key: protocolRowKey}}}
	var encoder codec.Codec
	var payload []byte
	deliver := func(message wire.Message) {
		payload = encoder.Append(payload[:0], message)
		if err := r.set.Deliver(peerNode, wire.Envelope{Kind: message.Kind(), Payload: payload}); err != nil {
			b.Fatal(err)
		}
		r.set.Flush()
	}
	b.ReportAllocs()
	for number := uint64(1); b.Loop(); number++ {
		commit.Txn, commit.Token = model.TxnID{Sequence: number, Coordinator: testCoordinator}, number
		lock.Wait = model.WaitID{Txn: commit.Txn, Request: 1}
		lock.Serial, commit.Serial = wire.Serial(2*number), wire.Serial(2*number+1)
		deliver(lock)
		deliver(commit)
		r.Apply(number, group.proposals[0])
		group.proposals = group.proposals[:0]
		context.DrainFrames(func(model.NodeID, wire.Lane, []byte) {})
	}
}

type discardingRows struct{ emptyRows }

func (discardingRows) Write([]byte, model.Value) {}

func (discardingRows) PutRecord(_, _ []byte) {}
