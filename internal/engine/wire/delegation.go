package wire

import (
	"math"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// maxNumberBytes is the length of the longest decimal int64 without leading zeros.
const maxNumberBytes = len("-9223372036854775808")

// Delegation lets the primary of a pipelined call run the add to the call's last row when it grants that row, and stage the
// commit at once. The commit request follows as usual, with the same writes.
type Delegation struct {
	// Delta is added to the row. The sum must be from Minimum to Maximum.
	Delta, Minimum, Maximum int64
	// CallDigest is as in CommitRequest.
	CallDigest uint64
	// Writes has the call's other writes on the shard.
	Writes []RowWrite
}

// Code implements codec.Value.
func (d *Delegation) Code(c *codec.Codec) {
	codec.Int(c, &d.Delta)
	codec.Int(c, &d.Minimum)
	codec.Int(c, &d.Maximum)
	codec.Int(c, &d.CallDigest)
	codec.Slice(c, &d.Writes, codec.Struct)
}

// NewDelegation returns that of an add without bounds.
func NewDelegation(delta int64) *Delegation {
	return &Delegation{Delta: delta, Minimum: math.MinInt64, Maximum: math.MaxInt64}
}

// ComputeSum returns the value that the add writes over stored. It returns false if the add fails, which its coordinator then reports.
func (d *Delegation) ComputeSum(stored model.Value) (sum model.Value, isValid bool) {
	var number int64
	if stored.Exists {
		if len(stored.Data) > maxNumberBytes {
			return model.Value{}, false
		}
		var err error
		if number, err = strconv.ParseInt(string(stored.Data), 10, 64); err != nil {
			return model.Value{}, false
		}
	}
	total := number + d.Delta
	if (total < number) != (d.Delta < 0) || total < d.Minimum || total > d.Maximum {
		return model.Value{}, false
	}
	return model.Value{Data: strconv.AppendInt(nil, total, 10), Exists: true}, true
}

// DelegationRecall ends the Delegation of the request Wait to Epoch, and of its copies with a lower Serial.
// The answer is the LockReply if the commit is staged, and otherwise a RecallReply.
type DelegationRecall struct {
	Serial Serial
	Wait   model.WaitID
	Epoch  uint64
}

// Kind implements Message.
func (*DelegationRecall) Kind() Kind { return KindDelegationRecall }

// Code implements codec.Value.
func (m *DelegationRecall) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Serial)
	m.Wait.Code(c)
	codec.Int(c, &m.Epoch)
}

// RecallReply says that no earlier copy of the request has staged a commit that can still succeed, or will.
type RecallReply struct{ DelegationRecall }

// Kind implements Message.
func (*RecallReply) Kind() Kind { return KindRecallReply }
