package model

import (
	"math"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// BoundedDelta is what a transaction does to a row that it holds in Increment mode. It adds Delta,
// and requires that the value before that is from Low through High. That range excludes every overflow.
type BoundedDelta struct{ Delta, Low, High int64 }

// MakeBoundedDelta returns the addition of delta whose sum must be from minimum through maximum. isPossible is false if no value allows it.
func MakeBoundedDelta(delta, minimum, maximum int64) (change BoundedDelta, isPossible bool) {
	low, lowOverflow := subtractSaturating(minimum, delta)
	high, highOverflow := subtractSaturating(maximum, delta)
	return BoundedDelta{delta, low, high}, lowOverflow <= 0 && highOverflow >= 0 && low <= high
}

// Append returns the effect of d followed by next. isPossible is false if no value allows both, or if their total exceeds int64.
func (d BoundedDelta) Append(next BoundedDelta) (change BoundedDelta, isPossible bool) {
	first, isPossible := MakeBoundedDelta(d.Delta, next.Low, next.High)
	change = BoundedDelta{d.Delta + next.Delta, max(d.Low, first.Low), min(d.High, first.High)}
	return change, isPossible && change.Low <= change.High && (change.Delta < d.Delta) == (next.Delta < 0)
}

// subtractSaturating returns the int64 nearest to left - right. overflow is 1 if the exact difference is larger, and -1 if it is smaller.
func subtractSaturating(left, right int64) (difference int64, overflow int) {
	switch difference = left - right; {
	case right < 0 && difference < left:
		return math.MaxInt64, 1
	case right > 0 && difference > left:
		return math.MinInt64, -1
	default:
		return difference, 0
	}
}

// Code implements codec.Value. The encoding is part of stored formats.
func (d *BoundedDelta) Code(c *codec.Codec) {
	codec.Fixed64(c, &d.Delta)
	codec.Fixed64(c, &d.Low)
	codec.Fixed64(c, &d.High)
}

// CodeWrite codes the value of a write, and its delta if it is an increment. Other writes
// have the encoding of Value. That is part of stored formats.
func CodeWrite(c *codec.Codec, value *Value, isIncrement *bool, delta *int64) {
	const existsFlag, incrementFlag = 1, 2
	var flags uint8
	if value.Exists {
		flags = existsFlag
	}
	if *isIncrement {
		flags |= incrementFlag
	}
	if codec.Int(c, &flags); c.IsDecoding() {
		value.Exists, *isIncrement, *delta = flags&existsFlag != 0, flags&incrementFlag != 0, 0
	}
	if codec.Bytes(c, &value.Data); *isIncrement {
		codec.Fixed64(c, delta)
	}
}
