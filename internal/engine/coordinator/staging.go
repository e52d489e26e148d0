package coordinator

import (
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// maxStagedLocks bounds the locks and the writes of a staged commit.
	maxStagedLocks = 32
	// maxStagedBytes bounds its values, which the primary gets twice and proposes without waiting for credit.
	maxStagedBytes = 16 << 10
)

// chooseStaging excludes a claimable read, because the next holder of that row could commit without the staged commit.
func chooseStaging(txn *transaction, primary *participant, writeCount, writeBytes int) wire.Staging {
	if primary.hasClaimableRead || !fitsStaging(txn, writeCount, writeBytes) {
		return wire.StagingForbidden
	}
	return wire.StagingAllowed
}

func fitsStaging(txn *transaction, writeCount, writeBytes int) bool {
	return writeBytes <= maxStagedBytes && max(int(txn.requests.lockCount), writeCount) <= maxStagedLocks
}

// stageCommit lets a contended primary pass its rows on while the other shards vote. Their next holders cannot commit
// without txn, so from here on only a fault may abort it (P9): it is ordered, its writes are valid, and it outlives its limit.
func (d *commitDriver) stageCommit(txn *transaction, writes []*pb.Write) {
	primary := txn.held.findParticipant(txn.commit.primary)
	if primary == nil || !primary.isContended || !txn.lifecycle.isPreparing() || !txn.commit.order.isPassed ||
		txn.owner.Generation > 0 || txn.commit.isStagingForbidden || txn.commit.isStaged {
		return
	}
	request, depth := &d.request, d.computeStagingDepth(txn)
	if depth > 0 && txn.held.hasQueue { // Only a chain stages across shards. Among hot rows, one lost commit would end a tree of readers.
		return
	}
	if d.codec.Decode(primary.commitRequest, request) == nil && request.Staging == wire.StagingAllowed &&
		txn.held.grants.coversWrites(writes) && d.findUnreachable(txn) == nil {
		txn.commit.markStaged(request.CallDigest)
		request.Staging, request.StagingDepth, request.Participants = wire.StagingOnly, depth, txn.held.appendShards(request.Participants[:0])
		d.links.Get(d.routes.GetLeader(txn.commit.primary)).Acquire(wire.Route(txn.commit.primary), d.routes.Send(txn.commit.primary, request))
	}
	clear(request.Writes)
}

// computeStagingDepth returns wire.CommitRequest.StagingDepth. Unless it is 0, a shard other than the primary may refuse txn for a lost staged commit.
func (d *commitDriver) computeStagingDepth(txn *transaction) (depth uint8) {
	txn.held.grants.visitGrants(func(grant loggedGrant) {
		if readDepth, isStaged := wire.ParseStagedDependency(grant.dependency); isStaged && d.routes.findShard(grant.key) != txn.commit.primary {
			depth = max(depth, readDepth+1)
		}
	})
	return depth
}

// coversWrites reports whether the log has an exclusive or increment grant for each of writes.
func (l *grantLog) coversWrites(writes []*pb.Write) bool {
	return !slices.ContainsFunc(writes, func(write *pb.Write) bool {
		isCovered := false
		l.visitGrants(func(grant loggedGrant) {
			isCovered = isCovered || grant.mode != model.Shared && grant.isOfRow(write.GetKey())
		})
		return !isCovered
	})
}
