package credit

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// reassemblyTimeout without a fragment discards a message. Its link has then been reset, which repeats the request.
	reassemblyTimeout = time.Minute
	// maxReassembledBytes exceeds any message, and bounds the allocation for a malformed fragment.
	maxReassembledBytes = 2 * model.MaxMessageBytes
)

type messageKey struct {
	from       model.NodeID
	sourceLoop uint8
	id         uint64
}

// partialMessage accepts fragments in any order, and more than once.
type partialMessage struct {
	payload       []byte
	hasOffset     map[int]bool
	receivedBytes int
	expiryTimer   *timers.Timer
}

// addFragment takes a fragment from sourceLoop on node from. It returns the payload of its message once that is complete, and otherwise nil.
func (s *Links) addFragment(from model.NodeID, sourceLoop uint8, fragment *wire.Fragment) ([]byte, error) {
	key := messageKey{from, sourceLoop, fragment.MessageID}
	partial, totalBytes := s.partialMessages[key], fragment.MessageBytes
	if uint(totalBytes) > maxReassembledBytes || fragment.Offset < 0 || fragment.Offset > totalBytes-len(fragment.Data) ||
		partial != nil && len(partial.payload) != totalBytes {
		return nil, fmt.Errorf("fragment of %d bytes at offset %d does not fit a message of %d bytes", len(fragment.Data), fragment.Offset, totalBytes)
	}
	if partial == nil {
		partial = &partialMessage{payload: make([]byte, totalBytes), hasOffset: map[int]bool{}}
		s.partialMessages[key] = partial
	}
	if !partial.hasOffset[fragment.Offset] {
		partial.hasOffset[fragment.Offset] = true
		partial.receivedBytes += copy(partial.payload[fragment.Offset:], fragment.Data)
	}
	if partial.expiryTimer.Stop(); partial.receivedBytes < totalBytes {
		partial.expiryTimer = s.context.Schedule(reassemblyTimeout, func() { delete(s.partialMessages, key) })
		return nil, nil
	}
	delete(s.partialMessages, key)
	return partial.payload, nil
}
