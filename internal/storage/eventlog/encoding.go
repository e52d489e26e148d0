package eventlog

import (
	"encoding/binary"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// The first byte of a record is its Type and these flags.
const (
	typeMask      = 0x0f // No Type is 0, so 0 stands for 16.
	flagSameTxn   = 0x10 // Txn is that of the previous compact record
	flagSameShard = 0x20
	flagNextTick  = 0x40 // Timestamp is the previous one plus 1, and the clock readings are unchanged
	flagGeneral   = 0x80 // all fields follow, in the order of generalFields.Code

	// coordinatorSlots is the size of the direct-mapped cache of coordinator IDs.
	// The slot number that follows the last one announces a literal ID.
	coordinatorSlots = 255
	modeShift        = 6 // Mode and the result code share a byte
)

// deltaState is what the encoder and the decoder remember of a segment's earlier records.
type deltaState struct {
	timestamp    model.Timestamp
	wallTime     int64
	monotonic    time.Duration
	shard        model.ShardID
	txn          model.TxnID
	class        string // of the last compact Wait
	coordinators [coordinatorSlots]uint32
	codec        codec.Codec
}

func getCoordinatorSlot(coordinator uint32) uint32 {
	const multiplier = 0x9e3779b1 // Fibonacci hashing
	return (coordinator * multiplier >> 16) % coordinatorSlots
}

// hasCompactEncoding reports whether record is of a kind that is frequent enough to have its own encoding.
func hasCompactEncoding(record *Record) bool {
	return !record.Carried && record.Type >= Wait && record.Type <= Prepare
}

// generalFields is the encoding of infrequent records.
type generalFields Record

// Code implements codec.Value.
func (r *generalFields) Code(c *codec.Codec) {
	codec.Bool(c, &r.Carried)
	codec.Bool(c, &r.Expired)
	codec.Int(c, &r.Mode)
	result := (*Record)(r).encodeResult()
	if codec.Int(c, &result); c.IsDecoding() {
		(*Record)(r).decodeResult(result)
	}
	codec.Int(c, &r.Priority)
	if r.Type == Resume {
		codec.Int(c, &r.Coordinator)
	} else {
		codec.Int(c, &r.Request)
	}
	codec.Int(c, &r.Since)
	codec.Int(c, &r.Age)
	r.Txn.Code(c)
	codec.String(c, &r.Key)
	codec.Int(c, &r.Term)
	codec.Int(c, &r.Epoch)
	codec.Int(c, &r.Holder.Sequence)
	codec.Int(c, &r.Holder.Coordinator)
	codec.Int(c, &r.Attempt.Resolver)
	codec.Int(c, &r.Attempt.Number)
	codec.Int(c, &r.Duration)
	codec.Slice(c, &r.Cycle, codec.Struct)
	codec.Slice(c, &r.Shards, codec.Int)
	r.codeOptionalFields(c)
}

// codeOptionalFields codes a bit mask, and then the fields that it selects.
func (r *generalFields) codeOptionalFields(c *codec.Codec) {
	const certificateBit, votersBit, classBit = 1, 2, 4
	var mask uint8
	if r.Certificate != nil || r.EncodedCertificate != nil {
		mask |= certificateBit
	}
	if len(r.Voters) > 0 {
		mask |= votersBit
	}
	if r.Class != "" {
		mask |= classBit
	}
	if codec.Int(c, &mask); mask&classBit != 0 {
		codec.String(c, &r.Class)
	}
	if mask&votersBit != 0 {
		codec.Slice(c, &r.Voters, codec.Int)
	}
	if r.EncodedCertificate != nil {
		codec.Remainder(c, r.EncodedCertificate)
	} else if mask&certificateBit != 0 {
		if r.Certificate == nil {
			r.Certificate = new(model.Certificate)
		}
		r.Certificate.Code(c)
	}
}

// appendRecord appends the encoding of record to buffer.
func (s *deltaState) appendRecord(buffer []byte, record *Record) []byte {
	tagIndex, tag := len(buffer), byte(record.Type)&typeMask
	buffer = append(buffer, 0)
	if record.Timestamp == s.timestamp+1 && record.WallTime == s.wallTime && record.Monotonic == s.monotonic {
		tag |= flagNextTick
	} else {
		wallDelta := record.WallTime - s.wallTime
		buffer = binary.AppendVarint(buffer, wallDelta)
		buffer = binary.AppendVarint(buffer, int64(record.Timestamp-s.timestamp)-wallDelta)
		buffer = binary.AppendVarint(buffer, int64(record.Monotonic-s.monotonic)-wallDelta)
	}
	if record.Shard == s.shard {
		tag |= flagSameShard
	} else {
		buffer = binary.AppendUvarint(buffer, uint64(record.Shard))
	}
	s.timestamp = record.Timestamp
	s.wallTime = record.WallTime
	s.monotonic = record.Monotonic
	s.shard = record.Shard
	if !hasCompactEncoding(record) {
		buffer[tagIndex] = tag | flagGeneral
		start := len(buffer) + 4
		buffer = s.codec.Append(append(buffer, 0, 0, 0, 0), (*generalFields)(record))
		binary.LittleEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
		return buffer
	}
	if record.Txn == s.txn {
		tag |= flagSameTxn
	} else {
		buffer = s.appendTxn(buffer, record.Txn)
	}
	buffer[tagIndex] = tag
	buffer = append(buffer, byte(record.Mode)<<modeShift|record.encodeResult())
	buffer = binary.AppendUvarint(buffer, uint64(record.Request))
	if record.HasKey() {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(record.Key))), record.Key...)
	}
	if record.Type == Wait {
		buffer = binary.AppendVarint(append(buffer, record.Priority), int64(record.Txn.Sequence-uint64(record.Age)))
		buffer = s.appendClass(buffer, record.Class)
	}
	return buffer
}

// appendClass appends 0 for the previous class, and otherwise its length plus 1 and its bytes.
func (s *deltaState) appendClass(buffer []byte, class string) []byte {
	if class == s.class {
		return append(buffer, 0)
	}
	s.class = class
	return append(binary.AppendUvarint(buffer, uint64(len(class))+1), class...)
}

func (s *deltaState) appendTxn(buffer []byte, txn model.TxnID) []byte {
	s.txn = txn
	if slot := getCoordinatorSlot(txn.Coordinator); s.coordinators[slot] == txn.Coordinator {
		buffer = append(buffer, byte(slot))
	} else {
		s.coordinators[slot] = txn.Coordinator
		buffer = binary.LittleEndian.AppendUint32(append(buffer, coordinatorSlots), txn.Coordinator)
	}
	return binary.AppendVarint(buffer, int64(uint64(s.timestamp)-txn.Sequence))
}
