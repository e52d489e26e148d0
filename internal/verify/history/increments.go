package history

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// Increment is one increment step of a pipelined call. It follows the attempt's Writes. Its
// row also has a LockCall in model.Increment mode, which is never Granted, because it returns no value.
type Increment struct {
	Key   string `json:"key"`
	Delta int64  `json:"delta"`
	// Minimum and Maximum bound the sum. Without a bound they are the limits of int64.
	Minimum int64 `json:"minimum"`
	Maximum int64 `json:"maximum"`
	// InitialValue, if IsInitialKnown, is what the row had before the client's run. An absent row is 0.
	InitialValue   int64 `json:"initial_value"`
	IsInitialKnown bool  `json:"initial_known"`
}

// Code implements codec.Value.
func (i *Increment) Code(c *codec.Codec) {
	codec.String(c, &i.Key)
	for _, number := range [...]*int64{&i.Delta, &i.Minimum, &i.Maximum, &i.InitialValue} {
		codec.Int(c, number)
	}
	codec.Bool(c, &i.IsInitialKnown)
}

func escapeIncrements(increments []Increment) []Increment {
	escaped := slices.Clone(increments)
	for index := range escaped {
		escaped[index].Key = escapeBytes(escaped[index].Key)
	}
	return escaped
}
