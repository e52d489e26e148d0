package replication

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/storage"
)

// Options configures the Host of one event loop.
type Options struct {
	Context      *loop.Context
	Cluster      *config.Cluster
	Links        *credit.Links
	Log          storage.Log
	Store        storage.Store
	RetainedLogs storage.RetainedLogs
	Registry     ShardRegistry
	History      NodeHistory
	// NewStateMachine is called for each replica that this loop starts to host.
	NewStateMachine func(shard model.ShardID, group Group, rows storage.Rows) StateMachine
	// IsDiskStalled, unless nil, reports a stall of other files than Log. It has the effects of a stalled log sync.
	IsDiskStalled func() bool
}

// StateMachine is the replicated application of one Raft group. Its methods may call Group.
type StateMachine interface {
	// Apply applies the data of a committed proposal. It must not retain data.
	Apply(index uint64, data []byte)
	// SaveState writes any buffered state to the rows, and returns the rest of the
	// replicated state as of the last Apply. A checkpoint or export follows at once.
	SaveState() []byte
	// RestoreState replaces the replicated state, after a restart or an imported snapshot.
	RestoreState(state []byte) error
	// StartLeading reports that this replica won the election for term. Entries of
	// earlier terms may still be unapplied.
	StartLeading(term uint64)
	// StopLeading reports the end of that term, before any entry of a later term
	// is applied. Unapplied proposals may or may not commit.
	StopLeading()
	// BeginHandover asks a leader to move to target, an up-to-date voter. The state machine
	// calls Group.TransferLeadership once its locks are replicated. It may ignore the request.
	// If isAvoided, it must not wait for the local disk, also in a handover that has already begun.
	BeginHandover(target model.NodeID, isAvoided bool)
	// IsCheapToMove is false for a large lock table, and for one that accepts the claims of an earlier epoch, which a move would end.
	IsCheapToMove() bool
	// EncodeGenerationStart returns the data of the first entry after a recovery. It must not use the rows.
	EncodeGenerationStart(order *recoveryplan.Order) []byte
	// DescribeState returns the state as it would be after the entries unapplied. It changes nothing.
	DescribeState(unapplied [][]byte) recoveryplan.ShardState
	// GetRetainedLogBytes returns 0 unless the newest applied entries are to be retained for Group.NewAppliedReader.
	// Then it returns the disk space that all retained logs of the node may take for that.
	GetRetainedLogBytes() int64
	// Close reports that this node no longer hosts the replica.
	Close()
}

// Group is a state machine's handle on its Raft group. No method calls back into the state machine.
type Group interface {
	// Propose takes ownership of data, which must not be empty, and stays readable until it is applied.
	// Between StartLeading and StopLeading,
	// proposals are applied in order and without gaps: if one cannot be, the term ends.
	// A proposal during a leadership transfer aborts the transfer or waits for its end.
	Propose(data []byte)
	// FindCreditLimit returns what keeps a leader from proposing byteCount bytes of row values now. Other proposals need no credit.
	FindCreditLimit(byteCount int) credit.Limit
	// ReserveCredit takes the credit for values that are proposed before the next Host.Flush.
	ReserveCredit(byteCount int)
	// ExpediteProposals exempts the unsent proposals from the batching delays of messages and log syncs, on all replicas.
	ExpediteProposals()
	// GetLeaseExpiry returns a monotonic time that is before the GetEarlierLeaseExpiry of
	// every later leader, allowing for clock drift; 0 if this replica does not lead.
	GetLeaseExpiry() time.Duration
	// ReportLeaseExtension reports how much longer than the lease a successor may wait. timeoutExtension
	// lengthens the election timeout of this leader's followers, and is for a leader whose heartbeats are late.
	ReportLeaseExtension(extension, timeoutExtension time.Duration)
	// ConfirmLeadership returns true on a sole voter. Otherwise a later Host.Flush calls done, once a quorum has
	// answered a heartbeat that was sent after this call. It never does if the term ends first.
	ConfirmLeadership(done func()) (isConfirmed bool)
	// GetEarlierLeaseExpiry returns, on a leader, a monotonic time by which the leases of all earlier terms have ended,
	// if none of their leaders has relied on more than longestLease.
	GetEarlierLeaseExpiry(longestLease time.Duration) time.Duration
	// GetLeader returns the current term and its leader, or node 0 if that is unknown.
	GetLeader() (node model.NodeID, term uint64)
	// GetHistoryKey returns, on a leader, a value that differs from that of any earlier leader whose commits a recovery may have undone.
	GetHistoryKey() uint64
	// GetGeneration returns generation.Generation.Number, which is 0 unless the shard has been recovered.
	GetGeneration() uint64
	// GetReplicaNodes returns the nodes of the current voters. The caller must not modify the slice.
	GetReplicaNodes() []model.NodeID
	// MayHaveIntactFollower reports whether this replica leads, and another voter is not known to have damaged rows.
	MayHaveIntactFollower() bool
	// HasSlowFollower reports whether this replica leads, and another voter is silent or on a slow node.
	HasSlowFollower() bool
	// MustLeaveNode reports whether this node drains, or its replica is damaged or no longer desired.
	MustLeaveNode() bool
	// NewAppliedReader returns a reader of the applied entries, which has none while the replica lacks its rows.
	// It is valid until RestoreState or Close.
	NewAppliedReader(onRead func()) *retention.AppliedReader
	// TransferLeadership starts a Raft leadership transfer, which may fail silently.
	TransferLeadership(target model.NodeID)
}
