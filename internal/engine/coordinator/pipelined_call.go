package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
)

// pipelinedCall is a call that locks rows, runs steps on them and commits.
type pipelinedCall struct {
	// program is nil unless such a call is pending.
	program *stepProgram
	// lockPoint is set once the call has all its locks.
	lockPoint model.Timestamp
}
