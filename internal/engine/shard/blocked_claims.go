package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// blockedClaims has the claims that conflict only with a prepare or a fence that this epoch has recovered from the log.
//
// A leader passes those rows on before it has replicated the end of the prepare or fence. The claimant's token has not
// ended, so it got the row afterwards. The recovered holder thus needs no other transaction to end again, and the claim waits for that (P9).
type blockedClaims struct{ txns []*blockedTxn }

// blockedTxn has the claims of one transaction, and the messages that have followed the first. Those would find no locks.
type blockedTxn struct {
	claims   []*wire.Claim
	messages []deferredMessage
}

// findTxn returns nil unless id has a blocked claim.
func (b *blockedClaims) findTxn(id model.TxnID) *blockedTxn {
	if index := slices.IndexFunc(b.txns, func(txn *blockedTxn) bool { return txn.claims[0].Txn == id }); index >= 0 {
		return b.txns[index]
	}
	return nil
}

// isBlocked also reserves the free rows of a blocked claim.
func (k *claimKeeper) isBlocked(claim *wire.Claim) bool {
	if !k.mayRestore(claim) || k.tokens.ended.hasEndedInEarlierEpoch(claim.Token) || !k.period.awaitsRecoveredHolder(claim) {
		return false
	}
	k.period.updateReservations(&wire.Claim{Txn: claim.Txn, Action: wire.ActionReserve, Grants: claim.Grants})
	return true
}

func (k *claimKeeper) tryDeferClaim(claim *wire.Claim) (isDeferred bool) {
	switch blocked := k.blocked.findTxn(claim.Txn); {
	case blocked != nil:
		blocked.claims = append(blocked.claims, claim)
	case k.isBlocked(claim):
		k.restrictor.set.keepLoaded(claim.Txn)
		k.blocked.txns = append(k.blocked.txns, &blockedTxn{claims: []*wire.Claim{claim}})
	default:
		return false
	}
	return true
}

// retryBlockedClaims must precede every grant.
func (t *table) retryBlockedClaims() {
	k := t.claims
	var ready []*blockedTxn
	k.blocked.txns = slices.DeleteFunc(k.blocked.txns, func(txn *blockedTxn) bool {
		isReady := !k.isBlocked(txn.claims[0])
		if isReady {
			ready = append(ready, txn)
		}
		return isReady
	})
	for _, txn := range ready {
		for _, claim := range txn.claims {
			k.handleClaim(claim)
		}
	}
	for _, txn := range ready {
		t.replica.deliverDeferred(txn.messages)
	}
}

// tryDeferBehindBlockedClaim keeps message if its transaction has a blocked claim.
func (t *table) tryDeferBehindBlockedClaim(message deferredMessage) (isDeferred bool) {
	if len(t.claims.blocked.txns) == 0 {
		return false
	}
	if message.envelope.Kind == wire.KindLockRequest {
		t.retryBlockedClaims()
	}
	blocked := t.claims.blocked.findTxn(decodeRequester(&t.env.buffers.codec, message.envelope))
	if blocked != nil {
		blocked.messages = append(blocked.messages, makeDeferredMessage(message.from, message.envelope))
	}
	return blocked != nil
}

// decodeRequester returns the transaction of a request, or of a message that must not overtake one. It is zero for other messages.
func decodeRequester(decoder *codec.Codec, envelope wire.Envelope) model.TxnID {
	var (
		lock       wire.LockRequest
		withdrawal wire.Withdrawal
		commit     wire.CommitRequest
		detection  wire.ShardDetection
	)
	switch {
	case envelope.Kind == wire.KindLockRequest && decoder.Decode(envelope.Payload, &lock) == nil:
		return lock.Wait.Txn
	case envelope.Kind == wire.KindWithdrawal && decoder.Decode(envelope.Payload, &withdrawal) == nil:
		return withdrawal.Wait.Txn
	case envelope.Kind == wire.KindCommitRequest && decoder.Decode(envelope.Payload, &commit) == nil:
		return commit.Txn
	case envelope.IsProbe() && decoder.Decode(envelope.Payload, &detection) == nil:
		return detection.GetTxn()
	default:
		return model.TxnID{}
	}
}
