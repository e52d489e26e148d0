package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxMainLaneRowBytes is the size of a reply's rows above which it must not delay locks, probes and heartbeats.
const maxMainLaneRowBytes = 16 << 10

// caller is the sender of a request that a wire.CallReply answers.
type caller struct {
	context *loop.Context
	node    model.NodeID
	route   wire.Route
	call    wire.CallID
}

func makeCaller(context *loop.Context, from model.NodeID, envelope wire.Envelope, call wire.CallID) caller {
	return caller{context: context, node: from, route: wire.Route(envelope.SourceLoop), call: call}
}

func (c caller) sendReply(reply wire.CallReply) {
	lane := wire.LaneMain
	if reply.Call = c.call; len(reply.Rows) > maxMainLaneRowBytes {
		lane = wire.LaneBulk
	}
	c.context.SendOnLane(c.node, lane, c.route, &reply)
}

func (c caller) sendStatus(status wire.CallStatus) { c.sendReply(wire.CallReply{Status: status}) }
