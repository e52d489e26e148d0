package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// relay tells a voter of a restart that it may have missed, because the restarted replica joined without its report. That voter
// may lead or campaign with a response that the replica has lost, and complete its quorum with the response of a witness.
// Each witness therefore sends it nothing but queries with the relay, until a report confirms one. spec/membership.pml models this.
type relay struct {
	Node model.NodeID
	// Incarnation is random if the sender does not know the latest one. The receiver then discards all responses of Node.
	Incarnation uint64
}

func (r *relay) Code(c *codec.Codec) {
	codec.Int(c, &r.Node)
	codec.Fixed64(c, &r.Incarnation)
}

// addRelay keeps one relay for each node, because incarnations have no order.
func (p *peerSet) addRelay(target model.NodeID, added relay) {
	if target == p.env.self || target == added.Node || seededbug.IsActive(seededbug.NoRelay) {
		return
	}
	receiver := p.get(target)
	switch index := slices.IndexFunc(receiver.relays, func(other relay) bool { return other.Node == added.Node }); {
	case index < 0:
		receiver.relays = append(receiver.relays, added)
	case receiver.relays[index] != added:
		receiver.relays[index].Incarnation = p.env.generateID()
	}
	p.sendQuery(receiver)
}

// relayIncarnation tells each of targets once of the current incarnation of restarted.
func (p *peerSet) relayIncarnation(restarted *peer, targets []model.NodeID) {
	for _, target := range targets {
		if !slices.Contains(restarted.relayTargets, target) {
			restarted.relayTargets = append(restarted.relayTargets, target)
			p.addRelay(target, relay{restarted.node, restarted.incarnation})
		}
	}
}

// relayUnheardVoters runs when this replica joins. Its earlier incarnation may have owed voters a relay for one of those.
func (p *peerSet) relayUnheardVoters(voters []model.NodeID) {
	for _, node := range p.unheardVoters {
		for _, target := range voters {
			p.addRelay(target, relay{node, p.env.generateID()})
		}
	}
}

// handleRelays has the effect of a query from each of the named incarnations.
func (r *replica) handleRelays(relays []relay) {
	for _, received := range relays {
		if received.Node != r.env.self && r.peers.get(received.Node).incarnation != received.Incarnation {
			r.replaceIncarnation(r.peers.get(received.Node), received.Incarnation)
			r.peers.sendQuery(r.peers.get(received.Node))
		}
	}
}

// updateRelays handles a report. Until this replica joins, it takes over the relays that its earlier incarnation may have owed for sender.
func (r *replica) updateRelays(sender *peer, message *report) {
	sender.relays = slices.DeleteFunc(sender.relays, func(sent relay) bool { return slices.Contains(message.QueryRelays, sent) })
	r.peers.unheardVoters = removeNode(r.peers.unheardVoters, sender.node)
	if r.phase == replicaQuerying {
		r.peers.relayIncarnation(sender, message.UnheardVoters)
	}
}
