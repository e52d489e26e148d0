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
