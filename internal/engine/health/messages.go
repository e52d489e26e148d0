package health

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	kindProbe = wire.FirstHealthKind + iota
	kindProbeReply
	kindTransfer
	kindLoopSample
	kindStatusUpdate
	kindPermitRequest
	kindPermitReply
	kindAvoidedPeer
	kindRoundTripUpdate
)

// delays has one value for each Signal. 0 means that it is not measured.
type delays [loadedDiskBandwidth + 1]time.Duration

// throughput is the work of a node per tick.
type throughput struct {
	// MessageBytes includes the node's messages to itself, so it also follows its CPU time and its replies to clients.
	MessageBytes int64
	FrameCount   int64
	LogBytes     int64
	// isLinkLimited means that the node has delayed transactions for a link in the last second.
	// hasFullLink means that this has been so for most of the last seconds. Neither is sent.
	isLinkLimited, hasFullLink bool
}

// getBytes returns the work that affects signal.
func (t throughput) getBytes(signal Signal) int64 {
	if signal == SyncLatency || signal == DiskBandwidth || signal == Lag || signal == loadedDiskBandwidth {
		return t.LogBytes
	}
	return t.MessageBytes
}

// hasManyMoreFrames shows a leader among followers in a large cluster, where a few bytes take a packet each.
func (t throughput) hasManyMoreFrames(other throughput) bool {
	return t.FrameCount > 2*other.FrameCount+minBusyFrames
}

// report is what a peer contributes to the score of its receiver.
type report struct {
	// RoundTrip and Flapping are the sender's measurements of the receiver.
	RoundTrip, Flapping time.Duration
	// References has the same for the sender's other peers, and the sender's own values of the remaining signals.
	References delays
	Throughput throughput
}

// probe is sent to each peer on every tick.
type probe struct {
	Reply probeReply
	// IsSelected asks the receiver to probe the sender too. IsCongested asks it to run its benchmarks.
	IsSelected, IsCongested bool
	// NeedsDiskReference asks it for its DiskBandwidth.
	NeedsDiskReference bool
	Status             Status
	Report             report
}

func (*probe) Kind() wire.Kind { return kindProbe }

func (m *probe) Code(c *codec.Codec) {
	m.Reply.Code(c)
	codec.Bool(c, &m.IsSelected)
	codec.Bool(c, &m.IsCongested)
	codec.Bool(c, &m.NeedsDiskReference)
	m.Status.Code(c)
	codec.Int(c, &m.Report.RoundTrip)
	codec.Int(c, &m.Report.Flapping)
	for signal := range m.Report.References {
		codec.Int(c, &m.Report.References[signal])
	}
	codec.Int(c, &m.Report.Throughput.MessageBytes)
	codec.Int(c, &m.Report.Throughput.FrameCount)
	codec.Int(c, &m.Report.Throughput.LogBytes)
}

type probeReply struct {
	SendTime time.Duration
	SendTick int
}

func (*probeReply) Kind() wire.Kind { return kindProbeReply }

func (m *probeReply) Code(c *codec.Codec) {
	codec.Int(c, &m.SendTime)
	codec.Int(c, &m.SendTick)
}

// transfer is one step of the link's benchmark. Its receiver returns it.
type transfer struct {
	SendTime   time.Duration
	IsReturned bool
	Padding    []byte
}

func (*transfer) Kind() wire.Kind { return kindTransfer }

func (m *transfer) Code(c *codec.Codec) {
	codec.Int(c, &m.SendTime)
	codec.Bool(c, &m.IsReturned)
	codec.Remainder(c, &m.Padding)
}

// loopSample tells a node's monitor about the last tick of one of its event loops.
type loopSample struct {
	loop.Usage
	SyncLatency time.Duration
	// StallTime is the age of the event log's oldest pending sync. That of the Raft log says nothing, since one large batch can take seconds.
	StallTime time.Duration
	Lag       time.Duration
	RaftPeers []model.NodeID
}

func (*loopSample) Kind() wire.Kind { return kindLoopSample }

func (m *loopSample) Code(c *codec.Codec) {
	codec.Int(c, &m.SyncLatency)
	codec.Int(c, &m.StallTime)
	codec.Int(c, &m.Lag)
	codec.Int(c, &m.FrameCount)
	codec.Int(c, &m.MessageBytes)
	codec.Bool(c, &m.IsCongested)
	codec.Bool(c, &m.IsLinkCongested)
	codec.Slice(c, &m.RaftPeers, codec.Int)
}

// statusUpdate goes from a node's monitor to all its event loops.
type statusUpdate struct{ Status }

func (*statusUpdate) Kind() wire.Kind { return kindStatusUpdate }

// avoidedPeer goes from a node's monitor to all its event loops when a peer has become Avoided.
type avoidedPeer struct{ Node model.NodeID }

func (*avoidedPeer) Kind() wire.Kind { return kindAvoidedPeer }

func (m *avoidedPeer) Code(c *codec.Codec) { codec.Int(c, &m.Node) }

// roundTripUpdate goes from a node's monitor to all its event loops.
type roundTripUpdate struct{ RoundTrip time.Duration }

func (*roundTripUpdate) Kind() wire.Kind { return kindRoundTripUpdate }

func (m *roundTripUpdate) Code(c *codec.Codec) { codec.Int(c, &m.RoundTrip) }

// permitRequest asks whether its sender may be avoided. IsRecovered means that only its probation keeps it slow.
type permitRequest struct{ IsRecovered bool }

func (*permitRequest) Kind() wire.Kind { return kindPermitRequest }

func (m *permitRequest) Code(c *codec.Codec) { codec.Bool(c, &m.IsRecovered) }

type permitReply struct{ IsGranted bool }

func (*permitReply) Kind() wire.Kind { return kindPermitReply }

func (m *permitReply) Code(c *codec.Codec) { codec.Bool(c, &m.IsGranted) }
