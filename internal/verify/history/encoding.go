package history

import "github.com/edgechase/edgechase/internal/base/codec"

// A history file is fileMagic, one version byte, and an S2 stream, whose blocks have
// checksums. The stream holds varint-prefixed records: the Header, then the attempts,
// then an empty record that marks a complete file.
const (
	fileMagic = "EDGECHASE-HISTORY"
	// formatVersion 1 has no snapshots or lock points, 2 no omitted member counts or resume nodes, 3 no HasOnlyAddSteps, and 4 no increments, requests or feed records.
	formatVersion = 5

	// maxRecordBytes bounds the allocation that a damaged length prefix can cause.
	maxRecordBytes = 64 << 20
)

// Values of Attempt.Finish.
const (
	FinishCommit   = "commit"
	FinishRollback = "rollback"
	FinishSnapshot = "snapshot"
	FinishFeed     = "feed"
)

// Header identifies the run that a history file records.
type Header struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shards"`
	// Host names the client's machine. Files with equal hosts share a clock.
	Host string `json:"host"`
	// Source is a workload name, or "trace".
	Source string `json:"source"`
	Seed   uint64 `json:"seed"`
	// PartIndex (from 1) and PartCount describe a load that several processes share.
	PartIndex int `json:"part_index"`
	PartCount int `json:"part_count"`
	// StartTime, in Unix microseconds, is at or before the StartTime of every attempt.
	StartTime int64 `json:"start_us"`
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Codec) {
	codec.String(c, &h.ClusterID)
	codec.Int(c, &h.ShardCount)
	codec.String(c, &h.Host)
	codec.String(c, &h.Source)
	codec.Int(c, &h.Seed)
	codec.Int(c, &h.PartIndex)
	codec.Int(c, &h.PartCount)
	codec.Int(c, &h.StartTime)
}

// Code implements codec.Value.
func (a *Attempt) Code(c *codec.Codec) {
	a.Txn.Code(c)
	codec.String(c, &a.Label)
	codec.Int(c, &a.Priority)
	codec.Int(c, &a.StartTime)
	codec.ReusedSlice(c, &a.Locks, func(c *codec.Codec, call *LockCall) { call.code(c, a.StartTime) })
	codec.ReusedSlice(c, &a.Writes, codec.Struct)
	codeTimeOffset(c, &a.FinishTime, a.StartTime)
	codeTimeOffset(c, &a.EndTime, a.StartTime)
	codec.String(c, &a.Finish)
	codec.Int(c, &a.Outcome)
	codec.String(c, &a.CertificateID)
	codec.Slice(c, &a.Cycle, codec.Struct)
	codec.Bool(c, &a.IsFinalRead)
	if a.Finish == FinishSnapshot {
		codec.Slice(c, &a.Reads, codec.Struct)
	} else {
		a.Reads = nil
	}
	if a.Finish == FinishFeed {
		a.Feed.Code(c)
	} else {
		a.Feed = FeedRecord{}
	}
	if c.IsDecoding() {
		a.Increments, a.Request = a.Increments[:0], Request{}
	}
	if isVersion1 := c.IsAtEnd(); isVersion1 {
		a.IsPipelined, a.LockPoint, a.OmittedMemberCount, a.ResumeNode, a.HasOnlyAddSteps = false, 0, 0, 0, false
		return
	}
	codec.Bool(c, &a.IsPipelined)
	codec.Fixed64(c, &a.LockPoint)
	if isVersion2 := c.IsAtEnd(); isVersion2 {
		a.OmittedMemberCount, a.ResumeNode, a.HasOnlyAddSteps = 0, 0, false
		return
	}
	codec.Int(c, &a.OmittedMemberCount)
	codec.Int(c, &a.ResumeNode)
	if isVersion3 := c.IsAtEnd(); isVersion3 {
		a.HasOnlyAddSteps = false
		return
	}
	codec.Bool(c, &a.HasOnlyAddSteps)
	if c.IsDecoding() && !c.IsAtEnd() || len(a.Increments) > 0 || a.Request.Key != "" {
		codec.ReusedSlice(c, &a.Increments, codec.Struct)
	}
	if c.IsDecoding() && !c.IsAtEnd() || a.Request.Key != "" {
		a.Request.Code(c)
	}
}

func (l *LockCall) code(c *codec.Codec, baseTime int64) {
	codec.String(c, &l.Key)
	codec.Int(c, &l.Mode)
	codec.Int(c, &l.Timeout)
	codec.Bool(c, &l.NoWait)
	codec.Bool(c, &l.Canceled)
	codec.Bool(c, &l.Granted)
	l.Value.Code(c)
	codeTimeOffset(c, &l.StartTime, baseTime)
	codeTimeOffset(c, &l.EndTime, l.StartTime)
}

// codeTimeOffset codes *value as its difference from baseTime.
func codeTimeOffset(c *codec.Codec, value *int64, baseTime int64) {
	offset := *value - baseTime
	codec.Int(c, &offset)
	*value = baseTime + offset
}
