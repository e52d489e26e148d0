package credit

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	testRoute   wire.Route = 7
	testTimeout            = time.Second
)

// linkPair is a sender on node 1 and a receiver on node 2.
type linkPair struct {
	*testing.T
	sender, receiver *Links
	link             *Link
	// delivered has the first byte of each complete message.
	delivered []byte
}

func newLinkPair(t *testing.T) *linkPair {
	p := &linkPair{T: t, sender: NewLinks(newTestContext(), testTimeout), receiver: NewLinks(newTestContext(), testTimeout)}
	p.receiver.context.Node, p.link = 2, p.sender.Get(2)
	return p
}

// sendMessage sends byteCount bytes that all equal id.
func (p *linkPair) sendMessage(route wire.Route, traffic Traffic, id byte, byteCount int) (isDelayed bool) {
	return p.link.Send(route, traffic, &wire.Encoded{PayloadKind: wire.KindLockReply, Payload: bytes.Repeat([]byte{id}, byteCount)}, byteCount)
}

func (p *linkPair) takeOutput(source *Links) (envelopes []wire.Envelope) {
	source.Flush()
	source.context.DrainFrames(func(_ model.NodeID, _ wire.Lane, frame []byte) {
		var err error
		_, envelopes, err = wire.ParseFrame(slices.Clone(frame), nil)
		require.NoError(p, err)
	})
	return envelopes
}

func (p *linkPair) recordMessage(_ model.NodeID, envelope wire.Envelope) error {
	require.Equal(p, len(envelope.Payload), bytes.Count(envelope.Payload, envelope.Payload[:1]))
	p.delivered = append(p.delivered, envelope.Payload[0])
	return nil
}

func (p *linkPair) deliverEnvelopes(from model.NodeID, target *Links, envelopes []wire.Envelope) {
	for _, envelope := range envelopes {
		if envelope.Kind == wire.KindLockReply {
			require.NoError(p, p.recordMessage(from, envelope))
		} else {
			require.NoError(p, target.Deliver(from, envelope, p.recordMessage))
		}
	}
}

func (p *linkPair) runRoundTrips(count int) {
	for range count {
		p.sender.context.SetTime(p.sender.context.Now()+time.Millisecond, 1)
		p.deliverEnvelopes(1, p.receiver, p.takeOutput(p.sender))
		p.deliverEnvelopes(2, p.sender, p.takeOutput(p.receiver))
	}
}

func TestSmallMessagesOvertakeFragmentsExceptAppendsOfTheSameShard(t *testing.T) {
	p := newLinkPair(t)
	require.True(t, p.sendMessage(testRoute, Foreground, 'a', model.MaxValueBytes))
	require.True(t, p.sendMessage(testRoute, Foreground, 'b', 100))
	require.False(t, p.sendMessage(testRoute+1, Foreground, 'c', 100))
	require.False(t, p.sendMessage(testRoute, Values, 'd', 100))
	require.True(t, p.link.FindTransferLimit(Foreground, model.MaxValueBytes).IsReached())
	require.False(t, p.link.FindTransferLimit(Values, model.MaxValueBytes).IsReached())
	p.runRoundTrips(1)
	require.Equal(t, "cd", string(p.delivered))
	require.True(t, p.link.IsTransferringAppend())
	p.runRoundTrips(200)
	require.Equal(t, "cdab", string(p.delivered))
	require.False(t, p.link.IsTransferringAppend())
}

func TestFlushSendsOnlyItsOwnTransfersWithoutCredit(t *testing.T) {
	p := newLinkPair(t)
	p.sendMessage(testRoute, Values, 'a', model.MaxValueBytes)
	p.sendMessage(testRoute+1, CatchUp, 'b', model.MaxValueBytes)
	p.sendMessage(testRoute, Foreground, 'c', model.MaxValueBytes)
	p.sendMessage(testRoute, Foreground, 'd', 100)
	p.link.FlushAppends(testRoute)
	p.runRoundTrips(1)
	require.Equal(t, "cd", string(p.delivered))
	p.link.FlushValues(testRoute)
	p.runRoundTrips(1)
	require.Equal(t, "cda", string(p.delivered))
	p.runRoundTrips(200)
	require.Equal(t, "cdab", string(p.delivered))
}

func TestTransferToAFailedNodeEndsAfterOneTimeout(t *testing.T) {
	p := newLinkPair(t)
	p.sendMessage(testRoute, Values, 'a', model.MaxValueBytes)
	p.takeOutput(p.sender)
	require.False(t, p.link.CanSend(100))
	p.sender.context.SetTime(testTimeout, 1)
	p.sender.context.RunTimers()
	p.takeOutput(p.sender)
	require.Empty(t, p.link.fragmenter.transfers)
}

func TestReassemblyAcceptsAnyOrderAndDiscardsAnIncompleteMessage(t *testing.T) {
	p := newLinkPair(t)
	p.sendMessage(testRoute, Values, 'a', model.MaxValueBytes)
	envelopes := p.takeOutput(p.sender)
	p.link.FlushValues(testRoute)
	envelopes = append(envelopes, p.takeOutput(p.sender)...)
	p.deliverEnvelopes(1, p.receiver, slices.Concat(envelopes[1:], envelopes[1:]))
	require.Empty(t, p.delivered)
	p.deliverEnvelopes(1, p.receiver, slices.Concat(envelopes[:1], envelopes[:1]))
	require.Equal(t, "a", string(p.delivered))

	require.Len(t, p.receiver.partialMessages, 1)
	p.receiver.context.SetTime(reassemblyTimeout, 1)
	p.receiver.context.RunTimers()
	require.Empty(t, p.receiver.partialMessages)
}

func TestMessageOfAnySizeIsReassembled(t *testing.T) {
	p := newLinkPair(t)
	p.sendMessage(testRoute, Foreground, 'a', 3*model.MaxMessageBytes)
	p.link.FlushAppends(testRoute)
	p.runRoundTrips(1)
	require.Equal(t, "a", string(p.delivered))
}

func TestFragmentDoesNotAllocateTheSizeThatItDeclares(t *testing.T) {
	p, fragment := newLinkPair(t), wire.Fragment{MessageBytes: 1 << 60, Offset: 1 << 59, Data: []byte{0}}
	require.NoError(t, p.receiver.Deliver(1, wire.Envelope{Kind: wire.KindFragment, Payload: codec.Marshal(&fragment)}, p.recordMessage))
	require.Empty(t, p.delivered)
}

func TestFragmentOutsideItsMessageIsRefused(t *testing.T) {
	p := newLinkPair(t)
	for _, fragment := range []wire.Fragment{
		{MessageBytes: -1}, {MessageBytes: 1, Offset: -1}, {MessageBytes: 1, Offset: 1, Data: []byte{0}},
	} {
		require.Error(t, p.receiver.Deliver(1, wire.Envelope{Kind: wire.KindFragment, Payload: codec.Marshal(&fragment)}, p.recordMessage))
	}
}
