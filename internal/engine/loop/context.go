// Package loop gives the state machines of one event loop their time, timers,
// random numbers and outgoing messages. It does no I/O and starts no goroutine,
// so a server and a simulator drive it alike, through package scheduler.
package loop

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Context is owned by one event loop. Set the exported fields before first use.
type Context struct {
	Node      model.NodeID
	LoopIndex int
	LoopCount int
	// RoutePeriod, unless 0, shifts the mapping of routes to loops by one loop every RoutePeriod routes.
	RoutePeriod int
	Random      *rand.Rand
	Logger      *slog.Logger
	// ObserveProbe is nil except in the simulator; see deadlock.Options.
	ObserveProbe func(deadlock.ProbePath)
	// NeedsEarlyFlush is set by an input whose urgent work continues in the engine's Flush.
	NeedsEarlyFlush bool
	// IsDeliveringBulk is set during the delivery of bulk messages, whose consequences must not overtake other input either.
	IsDeliveringBulk bool
	// InputDelay is how long the oldest unprocessed message had waited when the current round of input began.
	InputDelay time.Duration
	// TypicalDelay is a moving average of the delay of messages and calls, over about 16 rounds.
	TypicalDelay time.Duration
	// CPUWait is how long a thread of the process has recently waited for a core each time that it woke.
	CPUWait time.Duration
	// LacksCores reports that other threads of this machine cause a notable CPUWait.
	LacksCores bool
	CPUUsage   CPUUsage
	// BusyTime is how long the finished iterations took, including their waits for a core.
	BusyTime time.Duration
	// OtherDelay is the longest of the delays of client calls, of the detector's queued messages, and NetworkDelay.
	OtherDelay time.Duration
	// NetworkDelay is how long this node's packets wait outside the process. It also delays wire.LaneControl.
	NetworkDelay time.Duration
	// ClusterHistory identifies the cluster history of all shards that this loop leads or has a route to, or is 0 if there is none yet.
	ClusterHistory uint64
	// ClusterVersion is the active one, and changes only with the time. It selects the formats that this loop writes, and never
	// how it reads a message or applies a command: other nodes activate a version earlier or later.
	ClusterVersion clusterversion.Version
	// Incarnation names this run of the node in the IDs of its transactions. If it is 0, each loop draws its own.
	Incarnation uint32
	// StartDelay is that of the oldest DeferStart. It is not part of QueueDelay, because other loops' transactions do not meet it.
	StartDelay time.Duration
	// GetAdmissionDelay, unless nil, returns for how long admission has delayed the next transaction for lack of this node's CPU time.
	GetAdmissionDelay func() time.Duration
	// HasBacklog is set while other work waits for this loop. A new transaction must then begin through DeferStart.
	HasBacklog bool
	// DeferStart runs start after the earlier ones, with the lowest priority.
	DeferStart func(start func())
	// RunInBackground runs work outside the loop, and then done on it. work must use nothing that the loop can change.
	RunInBackground func(work, done func())
	// IsRestatingTables is set while the event log has only a part of a lock table. A sync would make that durable.
	IsRestatingTables bool
	// WriteSpillFile moves data that exceeds a memory budget to the disk.
	WriteSpillFile SpillWriter
	Usage          Usage
	Buffers        bufferpool.Cache

	clock
	timers timers.Queue

	codec  codec.Codec
	frames [][]byte // indexed by findFrame
	// dirtyFrames and urgentFrames index frames. They may repeat an index, or name a drained frame.
	dirtyFrames, urgentFrames []int
	releaseTimer              *timers.Timer
}

// CPUUsage describes the process in the last few hundred milliseconds.
type CPUUsage struct {
	// Demand is the time that its threads ran or lost to a hypervisor, as a share of the time of CoreCount cores.
	// It omits their waits in the run queue, which vary tenfold with the phases of the collector.
	Demand    float64
	CoreCount float64
	// StolenShare is the part of the cores' working time that a hypervisor took.
	StolenShare float64
}

// Usage describes a loop's work since package health last reset it.
type Usage struct {
	// MessageBytes were sent, or received from other nodes. The messages of package health do not count.
	MessageBytes int64
	// FrameCount frames began with such a message to another node.
	FrameCount int64
	// IsCongested means that a transaction was marked for a disk or a link, and IsLinkCongested for a link.
	IsCongested, IsLinkCongested bool
}

// QueueDelay returns how long input waits for this loop.
func (c *Context) QueueDelay() time.Duration { return max(c.InputDelay, c.OtherDelay) }

// GetCPUDelay returns the time that a message or a sync may lose on this node for lack of CPU time. It passes about
// four goroutines, and each may wait for a core. No disk or link is the cause, so no smaller window would save that time.
func (c *Context) GetCPUDelay() time.Duration {
	const hostPauseTime = 50 * time.Millisecond // A hypervisor also stops the threads of the kernel and of an overlay network.
	if c.IsLimitedByPackets() {
		return c.InputDelay + 4*c.CPUWait
	}
	return c.InputDelay + 4*c.CPUWait + time.Duration(c.CPUUsage.StolenShare*float64(hostPauseTime))
}

// IsLimitedByPackets reports a machine so small that its packets saturate it before its loop does. Their delay is then a queue that windows shorten.
func (c *Context) IsLimitedByPackets() bool { return c.LoopCount == 1 }

