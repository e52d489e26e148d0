package waitgraph

// Chain says how a chain of single-holder rows is attached to the group of members.
type Chain string

// Chain attachments.
const (
	ChainNone Chain = "none"
	// ChainUpstream waits for the group.
	ChainUpstream Chain = "upstream"
	// ChainDownstream makes the group wait for it, and ends at a member that waits for nothing.
	ChainDownstream Chain = "downstream"
	// ChainClosed leads from the group back to it.
	ChainClosed Chain = "closed"
)

// Spec selects a graph. Size must be at least 2, and Width, Degree and the length of a chain at least 1.
type Spec struct {
	Shape Shape `json:"shape"`
	// Size is the number of members outside the chain. Each Shape defines Width and Degree.
	Size   int `json:"size"`
	Width  int `json:"width"`
	Degree int `json:"degree"`
	// IsAcyclic removes the requests for rows below a held row. Upgrades and a closed chain can still form cycles.
	IsAcyclic bool `json:"acyclic"`
	// UpgradePercent of the members request a row that they hold.
	UpgradePercent int `json:"upgrade_percent"`
	// SharedPercent of the other requests are shared, so only queue order blocks them.
	SharedPercent int   `json:"shared_percent"`
	Chain         Chain `json:"chain"`
	ChainLength   int   `json:"chain_length"`
}
