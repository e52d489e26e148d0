package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// restartToken is the final state of a replica that has stopped cleanly. One other voter, the holder, keeps it in memory
// and returns it to the replica's next incarnation. If that one's log matches, it has lost nothing, and needs no other report.
// Invariant: the holder hears from every incarnation that joins the group after the issuer. Otherwise one could commit
// entries, be rolled back to the disk of the stop, and match the token again. spec/restart_token.pml models the rules.
type restartToken struct {
	Incarnation uint64 // of the issuer
	Term        uint64 // the issuer has cast no vote in a later one
	Last        position
	Membership  position // of the newest committed membership
}

func (t *restartToken) Code(c *codec.Codec) {
	codec.Fixed64(c, &t.Incarnation)
	codec.Int(c, &t.Term)
	codePosition(c, &t.Last)
	codePosition(c, &t.Membership)
}

// matchesLog relies on Raft's log matching property: two logs that end at the same position are equal.
func (t *restartToken) matchesLog(log *replicaLog) bool {
	return log.state.lost == position{} && (log.memory.getLastPosition() == t.Last || seededbug.IsActive(seededbug.TokenWithOldLog))
}

// canHoldToken reports whether holder is one of at most three voters of each membership that may be in force. The next
// incarnation could otherwise join without querying it: the others could remove it without its knowledge, or it could be skipped.
func canHoldToken(log *replicaLog, holder model.NodeID) bool {
	needsHolder := func(m *membership) bool { return slices.Contains(m.Voters, holder) && !m.maySkipVoter() }
	newest := &log.state.newestMembership
	return needsHolder(newest) && !slices.ContainsFunc(log.pendingMemberships, func(pending membership) bool {
		return pending.isNewerThan(newest) && !needsHolder(&pending)
	})
}

// heldToken is the holder's record of one peer's restartToken.
type heldToken struct {
	token *restartToken // nil if there is none
	// isClaimed means that the peer's current incarnation is the first after the issuer.
	isClaimed bool
}

// advanceIncarnation must follow every change of the peer's incarnation.
func (h *heldToken) advanceIncarnation() {
	if h.isClaimed && !seededbug.IsActive(seededbug.UnconsumedToken) {
		h.token = nil
	}
	h.isClaimed = true
}

// findTokenIssuer returns a peer that has stopped cleanly and not started since, or 0.
func (p *peerSet) findTokenIssuer() model.NodeID {
	for _, remote := range p.known {
		if held := &remote.heldToken; held.token != nil && !held.isClaimed && held.token.Membership == p.state.newestMembership.Position {
			return remote.node
		}
	}
	return 0
}

// handleTokenOffer checks the cookie, because an offer can arrive after a later incarnation has joined.
func (r *replica) handleTokenOffer(sender *peer, offer *tokenOffer) {
	if offer.Cookie == sender.incomingCookie {
		sender.heldToken = heldToken{token: &offer.Token}
	}
}

// findValidToken returns the token of issuer, or nil if this replica may have been removed since it was issued.
// A recovering replica cannot tell, because it may have lost the entry that removed it.
func (r *replica) findValidToken(issuer *peer) *restartToken {
	token := issuer.heldToken.token
	if token == nil || !r.recovery.isDurablyComplete() || token.Membership != r.log.state.newestMembership.Position ||
		!canHoldToken(&r.log, r.env.self) {
		return nil
	}
	return token
}
