package backup

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// update is the effect of one or more consecutive changes on a row: a kind, and its operand. The encoding is part of an archive.
type update []byte

const (
	updateDelete    = 0
	updatePut       = 1 // followed by the value
	updateIncrement = 2 // followed by the little-endian delta
	deltaBytes      = 8
)

func (u update) setPut(value []byte) update { return append(append(u[:0], updatePut), value...) }

func (u update) setIncrement(delta int64) update {
	return binary.LittleEndian.AppendUint64(append(u[:0], updateIncrement), uint64(delta))
}

// setChange omits the sum of an increment, which can include increments with later commit times.
func (u update) setChange(change *client.Change) update {
	switch {
	case change.IsDeleted:
		return append(u[:0], updateDelete)
	case change.IsIncrement:
		return u.setIncrement(change.Delta)
	}
	return u.setPut(change.Value)
}

func (u update) isValid() bool {
	return len(u) > 0 && (u[0] == updateDelete && len(u) == 1 || u[0] == updatePut && len(u) <= 1+model.MaxValueBytes || u[0] == updateIncrement && len(u) == 1+deltaBytes)
}

func (u update) getDelta() int64 { return int64(binary.LittleEndian.Uint64(u[1:])) }

// combine overwrites u with the effect of u and then later on the row with key.
// A partial sum of deltas may wrap around, because the store has checked that the row's value does not.
func (u update) combine(key []byte, later update) (update, error) {
	switch {
	case later[0] != updateIncrement:
		return append(u[:0], later...), nil
	case u[0] == updateIncrement:
		return u.setIncrement(u.getDelta() + later.getDelta()), nil
	}
	sum := later.getDelta()
	if u[0] == updatePut {
		number, err := strconv.ParseInt(string(u[1:]), 10, 64)
		if err != nil {
			return u, fmt.Errorf("the archive increments key %.64q, whose value %.40q is not a decimal int64", key, []byte(u[1:]))
		}
		sum += number
	}
	return strconv.AppendInt(append(u[:0], updatePut), sum, 10), nil
}

// getValue returns the row that u makes of an absent one.
func (u update) getValue() (value []byte, exists bool) {
	if u[0] == updateIncrement {
		return strconv.AppendInt(nil, u.getDelta(), 10), true
	}
	return u[1:], u[0] == updatePut
}
