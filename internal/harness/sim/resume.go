package sim

import (
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
)

// maxSuspectDelay is the longest time that a client takes to notice a paused or isolated node.
const maxSuspectDelay = 700 * time.Millisecond

// resumeState is what a client keeps so that it can move an attempt to another node.
type resumeState struct {
	failover.State
	// isUnsupported is set for a client that does not ask for state. isAutomatic is set if faults, not a script, move the attempt.
	isUnsupported, isAutomatic bool
	// keepsPreviousSession is set for a client that, like package client, closes a suspected node's session only after timers.coordinator.
	// An earlier close is a rollback, which can overtake the resume.
	keepsPreviousSession bool
	// canBeginAgain is set for a lost pipelined call that its client repeats unless it has committed.
	canBeginAgain bool
	// pendingCall is the call in progress, or nil. isSuspended is set from its suspension until its repetition.
	pendingCall *pb.Call
	isSuspended bool
	// firstCallID is the reserved ID of the first call.
	firstCallID model.TxnID
	// previousConnections has those that an automatic resume has left with locks, and on which the attempt is not yet canceled.
	previousConnections []*connection
	// hasMismatch is set once a resume has differed from its call. The attempt may then fail without a fault, but must learn its true outcome.
	hasMismatch bool
	// scriptedMismatch and onOutcome, which gets the outcome of each reply, may be nil.
	scriptedMismatch mismatch
	onOutcome        func(model.Outcome)
}

// enableResume has the attempt leave each node that crashes, pauses or reports its isolation.
func (a *attempt) enableResume() {
	a.resume.isAutomatic = true
	a.schedule(a.random.drawLogUniform(maxSuspectDelay/16, maxSuspectDelay), func() {
		if a.hasEnded() {
			return
		}
		a.leaveSuspectedNode()
		a.enableResume()
	})
}

func (l *eventLoop) isUnresponsive() bool {
	return l.isPaused || l.isSuspected || l.engine.Coordinator().IsIsolated()
}

func (a *attempt) leaveSuspectedNode() {
	if c := a.connection; c != nil && !c.isClosed && c.loop.isUnresponsive() && a.tryLeaveNode() {
		closeDelay := a.cluster.Timers.Coordinator
		if !a.resume.keepsPreviousSession {
			closeDelay = a.random.drawDuration(closeDelay)
		}
		c.loop.postAfter(closeDelay, c.session.Close)
	}
	if c := a.connection; c != nil && c.loop.engine.IsAvoided() {
		a.leaveHealthyNode(c)
	}
}

// evacuateHealthyNode has clients leave a node that is only slow.
func (f *faultInjector) evacuateHealthyNode(target *node) ([]*node, func()) {
	for _, a := range f.openAttempts.listAttempts() {
		if c := a.connection; c != nil && c.loop.node == target {
			a.leaveHealthyNode(c)
		}
	}
	return []*node{target}, func() {}
}

// scheduleEarlyResume may leave the node during the call that the attempt has just sent, also if that is a resume.
func (a *attempt) scheduleEarlyResume() {
	if c := a.connection; a.resume.isAutomatic && a.random.drawBool(a.plan.workload.earlyResumePercent) {
		a.schedule(a.random.drawLogUniform(a.plan.networkLatency/4, 8*(a.plan.networkLatency+a.plan.diskLatency)), func() { a.leaveHealthyNode(c) })
	}
}

func (a *attempt) leaveHealthyNode(c *connection) {
	switch {
	case a.connection != c || c.isClosed:
	case a.resume.isAutomatic && a.resume.SelectMove(a.getPendingCall()) == failover.MoveBySuspension:
		a.sendCall(&pb.Call{Operation: pb.Operation_OPERATION_SUSPEND})
	case a.tryResume():
		c.loop.postAfter(a.cluster.Timers.Coordinator, c.session.Close)
	}
}

// handleSuspension repeats the call on another node or, without one, in a new session of the same.
func (a *attempt) handleSuspension() {
	c := a.connection
	a.resume.isSuspended = true
	a.coverage[counterSuspendedCalls]++
	if !a.tryResume() {
		a.resumeOn(c.loop.node)
	}
	c.loop.postAfter(a.cluster.Timers.Coordinator, c.session.Close)
}

