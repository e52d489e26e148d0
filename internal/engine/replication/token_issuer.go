package replication

import "slices"

// IssueRestartTokens permanently stops each replica that finds a holder for its restart token. After the
// node's next start, those replicas join their groups without waiting for a dead voter. Call it once, after a drain.
func (h *Host) IssueRestartTokens() {
	for _, r := range h.replicas.open {
		r.issuer.start()
	}
}

// IsIssuingRestartTokens is true for at most two election timeouts after IssueRestartTokens.
// An earlier exit is safe, and counts as a crash for the replicas that have not finished.
func (h *Host) IsIssuingRestartTokens() bool {
	return slices.ContainsFunc(h.replicas.open, func(r *replica) bool { return r.issuer.isPending() })
}

// tokenIssuer gives a stopping replica's restartToken to the first eligible voter that answers a query.
type tokenIssuer struct {
	env   *environment
	log   *replicaLog
	peers *peerSet
	// stopReplica ends the replica's part in Raft if it returns true.
	stopReplica func() bool

	// timeoutTick ends the wait for a holder, and then the wait for its confirmation. It is 0 before start.
	timeoutTick int
	// holder is never replaced, even if it does not confirm the token. With two holders, the
	// replica could restart through one, commit, be rolled back, and restart through the other.
	holder      *peer
	token       restartToken
	isConfirmed bool
	// finalSync is the sequence number of the sync that makes the log durable up to token.Last.
	finalSync uint64
}

func (i *tokenIssuer) isPending() bool {
	return i.env.tickCount < i.timeoutTick && (!i.isConfirmed || !i.env.syncs.isComplete(i.finalSync))
}

// start skips an empty log, because only the observers can tell whether an empty group is new.
func (i *tokenIssuer) start() {
	if newest := &i.log.state.newestMembership; len(newest.Voters) > 1 && !newest.maySkipVoter() && !i.log.isEmpty() {
		i.startStep()
	}
}

func (i *tokenIssuer) startStep() {
	i.timeoutTick = i.env.tickCount + i.env.electionTicks
	i.sendRequests()
}

// sendRequests also runs on each tick, to repeat lost messages.
func (i *tokenIssuer) sendRequests() {
	switch {
	case !i.isPending():
	case i.holder == nil:
		for _, node := range removeNode(i.log.state.newestMembership.Voters, i.env.self) {
			i.peers.sendQuery(i.peers.get(node))
		}
	default:
		i.env.sendMessage(i.holder.node, i.log.state.shard, &tokenOffer{Cookie: i.holder.outgoingCookie, Token: i.token})
		i.peers.sendQuery(i.holder) // its report confirms the token
	}
}

// handleReport requires that no Ready is unhandled.
func (i *tokenIssuer) handleReport(sender *peer, message *report) {
	switch {
	case !i.isPending():
	case sender == i.holder:
		i.isConfirmed = i.isConfirmed || message.RestartToken != nil && *message.RestartToken == i.token
	case i.holder == nil && message.IsRecovered && canHoldToken(i.log, sender.node) && i.stopReplica():
		i.holder, i.finalSync = sender, i.env.syncs.requestSync()
		i.token = restartToken{
			Incarnation: i.peers.incarnation, Term: i.log.getTerm(),
			Last: i.log.memory.getLastPosition(), Membership: i.log.state.newestMembership.Position,
		}
		i.env.stats.RestartTokensIssued++
		i.startStep()
	}
}
