package sim

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Each of these counts a message that only one rare branch of the engine sends.
var (
	counterReplacedClaims      = declareCounter("message: a claim's owner was replaced")
	counterRefusedClaims       = declareCounter("message: a claim was refused")
	counterCommittedClaims     = declareCounter("message: a claim found the commit")
	counterReplacedCommits     = declareCounter("message: a commit's owner was replaced")
	counterReplacedRevocations = declareCounter("message: a cancel's owner was replaced")
	counterAbortRequests       = declareCounter("message: a lookup asked the owner to abort")
	counterFoundFailures       = declareCounter("message: a resume found an earlier deadlock or conflict")
	counterPresumedAborts      = declareCounter("message: a primary presumed an abort")
	counterIntents             = declareCounter("message: an intent was acknowledged")
)

// countMessage is a network.intercept that withholds nothing.
func (c Coverage) countMessage(m message) (isWithheld bool) {
	switch m.Kind {
	case wire.KindClaimReply, wire.KindCommitReply, wire.KindRevocationReply, wire.KindLivenessQuery, wire.KindFailureReply, wire.KindDecision:
		c.countPayload(m.decodePayload())
	case wire.KindIntentAck:
		c[counterIntents]++
	case wire.KindPromise:
		c[counterFeedPromises]++
	default:
	}
	return false
}

func (c Coverage) countPayload(payload wire.Message) {
	switch m := payload.(type) {
	case *wire.ClaimReply:
		c.incrementIf(m.Status == wire.ClaimNotOwner, counterReplacedClaims)
		c.incrementIf(m.Status == wire.ClaimLockLost, counterRefusedClaims)
		c.incrementIf(m.Status == wire.ClaimCommitted, counterCommittedClaims)
	case *wire.CommitReply:
		c.incrementIf(m.Status == wire.CommitNotOwner, counterReplacedCommits)
	case *wire.RevocationReply:
		c.incrementIf(m.IsReplaced, counterReplacedRevocations)
	case *wire.LivenessQuery:
		c.incrementIf(m.RequestsAbort, counterAbortRequests)
	case *wire.FailureReply:
		c.incrementIf(m.Outcome != model.OutcomeOpen, counterFoundFailures)
	case *wire.Decision:
		c.incrementIf(!m.IsCommitted, counterPresumedAborts)
	}
}
