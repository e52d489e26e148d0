package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

const (
	localShard, remoteShard model.ShardID = 0, 1
	// peerNode runs testCoordinator and leads remoteShard.
	peerNode model.NodeID = 2
)

var protocolRowKey = []byte("row")

// bufferingGroup keeps proposals until a test applies or discards them.
type bufferingGroup struct {
	fakeGroup
	proposals [][]byte
	// leaseExtension is the last timeoutExtension of ReportLeaseExtension.
	leaseExtension time.Duration
}

func (g *bufferingGroup) ReportLeaseExtension(_, timeoutExtension time.Duration) {
	g.leaseExtension = timeoutExtension
}

func (g *bufferingGroup) Propose(data []byte) { g.proposals = append(g.proposals, data) }

func (*bufferingGroup) HasSlowFollower() bool { return false }

func (*bufferingGroup) TransferLeadership(model.NodeID) {}

// protocolHarness drives the leader of localShard through its messages and its Raft log. The shard has one row.
type protocolHarness struct {
	t          *testing.T
	replica    *replica
	group      *bufferingGroup
	lastSerial wire.Serial
}

func newProtocolHarness(t *testing.T) *protocolHarness {
	context := &loop.Context{Node: 1, LoopCount: 1, Random: rand.New(rand.NewPCG(1, 1))}
	context.SetTime(time.Second, int64(time.Second))
	cluster := config.NewDefault()
	cluster.ShardCount, cluster.InitialNodeCount, cluster.Nodes = 2, 2, []config.Node{{ID: 1}, {ID: peerNode}}
	router := routing.New(context, cluster, func(model.ShardID) {})
	router.HandleLeaderInfo(peerNode, &wire.LeaderInfo{Shard: remoteShard, Epoch: 1})
	set := NewSet(Options{
		Context: context, Cluster: cluster, Router: router, Links: credit.NewLinks(context, time.Second), Events: discardingSink{},
	})
	h := &protocolHarness{t: t, group: new(bufferingGroup)}
	set.AddReplica(localShard, h.group, openMemoryRows())
	h.replica = set.replicas[localShard]
	h.loseLeader()
	return h
}

func openMemoryRows() storage.Rows {
	rows, _ := memstore.NewDisk().NewHandle(memstore.Options{Schedule: func(callback func()) { callback() }}).OpenReplica(0)
	return rows
}

// loseLeader discards the unapplied proposals, and opens a table in the next term.
func (h *protocolHarness) loseLeader() {
	term := h.replica.term + 1
	h.replica.StopLeading()
	h.group.proposals = nil
	h.replica.StartLeading(term)
	h.applyProposals()
	h.advanceTime(h.replica.cluster.Timers.Lease)
	h.replica.state.clockBound = h.replica.context.NextTimestamp() // as after a recent entry, so that a read-only vote needs none
}

func (h *protocolHarness) advanceTime(duration time.Duration) {
	context := h.replica.context
	context.SetTime(context.Now()+duration, context.WallTime()+int64(duration))
	context.RunTimers()
}

// lookUpWithSilentOwner repeats an outcome query until the shard ends the transaction without its coordinator.
func (h *protocolHarness) lookUpWithSilentOwner(id model.TxnID) {
	h.requireReplies(&wire.OutcomeQuery{Txn: id})
	h.applyProposals()
	require.True(h.t, holdsLocks(h.replica.table.txns.find(id)))
	h.advanceTime(h.replica.cluster.Timers.Election)
	h.requireReplies(&wire.OutcomeQuery{Txn: id})
}

// handOver moves the table to the next term.
func (h *protocolHarness) handOver() {
	term := h.replica.term + 1
	h.replica.BeginHandover(peerNode, false)
	h.applyProposals()
	require.Nil(h.t, h.replica.table)
	h.replica.StopLeading()
	h.replica.StartLeading(term)
	h.applyProposals()
}

// applyProposals applies all commands, lazy ones included.
func (h *protocolHarness) applyProposals() {
	if h.replica.table != nil {
		h.replica.table.proposer.proposeBatch()
	}
	for h.replica.set.Flush(); len(h.group.proposals) > 0; h.replica.set.Flush() {
		entry := h.group.proposals[0]
		h.group.proposals = h.group.proposals[1:]
		h.replica.Apply(h.replica.appliedIndex+1, entry)
	}
}

func (h *protocolHarness) deliver(message wire.Message) {
	h.t.Helper()
	envelope := wire.Envelope{Route: wire.Route(localShard), Kind: message.Kind(), Payload: codec.Marshal(message)}
	require.NoError(h.t, h.replica.set.Deliver(peerNode, envelope))
	h.replica.set.Flush()
}

