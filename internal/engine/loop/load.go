package loop

// Load says how far an event loop is behind its input. Each level has the effects of the lower ones too.
type Load uint8

// The levels, from lowest to highest. Package admission defines a surge.
const (
	LoadNormal Load = iota
	// LoadQueued means that this loop's input waits now. Surges are delayed.
	LoadQueued
	// LoadExcessive means that a loop of this node has a standing queue. Lasting surges are refused.
	LoadExcessive
	// LoadSaturated means that refusing surges has not drained this loop's queue. All new transactions are refused.
	LoadSaturated
)
