package transport

import (
	"errors"
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// ErrReplaced is the cause that Options.ReportFailure gets when a peer has accepted another process with this node's ID.
var ErrReplaced = errors.New("another process has the ID of this node")

// maxReplacedIncarnations is the number of a peer's replaced incarnations that stay refused.
const maxReplacedIncarnations = 256

// recordReplacement makes all lanes to peer refuse incarnation, which another process with that ID has replaced.
//
// The replaced process may still run, such as on a machine that was presumed dead. It lacks the votes and log
// entries that its successor has acknowledged, and only a start makes a node recover those.
func (t *Transport) recordReplacement(peer model.NodeID, incarnation uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isReplaced(peer, incarnation) {
		list := t.listReplacedIncarnations(peer)
		t.replacedIncarnations[peer].Store(new(append([]uint64{incarnation}, list[:min(len(list), maxReplacedIncarnations-1)]...)))
	}
}

func (t *Transport) listReplacedIncarnations(peer model.NodeID) []uint64 {
	if list := t.replacedIncarnations[peer].Load(); list != nil {
		return *list
	}
	return nil
}

func (t *Transport) isReplaced(peer model.NodeID, incarnation uint64) bool {
	return slices.Contains(t.listReplacedIncarnations(peer), incarnation)
}

// filterReplaced reports whether received concerns a replaced incarnation, in which case the link must not apply it.
func (l *link) filterReplaced(source *connection, received *packet) (isFiltered bool) {
	t := l.transport
	switch {
	case received.kind == kindReplaced:
		if received.destinationIncarnation == t.incarnation {
			t.options.ReportFailure(fmt.Errorf("%w: node %d has accepted it as node %d; run only one of the two", ErrReplaced, l.peer, t.options.Node))
		}
	case t.isReplaced(l.peer, received.sourceIncarnation):
		sendReply(source, packet{
			kind: kindReplaced, lane: l.lane, source: t.options.Node, destination: l.peer,
			sourceIncarnation: t.incarnation, destinationIncarnation: received.sourceIncarnation,
		})
	default:
		return false
	}
	return true
}
