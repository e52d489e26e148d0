package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// pipelinedCall is a call that locks rows, runs steps on them and commits.
type pipelinedCall struct {
	// program is nil unless such a call is pending.
	program *stepProgram
	// lockPoint is set once the call has all its locks.
	lockPoint  model.Timestamp
	delegation delegation
}

// start requires checkSteps.
func (c *pipelinedCall) start(pool *programPool, call *pb.Call) {
	c.program = pool.takeProgram()
	c.program.loadCall(call)
}

func (c *pipelinedCall) isPending() bool { return c.program != nil }

// hasFailedStep reports whether the call is pending and one of its steps has failed.
func (c *pipelinedCall) hasFailedStep() bool { return c.isPending() && c.program.failure != "" }

func (c *pipelinedCall) setLockPoint(now model.Timestamp) { c.lockPoint = now }

// release must follow the reply, whose rows refer to the program. It does nothing unless isPending.
func (c *pipelinedCall) release(pool *programPool) {
	pool.releaseProgram(c.program)
	c.program = nil
}
