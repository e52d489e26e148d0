package sim

import (
	"slices"
	"strconv"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
)

// connection is an attempt's ordered stream to one event loop.
type connection struct {
	loop     *eventLoop
	session  *coordinator.Session
	latency  time.Duration
	isClosed bool
	credit   creditOracle
}

// reply is a copy of a pb.Reply, which the coordinator reuses.
type reply struct {
	outcome       model.Outcome
	txn           model.TxnID
	age           uint64
	values        []model.Value
	keys          []string
	hasMore       bool
	holder        model.TxnID
	certificateID string
	cycle         []model.TxnID
	resumeState   []byte
	lockPoint     int64
}

func copyReply(source *pb.Reply) *reply {
	r := &reply{
		outcome: model.Outcome(source.GetOutcome()), txn: parseTxnID(source.GetTxnId()), age: source.GetAge(),
		certificateID: source.GetDeadlock().GetCertificateId(), holder: parseTxnID(source.GetConflict().GetHolderTxnId()),
		resumeState: slices.Clone(source.GetResumeState()), lockPoint: int64(source.GetLockPoint()), hasMore: source.GetHasMore(),
	}
	for _, row := range source.GetRows() {
		r.values = append(r.values, model.Value{Data: slices.Clone(row.GetValue()), Exists: row.GetExists()})
		if len(row.GetKey()) > 0 {
			r.keys = append(r.keys, string(row.GetKey()))
		}
	}
	for _, member := range source.GetDeadlock().GetMembers() {
		r.cycle = append(r.cycle, parseTxnID(member.GetTxnId()))
	}
	return r
}

// parseTxnID returns the zero ID for an empty text.
func parseTxnID(text string) (id model.TxnID) {
	if text != "" {
		if err := id.UnmarshalText([]byte(text)); err != nil {
			panic(err)
		}
	}
	return id
}

// acceptsClients observes the rule of engine.Options.OnClusterTime.
func (n *node) acceptsClients() bool {
	return n.isRunning() && !slices.ContainsFunc(n.loops, func(l *eventLoop) bool { return !l.context.HasClusterTime() })
}

// connect replaces the attempt's connection. It returns false if target accepts none.
func (a *attempt) connect(target *node) bool {
	a.connection, a.coordinatorNodes = nil, append(a.coordinatorNodes, target)
	if !target.acceptsClients() {
		return false
	}
	c := &connection{loop: drawElement(a.random, target.loops), latency: a.random.drawLatency(a.plan.networkLatency), credit: creditOracle{attempt: a}}
	c.session = c.loop.engine.Coordinator().OpenSession(func(source *pb.Reply) {
		c.credit.observeReply(source)
		if !a.resume.hasMismatch {
			failover.AcceptPresumedOutcome(source)
		}
		a.coverage.incrementIf(source.GetOutcome() == pb.Outcome_OUTCOME_UNAVAILABLE, counterUnavailableReplies)
		a.coverage.incrementIf(source.GetOutcome() == pb.Outcome_OUTCOME_UNKNOWN, counterUnknownReplies)
		if source.GetDetail() != "" {
			a.tracef("reply to %s: %s", a.Txn, source.GetDetail())
		}
		c.loop.chargePacket()
		_, egress := c.loop.getShapers()
		sent := copyReply(source)
		egress.passSharedQueue(source, func() { a.scheduleReply(c, sent) })
	})
	c.session.SendNoticesWith(c.credit.observeNotice)
	a.connection = c
	return true
}

func (a *attempt) scheduleReply(c *connection, sent *reply) {
	a.schedule(c.latency+c.loop.passTunnel(), func() {
		switch {
		case c.isClosed:
		case a.hasEnded() || !a.isBusy:
			a.reportViolation(Internal, "%s received a reply with outcome %s, but has no pending call", a.Txn, sent.outcome)
		default:
			a.handleReply(sent)
		}
	})
}

func isCommitCall(call *pb.Call) bool {
	return call.GetOperation() == pb.Operation_OPERATION_COMMIT || call.GetOperation() == pb.Operation_OPERATION_COMMIT_STEPS
}

func (a *attempt) sendCall(call *pb.Call) {
	c := a.connection
	if call.GetBegin() && a.resume.GetGeneration() > 0 && isCommitCall(call) {
		a.lastCommitResumeTime = a.now
	}
	if a.trace != nil {
		a.tracef("client %s calls %s %q on node %d", a.Txn, call.GetOperation(), call.GetKeys(), c.loop.id)
	}
	ingress, _ := c.loop.getShapers()
	ingress.passSharedQueue(call, func() {
		c.loop.postAfter(c.latency+c.loop.passTunnel(), func() {
			c.loop.chargePacket()
			c.credit.observeCall(call)
			handleEncodedCall(c.session, call)
			if call.GetOperation() == pb.Operation_OPERATION_CANCEL {
				a.recordCancelDelivery()
			}
		})
	})
}

