//go:build !nextversion

package replication

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// nextHeartbeatFields has content only in the test build of the next release; see next_version.go.
type nextHeartbeatFields struct{}

func makeNextHeartbeatFields(*loop.Context) nextHeartbeatFields { return nextHeartbeatFields{} }

func (*nextHeartbeatFields) Code(*codec.Codec) {}
