package deadlock

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// Timestamp orders a host's records. If one event causally precedes another, its Timestamp is smaller.
type Timestamp uint64

// NodeID names the machine that keeps a record.
type NodeID uint32

// CertificateID names a deadlock by its resolver shard and the Timestamp of the abort record.
type CertificateID struct {
	Shard     ShardID
	DecidedAt Timestamp
}

// String returns the ID as "<shard>-<16 hexadecimal digits>".
func (id CertificateID) String() string {
	return fmt.Sprintf("%d-%016x", id.Shard, uint64(id.DecidedAt))
}

// ParseCertificateID parses the output of CertificateID.String.
func ParseCertificateID(text string) (CertificateID, error) {
	var id CertificateID
	if _, err := fmt.Sscanf(text, "%d-%x", &id.Shard, &id.DecidedAt); err != nil || id.String() != text {
		return CertificateID{}, fmt.Errorf("certificate ID %q is not <shard>-<16 hexadecimal digits>", text)
	}
	return id, nil
}

// Certificate is the replicated account of one broken cycle. It points at the
// event log records that prove each edge.
type Certificate struct {
	ID       CertificateID
	Attempt  AttemptID
	WallTime int64 // Unix nanoseconds on the resolver at the decision
	// PinnedFor is the time from the attempt's pin requests to the decision.
	PinnedFor time.Duration
	// Edges[i].Waiter waits for the waiter of the next edge, cyclically. Edges[0].Waiter is the victim.
	Edges []CertificateEdge
}

// CertificateEdge is one member of a cycle, its wait, and the conflicting grant of the next member.
type CertificateEdge struct {
	Waiter WaitID
	Label  string
	// Class names the kind of the waiter, or is empty.
	Class    string
	Priority uint8
	Age      Timestamp // begin of the first attempt; larger is younger

	Shard ShardID
	Epoch uint64
	Node  NodeID // whose event log has the two records
	Key   string

	WaitMode     Mode
	WaitedAt     Timestamp // of the original wait record
	GrantRequest uint32
	GrantMode    Mode
	GrantedAt    Timestamp // of the original grant record

	// Records comes from the RecordExporter of Shard. It is set only during LockTable.Abort, and Code omits it.
	Records string
}

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (t *Certificate) Code(c *codec.Codec) {
	t.ID.Code(c)
	t.Attempt.Code(c)
	codec.Fixed64(c, &t.WallTime)
	codec.Int(c, &t.PinnedFor)
	codec.Slice(c, &t.Edges, codec.Struct)
	// The first release wrote no classes. A certificate therefore ends any encoding that embeds it.
	if c.IsDecoding() && !c.IsAtEnd() || slices.ContainsFunc(t.Edges, func(edge CertificateEdge) bool { return edge.Class != "" }) {
		for index := range t.Edges {
			codec.String(c, &t.Edges[index].Class)
		}
	}
}

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (e *CertificateEdge) Code(c *codec.Codec) {
	e.Waiter.Code(c)
	codec.String(c, &e.Label)
	codec.Int(c, &e.Priority)
	codec.Fixed64(c, &e.Age)
	codec.Int(c, &e.Shard)
	codec.Int(c, &e.Epoch)
	codec.Int(c, &e.Node)
	codec.String(c, &e.Key)
	codec.Int(c, &e.WaitMode)
	codec.Fixed64(c, &e.WaitedAt)
	codec.Int(c, &e.GrantRequest)
	codec.Int(c, &e.GrantMode)
	codec.Fixed64(c, &e.GrantedAt)
}

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (id *CertificateID) Code(c *codec.Codec) {
	codec.Int(c, &id.Shard)
	codec.Fixed64(c, &id.DecidedAt)
}
