package credit

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// reassemblyTimeout without a fragment discards a message. Its link has then been reset, which repeats the request.
const reassemblyTimeout = time.Minute

type messageKey struct {
	from       model.NodeID
	sourceLoop uint8
	id         uint64
}

// partialMessage accepts fragments in any order, and more than once. It allocates only for bytes that have arrived,
// and so needs no size limit: the certificate of a cycle has none.
type partialMessage struct {
	dataByOffset  map[int][]byte
	totalBytes    int
	receivedBytes int
	expiryTimer   *timers.Timer
}

// addFragment takes a fragment from sourceLoop on node from. It returns the payload of its message once that is complete, and otherwise nil.
func (s *Links) addFragment(from model.NodeID, sourceLoop uint8, fragment *wire.Fragment) ([]byte, error) {
	key := messageKey{from, sourceLoop, fragment.MessageID}
	partial, totalBytes := s.partialMessages[key], fragment.MessageBytes
	if totalBytes < 0 || fragment.Offset < 0 || fragment.Offset > totalBytes-len(fragment.Data) ||
		partial != nil && partial.totalBytes != totalBytes {
		return nil, fmt.Errorf("fragment of %d bytes at offset %d does not fit a message of %d bytes", len(fragment.Data), fragment.Offset, totalBytes)
	}
	if partial == nil {
		partial = &partialMessage{dataByOffset: map[int][]byte{}, totalBytes: totalBytes}
		s.partialMessages[key] = partial
	}
	if _, exists := partial.dataByOffset[fragment.Offset]; !exists {
		partial.dataByOffset[fragment.Offset] = slices.Clone(fragment.Data)
		partial.receivedBytes += len(fragment.Data)
	}
	if partial.expiryTimer.Stop(); partial.receivedBytes < totalBytes {
		partial.expiryTimer = s.context.Schedule(reassemblyTimeout, func() { delete(s.partialMessages, key) })
		return nil, nil
	}
	delete(s.partialMessages, key)
	payload := make([]byte, totalBytes)
	for offset, data := range partial.dataByOffset {
		copy(payload[offset:], data)
	}
	return payload, nil
}
