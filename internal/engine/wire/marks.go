package wire

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages of admission to shards.
const (
	KindExpediteRequest = firstShardKind + admissionKinds + iota
)

// Kinds of the messages of admission to coordinators.
const (
	KindStallNotice = FirstCoordinatorKind + admissionKinds + iota
	KindMark
	KindWaiterNotice
)

func init() {
	registerMessage[ExpediteRequest]()
	registerMessage[StallNotice]()
	registerMessage[Mark]()
	registerMessage[WaiterNotice]()
}

// TargetQueueDelay is the work that a queue for a disk, a link or a CPU may hold before its arrivals are marked.
const TargetQueueDelay = 10 * time.Millisecond

// MarkCause is the resource at which a transaction met congestion.
type MarkCause uint8

// Values of MarkCause. With CauseDisk and CauseLink, the transaction waits for byte credit.
const (
	CauseLocks MarkCause = iota
	CauseCPU
	CauseDisk
	CauseLink
	MarkCauseCount
)

var markCauseNames = [MarkCauseCount]string{"locks", "cpu", "disk", "link"}

// String returns the name that metrics and status use.
func (c MarkCause) String() string { return markCauseNames[c] }

// MarshalText implements encoding.TextMarshaler.
func (c MarkCause) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *MarkCause) UnmarshalText(text []byte) error {
	index := slices.Index(markCauseNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("resource %q is not one of %v", text, markCauseNames)
	}
	*c = MarkCause(index)
	return nil
}

// MarkWeight is the severity of a mark, in multiples of 1/UnitMarkWeight.
type MarkWeight uint16

// UnitMarkWeight is the weight of a lock conflict, and of a queue with TargetQueueDelay of work.
const UnitMarkWeight MarkWeight = 16

// WeighDelay returns the weight for joining a queue with delay of work. It is 0, for no mark, up to TargetQueueDelay.
func WeighDelay(delay time.Duration) MarkWeight {
	if delay <= TargetQueueDelay {
		return 0
	}
	return MarkWeight(min(delay/(TargetQueueDelay/time.Duration(UnitMarkWeight)), math.MaxUint16))
}

// Mark tells a coordinator that Txn met congestion, so that it admits fewer transactions of that class.
// It may be lost or repeated.
type Mark struct {
	Txn    model.TxnID
	Cause  MarkCause
	Weight MarkWeight
	// Node has the congested resource. For CauseDisk and CauseLink it may be a follower of the sender.
	Node model.NodeID
}

// Kind implements Message.
func (*Mark) Kind() Kind { return KindMark }

// Code implements codec.Value.
func (m *Mark) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Cause)
	codec.Int(c, &m.Weight)
	codec.Int(c, &m.Node)
}

// KeyHash identifies a row where a collision can only add or omit a mark.
type KeyHash uint32

// HashKey returns the KeyHash of key.
func HashKey(key []byte) KeyHash { return KeyHash(xxhash.Sum64(key)) }

// WaiterNotice tells a coordinator that one more transaction waits for the lock of Txn on Key. It may be lost.
type WaiterNotice struct {
	Txn model.TxnID
	Key KeyHash
}

// Kind implements Message.
func (*WaiterNotice) Kind() Kind { return KindWaiterNotice }

// Code implements codec.Value.
func (m *WaiterNotice) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Key)
}
