package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// witnessPeriod is how far stored.Witnesses.MaxSequence is ahead of the leader's Timestamp. A restarted leader
	// refuses the resumes of transactions that begin within it, so a longer one would outlast its fault (P9).
	witnessPeriod        = uint64(2 * time.Second)
	witnessCheckInterval = 250 * time.Millisecond
	minBurstIntents      = 4
)

// intentKeeper makes sure, before a victim's abort, that no later epoch lets it wait again.
//
// An intent is complete when its stored.Revoke command is applied, or when every replica has it in memory.
// The second takes a round trip, like the pins, and no sync. See journal/surviving-transactions.md.
type intentKeeper struct {
	env        *environment
	state      *replicatedState
	restrictor *restrictor
	group      replication.Group

	// pending has the intents whose command is not applied, and the last query under the zero ID.
	pending map[model.TxnID]*pendingIntent
	// proposed is set while a stored.SetWitnesses command is not applied. The next leader may find either list.
	proposed *stored.Witnesses
	// areWitnessesResponsive means that they completed the last intent or query, so the next command can wait for the certificate's entry.
	areWitnessesResponsive bool
}

type pendingIntent struct {
	witnessIDs []uint64
	done       func() // nil once called
}

// isCoveredBy reports whether a leader that finds list in the log either has the intent, or refuses victim because it is not listed.
func (i *pendingIntent) isCoveredBy(list *stored.Witnesses, victim model.TxnID) bool {
	isMissing := func(id uint64) bool { return !slices.Contains(i.witnessIDs, id) }
	return victim.Sequence <= list.MaxSequence && !slices.ContainsFunc(list.IDs, isMissing)
}

// commitIntent asks no witness for a burst of victims that need fences. Those share a Raft round, and wait for one anyway.
func (k *intentKeeper) commitIntent(victim *transaction, heldShards []model.ShardID, done func()) {
	id, kind := victim.ID, seededbug.SelectValue(seededbug.NoIntent, stored.Revoke, stored.SetOwner)
	victim.State.wasVictimCandidate = true
	needsFences := len(heldShards) > 1
	if needsFences && slices.Contains(heldShards, k.env.shard) {
		done() // The decision also waits for a stored.Fence command on this shard, which revokes the transaction.
		return
	}
	if k.state.restrictions.byTxn.Get(id).isRevoked {
		done() // An earlier table of this shard has stored the intent, and has handed the wait over.
		return
	}
	isBurst := len(k.pending) >= minBurstIntents || k.env.context.IsDeliveringBulk
	if needsFences && isBurst || seededbug.IsActive(seededbug.NoIntent) {
		k.restrictor.propose(kind, id, victim.State.owner, done)
		return
	}
	intent := &pendingIntent{done: done}
	k.pending[id] = intent
	onApplied := func() {
		delete(k.pending, id)
		k.completeIntent(intent, false)
	}
	k.restrictor.proposeLazily(kind, id, &stored.OwnerBody{Owner: victim.State.owner}, onApplied)
	isBeyondProposal := k.proposed != nil && id.Sequence > k.proposed.MaxSequence && !seededbug.IsActive(seededbug.IgnoreProposedWitnesses)
	if !k.areWitnessesResponsive || k.group.HasSlowFollower() || id.Sequence > k.state.witnesses.MaxSequence || isBeyondProposal {
		k.restrictor.proposer.expediteBatch()
	}
	k.sendIntent(id)
}

func (k *intentKeeper) sendIntent(victim model.TxnID) {
	for _, node := range k.group.GetReplicaNodes() {
		k.env.context.Send(node, wire.Route(k.env.shard), &wire.Intent{Victim: victim, Epoch: k.state.epoch})
	}
}

// queryWitnesses renews the list before a victim needs it.
func (k *intentKeeper) queryWitnesses() {
	if k.isListExpiring() {
		k.pending[model.TxnID{}] = &pendingIntent{}
		k.sendIntent(model.TxnID{})
	}
}

func (k *intentKeeper) isListExpiring() bool {
	return k.state.witnesses.MaxSequence < uint64(k.env.context.NextTimestamp())+witnessPeriod/2
}

func (k *intentKeeper) completeIntent(intent *pendingIntent, isWitnessed bool) {
	if done := intent.done; done != nil {
		intent.done, k.areWitnessesResponsive = nil, isWitnessed
		done()
	}
}