// cutClients has the clients of a running node take it for failed. Their resumes race with its calls in progress.
func (f *faultInjector) cutClients(target *node) ([]*node, func()) {
	isHealed := false
	var leaveNode func()
	leaveNode = func() {
		if isHealed {
			return
		}
		for _, a := range f.openAttempts.listAttempts() {
			if c := a.connection; c != nil && !c.isClosed && c.loop.node == target && a.tryResume() {
				c.loop.postAfter(f.cluster.Timers.Coordinator, c.session.Close)
			}
		}
		f.schedule(f.random.drawLogUniform(time.Millisecond, 100*time.Millisecond), leaveNode)
	}
	leaveNode()
	return []*node{target}, func() { isHealed = true }
}

func (a *attempt) getPendingCall() failover.PendingCall {
	return failover.PendingCall{Operation: a.resume.pendingCall.GetOperation(), IsInactive: a.resume.isSuspended, IsCanceled: a.isCanceled}
}

// tryLeaveNode resumes the attempt, or looks up a commit that cannot be repeated. It returns false if neither is possible.
func (a *attempt) tryLeaveNode() bool {
	if a.tryResume() {
		return true
	}
	if !a.connection.loop.isPaused || !failover.NeedsLookup(nil, a.primaryKey) {
		return false
	}
	a.connection.isClosed = true
	a.handleLostReply()
	return true
}

// tryResume moves the attempt to a random other node, and reports whether it could.
func (a *attempt) tryResume() bool {
	r := &a.resume
	if !r.isAutomatic || !r.CanRepeat(a.getPendingCall()) {
		return false
	}
	target := a.chooseResumeNode()
	if target != nil {
		a.resumeOn(target)
	}
	return target != nil
}

// chooseResumeNode returns nil if no other node accepts clients.
func (a *attempt) chooseResumeNode() *node {
	previous := a.connection.loop.node
	return failover.ChooseTarget(a.nodes, previous.getLocation(), a.random.IntN, func(n *node) (failover.Location, bool) {
		return n.getLocation(), n != previous && n.acceptsClients()
	})
}

func (n *node) getLocation() failover.Location {
	return failover.Location{Position: n.position, Zone: n.getZone()}
}

func (n *node) getZone() string {
	listed, _ := n.cluster.FindNode(n.id)
	return listed.Zone
}

// cancelOnPreviousNodes must follow a grant, or the end of the attempt.
func (a *attempt) cancelOnPreviousNodes() {
	for _, c := range a.resume.previousConnections {
		c.sendCancel()
	}
	a.resume.previousConnections = nil
}

// resumeOn leaves the previous session open, and ignores its replies. An attempt without locks begins again.
func (a *attempt) resumeOn(target *node) {
	r := &a.resume
	if r.MustCancelOnPreviousNode() {
		a.abandonCall()
	} else if r.isAutomatic {
		r.previousConnections = append(r.previousConnections, a.connection)
	}
	a.connection.isClosed = true
	a.connect(target)
	a.ResumeNode = target.id
	call := &pb.Call{Operation: pb.Operation_OPERATION_RESUME}
	if r.pendingCall != nil {
		call = r.pendingCall.CloneVT()
	}
	call.Begin, call.Priority, call.Age, call.Class = true, uint32(a.Priority), a.age, a.class
	call.TxnSequence, r.isSuspended = 0, false
	if r.MustCancelOnPreviousNode() && r.isAutomatic {
		c, abandon := a.connection, r.MakeAbandonCall(r.firstCallID.String(), call)
		c.loop.postAfter(c.latency, func() { c.session.HandleCall(abandon) })
		r.AddPreviousID(r.firstCallID.String())
		call.PreviousTxnIds = r.GetPreviousIDs()
		if r.firstCallID = a.reserveID(call); a.IsPipelined {
			a.Txn = r.firstCallID
		}
	}
	r.SetResumeFields(call, a.Txn.String())
	a.coverage.incrementIf(call.GetOperation() == pb.Operation_OPERATION_COMMIT, counterResumedCommitCalls)
	a.coverage.incrementIf(len(call.GetSteps()) > 0 && call.GetResume() != nil, counterResumedPipelinedCalls)
	a.sendResume(call)
	a.scheduleEarlyResume()
}
