package sim

import (
	"strings"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
)

// handleEncodedCall passes session a copy of call whose bytes are then released, as the gateway does.
func handleEncodedCall(session *coordinator.Session, call *pb.Call) {
	encoded, decoded := bufferpool.Allocate(call.SizeVT()), new(pb.Call)
	_, _ = call.MarshalToSizedBufferVT(encoded) // It cannot fail with a buffer of that size.
	_ = decoded.UnmarshalVTUnsafe(encoded)
	decoded.Label = strings.Clone(decoded.Label)
	session.HandleCall(decoded)
	bufferpool.Release(encoded)
}
