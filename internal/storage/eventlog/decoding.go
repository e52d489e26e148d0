package eventlog

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// recordDecoder decodes the records of one segment, block by block.
type recordDecoder struct {
	deltaState
	block        string // the undecoded rest of the current block
	isMalformed  bool
	lacksClasses bool
}

func (d *recordDecoder) readString(size uint64) string {
	if size > uint64(len(d.block)) {
		d.isMalformed = true
		return ""
	}
	text := d.block[:size]
	d.block = d.block[size:]
	return text
}

func (d *recordDecoder) readByte() byte {
	if text := d.readString(1); text != "" {
		return text[0]
	}
	return 0
}

func (d *recordDecoder) readFixed32() uint32 {
	if text := d.readString(4); text != "" {
		return binary.LittleEndian.Uint32([]byte(text))
	}
	return 0
}

func (d *recordDecoder) readUvarint() (value uint64) {
	for index := range min(len(d.block), binary.MaxVarintLen64) {
		digit := d.block[index]
		value |= uint64(digit&0x7f) << (7 * index)
		if digit < 0x80 {
			d.block = d.block[index+1:]
			return value
		}
	}
	d.isMalformed = true
	return 0
}

func (d *recordDecoder) readUvarint32() uint32 {
	value := d.readUvarint()
	d.isMalformed = d.isMalformed || value > math.MaxUint32
	return uint32(value)
}

func (d *recordDecoder) readVarint() int64 {
	value := d.readUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// decodeRecord overwrites record with the next record of the block, and reports whether it is well-formed.
func (d *recordDecoder) decodeRecord(record *Record) bool {
	tag := d.readByte()
	if tag&flagNextTick != 0 {
		d.timestamp++
	} else {
		wallDelta := d.readVarint()
		d.wallTime += wallDelta
		d.timestamp += model.Timestamp(wallDelta + d.readVarint())
		d.monotonic += time.Duration(wallDelta + d.readVarint())
	}
	if tag&flagSameShard == 0 {
		d.shard = model.ShardID(d.readUvarint32())
	}
	*record = Record{}
	record.Type, record.Shard = Type((tag-1)&typeMask+1), d.shard
	record.Timestamp = d.timestamp
	record.WallTime = d.wallTime
	record.Monotonic = d.monotonic
	if tag&flagGeneral != 0 {
		fields := d.readString(uint64(d.readFixed32()))
		return d.codec.Decode([]byte(fields), (*generalFields)(record)) == nil && !d.isMalformed &&
			record.Type.isDefined() && !hasCompactEncoding(record)
	}
	if tag&flagSameTxn == 0 {
		d.decodeTxn()
	}
	packed := d.readByte()
	record.Mode = model.Mode(packed >> modeShift)
	record.decodeResult(packed & (1<<modeShift - 1))
	record.Txn, record.Request = d.txn, d.readUvarint32()
	if record.HasKey() {
		record.Key = d.readString(d.readUvarint())
	}
	if record.Type == Wait {
		record.Priority = d.readByte()
		record.Age = model.Timestamp(d.txn.Sequence - uint64(d.readVarint()))
		record.Class = d.readClass()
	}
	return !d.isMalformed && hasCompactEncoding(record)
}

func (d *recordDecoder) readClass() string {
	if d.lacksClasses {
		return ""
	}
	if size := d.readUvarint(); size > 0 {
		d.class = d.readString(size - 1)
	}
	return d.class
}

func (d *recordDecoder) decodeTxn() {
	if slot := d.readByte(); slot < coordinatorSlots {
		d.txn.Coordinator = d.coordinators[slot]
	} else {
		d.txn.Coordinator = d.readFixed32()
		d.coordinators[getCoordinatorSlot(d.txn.Coordinator)] = d.txn.Coordinator
	}
	d.txn.Sequence = uint64(d.timestamp) - uint64(d.readVarint())
}
