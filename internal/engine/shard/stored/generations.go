package stored

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// BeginGeneration (GenerationBody) is the first command after a recovery. It also occurs in saved states.
const BeginGeneration Kind = 105

// GenerationBody is the body of BeginGeneration. A zero field changes nothing.
type GenerationBody struct {
	FirstTerm uint64
	// LossTerm is FirstTerm of the last generation that may lack commits.
	LossTerm     uint64
	OutcomeFloor model.Timestamp
	// Restore replaces an earlier state.
	Restore model.RestoreState
}

// Code implements codec.Value.
func (b *GenerationBody) Code(c *codec.Codec) {
	codec.Int(c, &b.FirstTerm)
	codec.Int(c, &b.LossTerm)
	codec.Fixed64(c, &b.OutcomeFloor)
	b.Restore.Code(c)
}
