package node

import (
	"context"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/server/eventloop"
	"github.com/edgechase/edgechase/internal/server/peercall"
)

// frameDemultiplexer is the transport's handler. It passes all frames but those of calls to the event loops.
type frameDemultiplexer struct {
	*eventloop.Group
	calls *peercall.Endpoint
}

func (d frameDemultiplexer) HandleFrame(peer model.NodeID, frame []byte) {
	if !d.calls.ConsumeFrame(peer, frame) {
		d.Group.HandleFrame(peer, frame)
	}
}

func (s *server) startPeerCalls(handler peercall.Handler) {
	s.peerCalls.Start(func(peer model.NodeID, frame []byte) {
		s.links.Send(peer, wire.LaneMain, frame)
		s.links.FlushLink(peer, wire.LaneMain)
	}, handler)
	s.addCleanup(s.peerCalls.Stop)
}

// CallPeer implements admin.Node.
func (s *server) CallPeer(ctx context.Context, peer model.NodeID, request []byte, onAcknowledged func()) ([]byte, error) {
	return s.peerCalls.Call(ctx, peer, request, onAcknowledged)
}
