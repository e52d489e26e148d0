package shard

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// The handlers of each message kind, by what must exist to handle it. A feature sets its own in FEATURE_handlers.go.
var (
	// setHandlers get a nil replica if this loop does not host the shard.
	setHandlers [wire.KindCount]func(s *Set, r *replica, from model.NodeID, envelope wire.Envelope) error
	// replicaHandlers also run on followers.
	replicaHandlers [wire.KindCount]func(r *replica, from model.NodeID, envelope wire.Envelope) error
	// tableHandlers run on a serving leader.
	tableHandlers [wire.KindCount]func(t *table, from model.NodeID, envelope wire.Envelope) error
)

// setTableHandler makes handle the handler of the messages of type T. It may retain them.
func setTableHandler[T any, M wire.MessagePointer[T]](handle func(t *table, message M)) {
	tableHandlers[M(new(T)).Kind()] = func(t *table, _ model.NodeID, envelope wire.Envelope) error {
		return wire.Handle(&t.env.buffers.codec, envelope.Payload, M(new(T)), func(message M) { handle(t, message) })
	}
}

// Deliver processes a message to a shard, or redirects it if this node does not serve the shard.
func (s *Set) Deliver(from model.NodeID, envelope wire.Envelope) error {
	shard := model.ShardID(envelope.Route)
	if int(shard) >= len(s.replicas) {
		return fmt.Errorf("message for shard %d of %d", shard, len(s.replicas))
	}
	s.loadWorkingSet(shard)
	r := s.replicas[shard]
	switch {
	case setHandlers[envelope.Kind] != nil:
		return setHandlers[envelope.Kind](s, r, from, envelope)
	case r != nil && r.table != nil && r.table.snapshots.tryDefer(from, envelope):
	case r != nil && replicaHandlers[envelope.Kind] != nil:
		return replicaHandlers[envelope.Kind](r, from, envelope)
	case r != nil && r.tryDeferForLease(from, envelope):
	case r != nil && envelope.Kind == wire.KindClaim && (r.opening != nil || r.isServing()):
		return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.Claim), r.receiveClaim)
	case r != nil && r.opening != nil:
		r.opening.deferMessage(from, envelope)
	case r != nil && r.table != nil && r.deferBehindLoad(deferredMessage{from, envelope}):
	case r != nil && r.isServing():
		return r.table.deliver(from, envelope)
	case r == nil || !r.deliverUnpin(envelope):
		s.redirect(from, envelope)
	}
	return nil
}

func (t *table) deliver(from model.NodeID, envelope wire.Envelope) error {
	if t.tryDeferBehindBlockedClaim(deferredMessage{from, envelope}) {
		return nil
	}
	handle := tableHandlers[envelope.Kind]
	if handle == nil {
		return fmt.Errorf("unknown message kind %d", envelope.Kind)
	}
	return handle(t, from, envelope)
}
