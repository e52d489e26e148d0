//go:build nextversion

package replication

import (
	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// nextHeartbeatFields is an example of a changed message. The previous release refuses a heartbeat that has it as malformed.
type nextHeartbeatFields struct{ Marker uint64 }

func makeNextHeartbeatFields(context *loop.Context) (fields nextHeartbeatFields) {
	if context.ClusterVersion >= clusterversion.Highest || seededbug.IsActive(seededbug.EarlyFormat) {
		fields.Marker = clusterversion.NextMessageMarker
	}
	return fields
}

// Code omits an unset field, and decodes both formats at any active version.
func (f *nextHeartbeatFields) Code(c *codec.Codec) {
	if c.IsAtEnd() {
		f.Marker = 0
	} else if c.IsDecoding() || f.Marker != 0 {
		codec.Fixed64(c, &f.Marker)
	}
}
