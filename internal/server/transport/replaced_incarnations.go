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

// PeerIncarnations is what a node remembers of the processes with one peer's ID, also across its own restarts.
// The lists are immutable, and have the newest entry first.
type PeerIncarnations struct {
	// Accepted have exchanged packets with this node, and have no known successor.
	Accepted []uint64 `json:"accepted,omitempty"`
	Replaced []uint64 `json:"replaced,omitempty"`
}

// ListIncarnations returns the Options.StoredIncarnations for the node's next start.
func (t *Transport) ListIncarnations() map[model.NodeID]PeerIncarnations {
	listed := map[model.NodeID]PeerIncarnations{}
	for peer := range model.NodeID(len(t.peerIncarnations)) {
		if known := t.peerIncarnations[peer].Load(); known != nil {
			listed[peer] = *known
		}
	}
	return listed
}

func (t *Transport) loadStoredIncarnations() {
	for peer, stored := range t.options.StoredIncarnations {
		if peer <= model.MaxNodeID {
			t.setIncarnations(peer, stored)
		}
	}
}

// recordAcceptance requires that incarnation has addressed this node's own. It has therefore run after all
// that earlier runs of this node have accepted, and replaces those, as it would have without the restart.
func (t *Transport) recordAcceptance(peer model.NodeID, incarnation uint64) {
	for _, earlier := range t.options.StoredIncarnations[peer].Accepted {
		if earlier != incarnation {
			t.recordReplacement(peer, earlier)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known := t.getIncarnations(peer); !slices.Contains(known.Accepted, incarnation) && !t.isReplaced(peer, incarnation) {
		known.Accepted = prependIncarnation(known.Accepted, incarnation)
		t.setIncarnations(peer, known)
	}
}

// recordReplacement makes all lanes to peer refuse incarnation, which another process with that ID has replaced.
//
// The replaced process may still run, such as on a machine that was presumed dead. It lacks the votes and log
// entries that its successor has acknowledged, and only a start makes a node recover those.
func (t *Transport) recordReplacement(peer model.NodeID, incarnation uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isReplaced(peer, incarnation) {
		known := t.getIncarnations(peer)
		t.setIncarnations(peer, PeerIncarnations{
			Accepted: slices.DeleteFunc(slices.Clone(known.Accepted), func(accepted uint64) bool { return accepted == incarnation }),
			Replaced: prependIncarnation(known.Replaced, incarnation),
		})
	}
}

func prependIncarnation(list []uint64, incarnation uint64) []uint64 {
	return append([]uint64{incarnation}, list[:min(len(list), maxReplacedIncarnations-1)]...)
}

func (t *Transport) getIncarnations(peer model.NodeID) PeerIncarnations {
	if known := t.peerIncarnations[peer].Load(); known != nil {
		return *known
	}
	return PeerIncarnations{}
}

func (t *Transport) setIncarnations(peer model.NodeID, known PeerIncarnations) {
	t.peerIncarnations[peer].Store(&known)
	t.options.IncarnationChanges.Notify()
}

func (t *Transport) isReplaced(peer model.NodeID, incarnation uint64) bool {
	return slices.Contains(t.getIncarnations(peer).Replaced, incarnation)
}

// filterReplaced reports whether received concerns a replaced incarnation, in which case the link must not apply it.
func (l *link) filterReplaced(source *connection, received *packet) (isFiltered bool) {
	t := l.transport
	switch {
	case received.kind == kindReplaced:
		if received.destinationIncarnation == t.incarnation {
			l.reportReplacement()
		}
	case t.isReplaced(l.peer, received.sourceIncarnation):
		sendReply(source, packet{
			kind: kindReplaced, lane: l.lane, source: t.options.Node, destination: l.peer,
			sourceIncarnation: t.incarnation, destinationIncarnation: received.sourceIncarnation,
		})
	default:
		return l.filterConcurrentProcess(source, received)
	}
	return true
}

// filterConcurrentProcess reports whether received acknowledges frames of another process with this node's ID, and is not from
// firstAcceptedIncarnation. If its sender started during this run, those frames are not a predecessor's, so this process
// is replaced. It must not answer with kindIncarnation: a sender with an empty directory would take it for a restart.
func (l *link) filterConcurrentProcess(source *connection, received *packet) (isFiltered bool) {
	if received.destinationIncarnation == l.transport.incarnation || received.acknowledged == 0 {
		return false
	}
	l.mutex.Lock()
	isFiltered = l.firstAcceptedIncarnation != 0 && l.firstAcceptedIncarnation != received.sourceIncarnation
	isCurrent := received.sourceIncarnation == l.peerIncarnation
	if isFiltered && !isCurrent { // It may be a late packet of an earlier incarnation; see exchangeIncarnations.
		sendReply(source, l.makePacket(kindPoll))
	}
	l.mutex.Unlock()
	if isFiltered && isCurrent {
		l.reportReplacement()
	}
	return isFiltered
}

func (l *link) reportReplacement() {
	options := &l.transport.options
	options.ReportFailure(fmt.Errorf("%w: node %d has accepted it as node %d; run only one of the two", ErrReplaced, l.peer, options.Node))
}
