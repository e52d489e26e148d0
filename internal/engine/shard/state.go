package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage"
)

type commandBodies = flatmap.TxnMap[model.TxnID, []byte]

// replicatedState is what a replica knows besides its rows. Values are encoded command
// bodies, which a follower seldom needs to decode.
type replicatedState struct {
	prepared *commandBodies
	// decisions has the commits whose participants may not all have applied them.
	decisions commandBodies
	fences    map[model.TxnID][]byte
	handover  []byte
	// handoverParts has the bodies of the stored.KeepHandoverPart commands since the last stored.Open.
	handoverParts [][]byte
	retention     stored.Retention
	// epoch is that of the last lock table that may have opened, or 0.
	epoch        uint64
	generation   generationTerms
	restrictions restrictionSet
	refusals     refusalSet
	witnesses    stored.Witnesses
	// witnessID is not replicated. It is random, and ends with the intents in restrictions, at a restart or a snapshot.
	witnessID uint64
	// minIntentEpoch and missedIntents are not replicated either. See reportIntents.
	minIntentEpoch uint64
	missedIntents  missedIntents
	restore        model.RestoreState
	// outcomeFloor is the time at which the last restore ended or, without one, the shard's history began. An earlier
	// transaction may have committed in the restore's source or in another history. It is 0 in data of earlier releases.
	outcomeFloor model.Timestamp
	// isFromFirstRelease marks a checkpoint that has no epoch, although its shard has had a leader.
	isFromFirstRelease bool
	// lastCommit numbers the last stored.Commit command. Like a token, it has the term of the table
	// in its high bits, so a number that a leader gave to a lost command is never used again.
	lastCommit uint64
	// clockBound is the highest Timestamp of a stored.AdvanceClock command. Without it, a power loss could set the
	// Timestamps back, and give a reader a lock point before that of the commit that it read.
	clockBound model.Timestamp
	next       nextVersionState
	feed       stored.FeedBody
	// longestLease is the highest timers.lease of a leader whose table may still serve, or whose pins may still last.
	longestLease time.Duration
	// leaseExtension is how much longer than its Raft lease a table may serve; see leaseExtender.
	leaseExtension time.Duration
	// recentCommits has the commits that are not yet in system records.
	recentCommits []model.TxnID
	callDigests   callDigests
	endedTokens   endedTokens
}

func newReplicatedState(rows storage.Rows) replicatedState {
	prepared := new(commandBodies)
	return replicatedState{
		prepared: prepared,
		fences:   map[model.TxnID][]byte{},

		restrictions: restrictionSet{prepared: prepared, archive: makeRestrictionArchive(rows, restrictionPrefix)},
		refusals:     refusalSet{txns: restrictionSet{archive: makeRestrictionArchive(rows, refusalPrefix)}},
	}
}
