package eventlog

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

const evidenceFormatVersion = 1

// Evidence is the records that prove one abort. It is replicated and deleted
// with the certificate, so it outlives the event logs that it is taken from.
type Evidence struct {
	// Node wrote Abort.
	Node  model.NodeID
	Abort Record
	// Edges has one EdgeEvidence per member of the cycle, as the shard where that member waits encoded it.
	Edges []string
}

// Code implements codec.Value.
func (e *Evidence) Code(c *codec.Codec) {
	version := uint8(evidenceFormatVersion)
	if codec.Int(c, &version); version != evidenceFormatVersion {
		c.Fail()
	}
	codec.Int(c, &e.Node)
	e.Abort.codeAttemptFields(c)
	codec.Slice(c, &e.Abort.Cycle, codec.Struct)
	codec.Slice(c, &e.Abort.Shards, codec.Int)
	codec.Slice(c, &e.Edges, codec.String)
}

// EdgeEvidence is one shard's records of one edge.
type EdgeEvidence struct {
	Node  model.NodeID
	Epoch uint64
	Pin   Record
	// Wait and Grant are Carried records: they restate the lock table at the instant of Pin.
	// Their Type is 0 if the table had no such wait or grant.
	Wait, Grant Record
}

// Code implements codec.Value.
func (e *EdgeEvidence) Code(c *codec.Codec) {
	codec.Int(c, &e.Node)
	codec.Int(c, &e.Epoch)
	e.Pin.codeAttemptFields(c)
	e.Pin.Holder.Code(c)
	e.Wait.codeCarriedFields(c, &e.Pin)
	codec.Int(c, &e.Wait.Priority)
	codec.Fixed64(c, &e.Wait.Age)
	e.Grant.codeCarriedFields(c, &e.Pin)
}

// codeAttemptFields codes what Pin and Abort records have in common.
func (r *Record) codeAttemptFields(c *codec.Codec) {
	codec.Int(c, &r.Type)
	codec.Int(c, &r.Shard)
	codec.Fixed64(c, &r.Timestamp)
	codec.Fixed64(c, &r.WallTime)
	codec.Int(c, &r.Monotonic)
	r.Txn.Code(c)
	codec.Int(c, &r.Request)
	r.Attempt.Code(c)
	codec.Int(c, &r.Duration)
}

// codeCarriedFields codes what Wait and Grant records have in common, and do not share with pin.
func (r *Record) codeCarriedFields(c *codec.Codec, pin *Record) {
	if c.IsDecoding() {
		*r = Record{Carried: true, Shard: pin.Shard, Timestamp: pin.Timestamp, WallTime: pin.WallTime, Monotonic: pin.Monotonic}
	}
	codec.Int(c, &r.Type)
	codec.Fixed64(c, &r.Since)
	r.Txn.Code(c)
	codec.Int(c, &r.Request)
	codec.String(c, &r.Key)
	codec.Int(c, &r.Mode)
}