// disconnect loses the replies in flight. The node may notice it later than the client.
func (a *attempt) disconnect() {
	c := a.connection
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.loop.postAfter(a.random.drawLatency(c.latency), c.session.Close)
	a.schedule(a.random.drawDuration(c.latency), func() {
		if !a.tryResume() {
			a.handleLostReply()
		}
	})
}

// abandonCall sends a cancel whose answer the client ignores.
func (a *attempt) abandonCall() {
	a.connection.isClosed = true
	a.connection.sendCancel()
}

func (c *connection) sendCancel() {
	c.loop.postAfter(c.latency, func() { c.session.HandleCall(&pb.Call{Operation: pb.Operation_OPERATION_CANCEL}) })
}

// recordLoss must precede a lookup, which disables the resume state.
func (a *attempt) recordLoss() {
	a.resume.canBeginAgain = a.resume.canBeginAgain || a.resume.isAutomatic && a.IsPipelined && !a.isCanceled && a.resume.CanBeginAgain()
}

func (a *attempt) handleLostReply() {
	a.recordLoss()
	if a.resume.isAutomatic && a.IsPipelined && a.primaryKey != "" {
		a.abandonOnPrimary()
	}
	a.resolveUnknownOutcome()
}

// abandonOnPrimary uses a session of its own, because the attempt's next connection is that of its lookup.
func (a *attempt) abandonOnPrimary() {
	if target := a.chooseResumeNode(); target != nil {
		l, abandon := drawElement(a.random, target.loops), failover.MakePrimaryAbandonCall(a.Txn.String(), a.primaryKey)
		l.postAfter(a.connection.latency, func() { l.engine.Coordinator().OpenSession(func(*pb.Reply) {}).HandleCall(abandon) })
	}
}

func (a *attempt) resolveUnknownOutcome() {
	a.resume.Disable()
	if a.IsPipelined {
		a.abandonCall()
	}
	if failover.NeedsLookup(nil, a.primaryKey) {
		a.lookUpOutcome()
	} else {
		a.end(model.OutcomeUnavailable)
	}
}

// interpretLookup returns what a client concludes from result.
func interpretLookup(request coordinator.LookupRequest, result coordinator.LookupResult) model.Outcome {
	switch isCommitted, isKnown := failover.InterpretLookup(&pb.GetOutcomeRequest{KeyShardOnly: request.IsKeyShardOnly},
		&pb.GetOutcomeResponse{Outcome: pb.Outcome(result.Outcome), FirstWriteExcluded: result.IsFirstWriteExcluded}); {
	case isCommitted:
		return model.OutcomeCommitted
	case isKnown:
		return model.OutcomeLockLost
	default:
		return model.OutcomeUnknown
	}
}

// lookUpOutcome asks random nodes until one knows whether the attempt has committed.
// Half of the lookups have a random key, unless knowsFirstWriteKey is set.
func (a *attempt) lookUpOutcome() {
	a.cancelTimer.Stop()
	if a.hasEnded() {
		return
	}
	a.traits.addTrait(a.Txn, traitLookedUp)
	if !a.connect(drawElement(a.random, a.nodes)) {
		const reconnectDelay = 100 * time.Millisecond
		a.schedule(reconnectDelay, a.lookUpOutcome)
		return
	}
	c := a.connection
	request := coordinator.LookupRequest{Txn: a.Txn, FirstWriteKey: a.primaryKey, IsKeyShardOnly: a.knowsFirstWriteKey || a.random.drawBool(50)}
	if request.IsKeyShardOnly = request.IsKeyShardOnly && !a.resume.hasMismatch; !request.IsKeyShardOnly {
		request.FirstWriteKey = strconv.Itoa(a.random.Int())
	}
	c.loop.postAfter(c.latency, func() {
		c.loop.engine.Coordinator().LookUpOutcome(request, func(result coordinator.LookupResult) {
			outcome := interpretLookup(request, result)
			a.coverage[getLookupCounter(outcome)]++
			a.hasUnknownLookup = outcome == model.OutcomeUnknown
			a.scheduleReply(c, &reply{outcome: outcome})
		})
	})
}

// abandonLookup ends the attempt with an unknown outcome, which no oracle then sees.
func (a *attempt) abandonLookup() {
	a.Outcome = model.OutcomeUnknown
	if a.connection != nil {
		a.connection.isClosed = true
	}
}
