// Package credit keeps the queues of disks and links short, so that fences, pins and heartbeats do not wait behind row values.
//
// A Window bounds the bytes that one event loop has in flight toward one node, and follows their measured delay.
// Work without credit waits in a Queue, where it can be overtaken. docs/flow-control.md gives an overview.
package credit

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Resource is the reason for a lack of credit.
type Resource uint8

// Values of Resource.
const (
	ResourceDisk Resource = iota
	ResourceLink
	// ResourceDebt is a backlog of checkpoints or compactions.
	ResourceDebt
	// ResourceFollowerLag is a follower that has used up its LagBudget.
	ResourceFollowerLag
)

// String returns the name that metrics and status use.
func (r Resource) String() string { return [...]string{"disk", "link", "debt", "follower_lag"}[r] }

// Limit names the resource that has no credit. The zero value means that there is credit.
type Limit struct {
	Node     model.NodeID
	Resource Resource
}

// IsReached reports whether credit is lacking.
func (l Limit) IsReached() bool { return l.Node != 0 }

func (l Limit) getMarkCause() wire.MarkCause {
	if l.Resource == ResourceLink {
		return wire.CauseLink
	}
	return wire.CauseDisk
}