func (k *intentKeeper) handleAck(ack *wire.IntentAck) {
	intent := k.pending[ack.Victim]
	if intent == nil || slices.Contains(intent.witnessIDs, ack.WitnessID) {
		return
	}
	intent.witnessIDs = append(intent.witnessIDs, ack.WitnessID)
	isCoveredByProposal := k.proposed == nil || intent.isCoveredBy(k.proposed, ack.Victim) || seededbug.IsActive(seededbug.IgnoreProposedWitnesses)
	if intent.isCoveredBy(&k.state.witnesses, ack.Victim) && isCoveredByProposal {
		k.completeIntent(intent, true)
	}
	if len(intent.witnessIDs) != len(k.group.GetReplicaNodes()) {
		return
	}
	if intent.done != nil { // The list names a replica that has moved or restarted.
		k.restrictor.proposer.expediteBatch()
	}
	if k.proposed == nil {
		k.areWitnessesResponsive = k.areWitnessesResponsive || ack.Victim == model.TxnID{}
		k.renewWitnesses(slices.Sorted(slices.Values(intent.witnessIDs)))
	}
}

// renewWitnesses may replace the list, because the commands of all earlier intents precede the new one in the log.
func (k *intentKeeper) renewWitnesses(ids []uint64) {
	if k.isListExpiring() || !slices.Equal(k.state.witnesses.IDs, ids) {
		k.proposeWitnesses(&stored.Witnesses{MaxSequence: uint64(k.env.context.NextTimestamp()) + witnessPeriod, IDs: ids})
	}
}

// clearWitnesses runs when a replica may have restarted. As the next leader, it would otherwise refuse all waiters.
func (k *intentKeeper) clearWitnesses() {
	if k.state.witnesses.MaxSequence != 0 && k.proposed == nil {
		k.proposeWitnesses(&stored.Witnesses{})
	}
}

func (k *intentKeeper) proposeWitnesses(witnesses *stored.Witnesses) {
	k.proposed = witnesses
	k.restrictor.proposer.proposeLazily(stored.SetWitnesses, model.TxnID{}, &stored.WitnessesBody{Witnesses: *witnesses})
}

// settleIntents replicates what a new epoch's leader knows of earlier intents, so that the other replicas need no longer refuse claims.
func (k *intentKeeper) settleIntents() {
	restrictions := &k.state.restrictions
	for _, id := range restrictions.listUnloggedIntents() {
		k.restrictor.proposeLazily(stored.Revoke, id, &stored.OwnerBody{}, func() {})
	}
	k.restrictor.proposer.proposeLazily(stored.SettleIntents, model.TxnID{}, &stored.FloorBody{Sequence: restrictions.unsettledFloor})
}

// handleIntent takes one victim as a sign of more. All shards that the loop leads then list
// their witnesses, because the first victim of each would otherwise wait for a Raft round.
func (s *Set) handleIntent(r *replica, leader model.NodeID, intent *wire.Intent) {
	r.witnessIntent(leader, intent)
	if now := s.options.Context.Now(); !intent.IsQuery() && now >= s.nextWitnessCheck {
		s.nextWitnessCheck = now + witnessCheckInterval
		for t := range s.listTables {
			if t.replica.isServing() {
				t.intents.queryWitnesses()
			}
		}
	}
}

// witnessIntent ignores the intent of an epoch whose end this replica has applied, and may have checkpointed.
func (r *replica) witnessIntent(leader model.NodeID, intent *wire.Intent) {
	if intent.Epoch != r.state.epoch || intent.Epoch < r.state.minIntentEpoch {
		return
	}
	if !intent.IsQuery() {
		r.state.restrictions.add(intent.Victim, restriction{hasIntent: true})
	}
	r.context.Send(leader, wire.Route(r.id), &wire.IntentAck{Victim: intent.Victim, WitnessID: r.getWitnessID()})
}

func (r *replica) getWitnessID() uint64 {
	if r.state.witnessID == 0 {
		r.state.witnessID = r.context.Random.Uint64() | 1
	}
	return r.state.witnessID
}

// endWitnesses runs at each stored.Open. A replica that is not listed may have missed an
// intent of a lost table, so it treats every transaction that could have had one as revoked.
func (s *replicatedState) endWitnesses(isTableLost bool) {
	s.missedIntents = missedIntents{}
	if isTableLost && !slices.Contains(s.witnesses.IDs, s.witnessID) && !seededbug.IsActive(seededbug.TrustRestartedWitness) {
		s.missedIntents = missedIntents{witnessIDs: s.witnesses.IDs, earlierFloor: s.restrictions.unsettledFloor}
		s.restrictions.unsettledFloor = max(s.restrictions.unsettledFloor, s.witnesses.MaxSequence)
	}
	s.witnesses = stored.Witnesses{}
}