// Schedule runs callback on this loop after delay, which must be positive.
func (c *Context) Schedule(delay time.Duration, callback func()) *timers.Timer {
	return c.timers.Schedule(c.now+delay, callback)
}

// SchedulePeriodic runs callback at each multiple of interval, so that periodic
// work shares wake-ups. Periods missed during a pause are skipped.
func (c *Context) SchedulePeriodic(interval time.Duration, callback func()) {
	c.Schedule(interval-c.now%interval, func() {
		c.SchedulePeriodic(interval, callback)
		callback()
	})
}

// RunTimers runs the callbacks that are due.
func (c *Context) RunTimers() { c.timers.Run(c.now) }

// GetNextDeadline returns the monotonic time at which RunTimers next has work.
func (c *Context) GetNextDeadline() time.Duration { return c.timers.GetNextDeadline() }

// Send encodes message for node on the main lane. It does not retain message.
func (c *Context) Send(node model.NodeID, route wire.Route, message wire.Message) {
	c.SendOnLane(node, wire.LaneMain, route, message)
}

// SendOnLane is Send on the given lane. It returns the encoded size in bytes.
func (c *Context) SendOnLane(node model.NodeID, lane wire.Lane, route wire.Route, message wire.Message) int {
	if node == 0 || node > model.MaxNodeID {
		return 0
	}
	index := c.findFrame(node, lane, route)
	if index >= len(c.frames) {
		c.frames = append(c.frames, make([][]byte, index+1-len(c.frames))...)
	}
	frame := c.frames[index]
	if len(frame) == 0 {
		frame = append(frame, make([]byte, wire.FrameHeaderBytes)...)
		c.dirtyFrames = append(c.dirtyFrames, index)
	}
	c.frames[index] = wire.AppendEnvelope(frame, &c.codec, route, uint8(c.LoopIndex), message)
	sent := wire.Envelope{Kind: message.Kind(), Payload: c.frames[index][len(frame)+wire.EnvelopeHeaderBytes:]}
	if sent.IsUrgent() || index == ownFrameIndex && len(frame) == wire.FrameHeaderBytes {
		c.urgentFrames = append(c.urgentFrames, index)
	}
	sizeBytes := len(c.frames[index]) - len(frame)
	if !sent.Kind.IsHealth() {
		c.Usage.MessageBytes += int64(sizeBytes)
		if len(frame) == wire.FrameHeaderBytes && node != c.Node {
			c.Usage.FrameCount++
		}
	}
	return sizeBytes
}

// ownFrameIndex is that of wire.LaneMain to node 0, which does not exist. Its frame has the messages of a loop to itself, and is always urgent.
// A call to a shard on the coordinator's loop thus ends in the round in which it began, and wakes no other loop.
const ownFrameIndex = int(wire.LaneMain)

// findFrame puts a message for all loops of this node into the own frame, so that it keeps its order with the others there.
func (c *Context) findFrame(node model.NodeID, lane wire.Lane, route wire.Route) (index int) {
	if node == c.Node && lane == wire.LaneMain && (route == wire.RouteAllLoops || c.FindLoop(route) == c.LoopIndex) {
		return ownFrameIndex
	}
	return int(node)*int(wire.LaneCount) + int(lane)
}

// SendToCoordinator sends message to the event loop that runs coordinator.
// It returns the encoded size in bytes.
func (c *Context) SendToCoordinator(coordinator uint32, message wire.Message) int {
	node, loopIndex := model.SplitCoordinatorID(coordinator)
	return c.SendOnLane(node, wire.LaneMain, wire.Route(loopIndex), message)
}

// A destination keeps a buffer above maxRetainedFrameBytes for at most largeFrameLifetime. Without that time, each large value would allocate one.
const (
	maxRetainedFrameBytes = 1 << 20
	largeFrameLifetime    = time.Second
)

// FrameSender sends frame to node. It must copy what it keeps.
type FrameSender func(node model.NodeID, lane wire.Lane, frame []byte)

// DrainFrames passes each pending frame to send.
func (c *Context) DrainFrames(send FrameSender) {
	c.sendFrames(c.dirtyFrames, send)
	c.dirtyFrames, c.urgentFrames = c.dirtyFrames[:0], c.urgentFrames[:0]
}

// DrainUrgentFrames is DrainFrames for only the frames with an urgent message. They also
// contain the earlier messages to the same loop, so no message overtakes another.
func (c *Context) DrainUrgentFrames(send FrameSender) {
	c.sendFrames(c.urgentFrames, send)
	c.urgentFrames = c.urgentFrames[:0]
}

func (c *Context) sendFrames(indexes []int, send FrameSender) {
	for _, index := range indexes {
		frame := c.frames[index]
		if len(frame) == 0 {
			continue
		}
		lane := wire.Lane(index % int(wire.LaneCount))
		wire.SetFrameHeader(frame, c.timestamp, lane)
		send(cmp.Or(model.NodeID(index/int(wire.LaneCount)), c.Node), lane, frame)
		if c.frames[index] = frame[:0]; cap(frame) > maxRetainedFrameBytes && !c.releaseTimer.IsPending() {
			c.releaseTimer = c.Schedule(largeFrameLifetime, c.releaseLargeFrames)
		}
	}
}

// releaseLargeFrames skips the frames that are in use. Sending them schedules it again.
func (c *Context) releaseLargeFrames() {
	for index, frame := range c.frames {
		if len(frame) == 0 && cap(frame) > maxRetainedFrameBytes {
			c.frames[index] = nil
		}
	}
}
