package deadlock

import "github.com/edgechase/edgechase/internal/base/codec"

// Hint summarizes the path of a probe, so that the shard of a cycle's last edge can predict the cycle before
// the probe returns. It starts the victim's fences then, and sends the probe straight to its origin.
//
// A Hint never declares a cycle or pins an edge. A stale one costs two messages, or a fence on a transaction
// that survives. It is opaque and immutable. See journal/cycle-hops.md.
type Hint struct {
	// initiator is the wait that launched the probe. It waits, directly or not, for the transaction that the probe reaches.
	initiator waitLocation
	// victim is the first in the victim order among initiator and the members of the path.
	victim member
	// victimShards is the whole Wait.HeldShards of victim, or nil. A fence with a part of that list would lift too early.
	victimShards       []ShardID
	areFencesRequested bool
}

// cyclePredictor makes and follows Hints.
type cyclePredictor struct {
	env            *environment
	graph          *lockGraph
	probes         *probeSender
	fenceRequester *fenceRequester
}

// startHint returns the Hint for a probe that wait launches, or nil if wait cannot be in a cycle.
func (p *cyclePredictor) startHint(wait *waitState) *Hint {
	if len(wait.HeldShards) == 0 || !wait.isPending() {
		return nil
	}
	initiator := p.graph.describeMember(wait).waitLocation
	received := wait.Hint
	wait.Hint = nil
	if received == nil || !p.graph.hasConflict(wait, received.initiator.wait.Txn) {
		return p.makeHint(initiator, wait)
	}
	hint := *p.extendHint(received, wait)
	hint.initiator = initiator
	return &hint
}

func (p *cyclePredictor) makeHint(initiator waitLocation, victim *waitState) *Hint {
	hint := &Hint{initiator: initiator, victim: p.graph.describeMember(victim)}
	if count := len(victim.HeldShards); count > 1 && count <= maxPeerFences {
		hint.victimShards = victim.HeldShards
	}
	return hint
}

// extendHint returns the Hint of a path that continues through wait, and prepares the resolution of the cycle that
// wait closes with it, if any. hint may be nil.
func (p *cyclePredictor) extendHint(hint *Hint, wait *waitState) *Hint {
	if hint == nil {
		return nil
	}
	if compareMembers(p.graph.describeMember(wait), hint.victim) < 0 {
		hint = p.makeHint(hint.initiator, wait)
	}
	if !p.graph.hasConflict(wait, hint.initiator.wait.Txn) {
		return hint
	}
	// An existing entry must stay: RepairShard needs it for the probes that were sent there.
	if _, isCached := p.probes.locations.entries[hint.initiator.wait.Txn]; !isCached && hint.initiator.shard != p.env.shard {
		p.probes.addLocation(&hint.initiator)
	}
	if hint.areFencesRequested || len(hint.victimShards) == 0 {
		return hint
	}
	if hint.victim.shard != p.env.shard {
		p.fenceRequester.sendFenceRequests(hint.victim.waitLocation, hint.victimShards, nil, bulkFlag{})
	} else if victim := p.graph.findWait(hint.victim.wait); victim != nil {
		p.fenceRequester.requestFences(victim, bulkFlag{})
	}
	return &Hint{initiator: hint.initiator, victim: hint.victim, areFencesRequested: true}
}

// getFencedWait returns the wait whose fences have been requested, or the zero WaitID. h may be nil.
func (h *Hint) getFencedWait() WaitID {
	if h == nil || !h.areFencesRequested {
		return WaitID{}
	}
	return h.victim.wait
}

// AppendBinary appends the encoding of the hint to buffer.
func (h *Hint) AppendBinary(buffer []byte) ([]byte, error) {
	return new(codec.Codec).Append(buffer, h), nil
}

// UnmarshalBinary decodes the output of AppendBinary. It does not retain data.
func (h *Hint) UnmarshalBinary(data []byte) error { return codec.Unmarshal(data, h) }

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (h *Hint) Code(c *codec.Codec) {
	isInitiatorVictim := h.initiator == h.victim.waitLocation
	codeFlags(c, &isInitiatorVictim, &h.areFencesRequested)
	codeMember(c, &h.victim)
	if !isInitiatorVictim {
		h.initiator.code(c)
	} else if c.IsDecoding() {
		h.initiator = h.victim.waitLocation
	}
	codec.Slice(c, &h.victimShards, codec.Int)
}