// takeAllSent returns the messages since the last call.
func (h *protocolHarness) takeAllSent() (sent []wire.Envelope) {
	h.replica.context.DrainFrames(func(_ model.NodeID, _ wire.Lane, frame []byte) {
		var err error
		_, sent, err = wire.ParseFrame(slices.Clone(frame), sent)
		require.NoError(h.t, err)
	})
	return sent
}

// takeSent is takeAllSent without the messages of routing and liveness sweeps.
func (h *protocolHarness) takeSent() []wire.Envelope {
	return slices.DeleteFunc(h.takeAllSent(), func(envelope wire.Envelope) bool {
		return slices.Contains([]wire.Kind{wire.KindLeaderInfo, wire.KindLeaderQuery, wire.KindLivenessQuery, wire.KindLivenessPing}, envelope.Kind)
	})
}

func (h *protocolHarness) requireSent(expected ...wire.Message) {
	h.t.Helper()
	sent := h.takeSent()
	require.Len(h.t, sent, len(expected))
	for index, message := range expected {
		require.Equal(h.t, message.Kind(), sent[index].Kind, "expected %T", message)
		require.Equal(h.t, codec.Marshal(message), sent[index].Payload, "expected %+v", message)
	}
}

// requireReplies delivers message, and requires that the shard sends exactly expected.
func (h *protocolHarness) requireReplies(message wire.Message, expected ...wire.Message) {
	h.t.Helper()
	h.deliver(message)
	h.requireSent(expected...)
}

func (h *protocolHarness) nextSerial() wire.Serial {
	h.lastSerial++
	return h.lastSerial
}

func (h *protocolHarness) makeFirstRequest() *wire.LockRequest {
	id := model.TxnID{Sequence: uint64(h.replica.context.NextTimestamp()), Coordinator: testCoordinator}
	return &wire.LockRequest{
		Serial: h.nextSerial(), Wait: model.WaitID{Txn: id, Request: 1}, Epoch: h.replica.table.epoch,
		Mode: model.Exclusive, Keys: [][]byte{protocolRowKey}, AcceptsProvisional: true,
	}
}

// grantedTxn is a transaction that has been granted the row in exclusive mode.
type grantedTxn struct {
	id      model.TxnID
	request *wire.LockRequest
	grant   wire.LockReply
}

func (h *protocolHarness) requireGrant(request *wire.LockRequest) *grantedTxn {
	h.t.Helper()
	txn := &grantedTxn{id: request.Wait.Txn, request: request}
	h.deliver(request)
	sent := h.takeSent()
	require.Len(h.t, sent, 1)
	require.NoError(h.t, codec.Unmarshal(sent[0].Payload, &txn.grant))
	require.Equal(h.t, wire.LockGranted, txn.grant.Status)
	return txn
}

func (h *protocolHarness) lockRow() *grantedTxn {
	h.t.Helper()
	return h.requireGrant(h.makeFirstRequest())
}

// requireFreeRow requires that the row can be locked, and has expectedValue.
func (h *protocolHarness) requireFreeRow(expectedValue string) {
	h.t.Helper()
	reader := h.lockRow()
	require.Equal(h.t, expectedValue, string(reader.grant.Values[0].Data))
	h.requireReplies(h.makeRelease(reader))
}

func (h *protocolHarness) requireHolder(txn *grantedTxn) {
	h.t.Helper()
	require.True(h.t, holdsLocks(h.replica.table.txns.find(txn.id)))
}

func (h *protocolHarness) requireNoState() {
	h.t.Helper()
	h.applyProposals()
	runSweeps(h.replica.table, 1)
	require.Zero(h.t, h.replica.set.CountTransactionEntries())
}

func (h *protocolHarness) makeRelease(txn *grantedTxn) *wire.Release {
	return &wire.Release{Serial: h.nextSerial(), Txn: txn.id, Outcome: model.OutcomeRolledBack}
}

// makeCommitRequest writes value to the row, or nothing if it is empty.
func (h *protocolHarness) makeCommitRequest(txn *grantedTxn, primary model.ShardID, value string) *wire.CommitRequest {
	request := &wire.CommitRequest{Serial: h.nextSerial(), Txn: txn.id, Token: txn.grant.Token, Primary: primary}
	if value != "" {
		request.Writes = []wire.RowWrite{{Key: protocolRowKey, Value: model.Value{Data: []byte(value), Exists: true}}}
	}
	return request
}

func (g *grantedTxn) makeCommitReply(status wire.CommitStatus) *wire.CommitReply {
	return &wire.CommitReply{Txn: g.id, Shard: localShard, Status: status}
}
