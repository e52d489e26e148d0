package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
)

// txnProfile describes a transaction to shards, which use it to order waits and to choose and report victims.
type txnProfile struct {
	label string
	age   model.Timestamp
	// begin is the time of the first call, which a reserved ID predates. After a resume it is a lower bound.
	begin    model.Timestamp
	priority uint8
}
