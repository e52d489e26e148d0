package health

import "github.com/edgechase/edgechase/internal/base/codec"

// Level says how the cluster treats a node.
type Level uint8

// Values of Level.
const (
	Healthy Level = iota
	// Slow is a node that gets no further leaderships, but keeps its work, because too many others are avoided.
	Slow
	// Avoided is a slow node that gives up its leaderships, clients and relayed links, and for which no commit waits.
	Avoided
)

// Signal is a measurement in which a node can be slow.
type Signal uint8

// Values of Signal.
const (
	// CPUWait is the wait in the run queue, or the time by which a tick is late, which also shows a paused virtual machine.
	// It delays all other signals too, so it is the reason whenever it is over its limit.
	CPUWait Signal = iota
	// RoundTrip is that of a probe on the control lane.
	RoundTrip
	// SyncLatency is the duration of the syncs of the Raft log and the event log, without their wait for the node's own load.
	SyncLatency
	// LinkBandwidth and DiskBandwidth are the time to transfer benchmarkBytes.
	LinkBandwidth
	DiskBandwidth
	// Flapping is the total duration of the recent outages, except for the longest.
	Flapping
	// Lag is the replication lag between the node and most of its peers. It shows a disk or link that is fast enough for the other
	// signals, but not for the load. It also keeps the node avoided until it has caught up.
	Lag
	SignalCount
	// loadedDiskBandwidth is DiskBandwidth without a pause of the node's own requests. It only decides whether to measure that.
	loadedDiskBandwidth = SignalCount
)

// String returns the name that metrics and status use.
func (s Signal) String() string {
	return [SignalCount]string{"cpu", "round-trip", "disk-latency", "link-bandwidth", "disk-bandwidth", "flapping", "lag"}[s]
}

// IsDisk reports whether s may measure the disk.
func (s Signal) IsDisk() bool { return s == SyncLatency || s == DiskBandwidth || s == Lag }

// Status is the health of a node.
type Status struct {
	Level Level `json:"level"`
	// Reason has no meaning for a Healthy node.
	Reason Signal `json:"reason"`
	// ScorePercent is the worst signal, relative to the limit that most peers allow. Above 100, a node becomes slow.
	ScorePercent uint32 `json:"score_percent"`
}

// Code implements codec.Value.
func (s *Status) Code(c *codec.Codec) {
	codec.Int(c, &s.Level)
	codec.Int(c, &s.Reason)
	codec.Int(c, &s.ScorePercent)
	if s.Level > Avoided || s.Reason >= SignalCount {
		c.Fail()
	}
}
