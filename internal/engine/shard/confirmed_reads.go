package shard

// runWhenConfirmed calls sendReply once a quorum has shown that no later leader existed at the time of this call.
// A reply that vouches for rows without a Raft entry needs that, because a lease is only as good as the clocks.
func (p *proposer) runWhenConfirmed(sendReply func()) {
	if p.group.ConfirmLeadership(sendReply) {
		sendReply()
	}
}
