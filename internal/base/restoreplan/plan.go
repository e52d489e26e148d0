// Package restoreplan chooses the steps of a restore. It does no I/O, so the client and the simulator run the same code.
//
// A restore is a two-phase commit whose decision is the state of model.RestoreDecisionShard:
//
//	check all -> reserve it -> reserve others -> it loads   -> others load -> rows -> others end -> it ends
//	                                          \> it cancels -> others cancel
//
// Run trusts nothing else. After any unexpected reply it reads the decision again, and continues from
// there, so it also completes the steps of a concurrent or interrupted caller.
package restoreplan

import (
	"errors"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Step asks the shards in [StartShard, EndShard) to advance to State. The zero State only reads theirs.
type Step struct {
	StartShard, EndShard model.ShardID
	State                model.RestoreState
	// HasRows means that the requests carry the input. A shard without rows needs none.
	HasRows bool
}

// Reply is a shard's answer to a Step.
type Reply struct {
	State                model.RestoreState
	HasRows, HasOpenTxns bool
}

// ConflictError means that a shard was reachable, but did not take a step.
type ConflictError struct {
	Shard model.ShardID
	Reply Reply
}

func (e *ConflictError) Error() string {
	switch {
	case e.Reply.HasOpenTxns:
		return fmt.Sprintf("shard %d has open transactions", e.Shard)
	case e.Reply.HasRows && e.Reply.State.Phase == model.RestoreEnded:
		return fmt.Sprintf("shard %d has rows, and has finished a restore or import with checksum %016x", e.Shard, e.Reply.State.Source)
	case e.Reply.HasRows && e.Reply.State.Phase != model.RestoreLoading:
		return fmt.Sprintf("shard %d has rows", e.Shard)
	default:
		return fmt.Sprintf("shard %d is in a restore or import of other rows; finish that one, or use a new cluster", e.Shard)
	}
}

// CheckReply returns a *ConflictError unless shard has taken the step.
func (s Step) CheckReply(shard model.ShardID, reply Reply) error {
	if isRead := s.State.Phase == model.RestoreNone; !isRead && reply.State != s.State || reply.HasRows && s.State.Phase <= model.RestoreReserved {
		return &ConflictError{shard, reply}
	}
	return nil
}

// Executor makes the calls of a restore. Its methods return once they have their result.
type Executor interface {
	// ReadDecision returns the state of model.RestoreDecisionShard.
	ReadDecision() (state model.RestoreState, shardCount int, err error)
	// RunStep returns the first error of a call or of Step.CheckReply. It must attempt
	// a step to model.RestoreCanceled even if its caller has canceled the restore.
	RunStep(step Step) error
}

// Run starts or continues the restore of the input with checksum source.
func Run(executor Executor, source uint64) error {
	decision, shardCount, err := executor.ReadDecision()
	if err != nil {
		return err
	}
	p := &plan{executor: executor, source: source, shardCount: model.ShardID(shardCount), initial: decision, decision: decision}
	for {
		err := p.followDecision()
		if errors.As(err, new(*ConflictError)) {
			if decision, _, readErr := executor.ReadDecision(); readErr != nil {
				err = readErr
			} else if decision != p.decision {
				p.decision = decision
				continue
			}
		}
		if err != nil {
			if cancelErr := p.cancelReservation(); cancelErr != nil {
				return fmt.Errorf("%w; shards may stay reserved until the restore is repeated: %s", err, cancelErr.Error())
			}
		}
		return err
	}
}

type plan struct {
	executor   Executor
	source     uint64
	shardCount model.ShardID
	// initial and decision are the first and the last known state of model.RestoreDecisionShard.
	initial, decision model.RestoreState
	// reservation is the last one that this caller has requested or joined.
	reservation model.RestoreState
}

func (p *plan) followDecision() error {
	isSameSource := p.decision.Source == p.source
	switch phase := p.decision.Phase; {
	case isSameSource && phase == model.RestoreEnded && p.decision != p.initial:
		return nil
	case isSameSource && phase == model.RestoreLoading:
		return p.loadShards()
	case isSameSource && phase == model.RestoreReserved:
		return p.reserveShards(p.decision.Run)
	case phase == model.RestoreLoading, phase == model.RestoreReserved && p.decision != p.initial:
		return &ConflictError{model.RestoreDecisionShard, Reply{State: p.decision}}
	case phase == model.RestoreReserved:
		return p.reserveShards(p.decision.Run + 1) // Its caller may have stopped, and it has loaded no row.
	case phase == model.RestoreCanceled:
		if err := p.advanceOthers(p.decision); err != nil {
			return err
		}
	default:
	}
	// Reading first keeps a wrong target from refusing its clients even briefly.
	if err := p.executor.RunStep(Step{EndShard: p.shardCount}); err != nil {
		return err
	}
	return p.reserveShards(p.decision.Run + 1)
}

func (p *plan) reserveShards(run uint64) error {
	p.reservation = model.RestoreState{Run: run, Source: p.source, Phase: model.RestoreReserved}
	if err := p.advanceDecision(p.reservation); err != nil {
		return err
	}
	if err := p.advanceOthers(p.reservation); err != nil {
		return err
	}
	if err := p.advanceDecision(p.reservation.WithPhase(model.RestoreLoading)); err != nil {
		return err
	}
	return p.loadShards()
}

func (p *plan) loadShards() error {
	ended := p.decision.WithPhase(model.RestoreEnded)
	err := p.advanceOthers(p.decision)
	if err == nil {
		err = p.executor.RunStep(Step{EndShard: p.shardCount, State: p.decision, HasRows: true})
	}
	// One ended shard proves that some caller has loaded the rows of all.
	if conflict := new(ConflictError); err != nil && (!errors.As(err, &conflict) || conflict.Reply.State != ended) {
		return err
	}
	if err := p.advanceOthers(ended); err != nil {
		return err
	}
	return p.advanceDecision(ended)
}

// cancelReservation has no effect once any caller has decided to load.
func (p *plan) cancelReservation() error {
	if p.reservation.Run == 0 || p.decision.Phase == model.RestoreLoading {
		return nil
	}
	err := p.advanceDecision(p.reservation.WithPhase(model.RestoreCanceled))
	if err == nil {
		err = p.advanceOthers(p.decision)
	}
	if errors.As(err, new(*ConflictError)) {
		return nil // The shards belong to another caller's run.
	}
	return err
}

func (p *plan) advanceDecision(state model.RestoreState) error {
	err := p.executor.RunStep(Step{StartShard: model.RestoreDecisionShard, EndShard: model.RestoreDecisionShard + 1, State: state})
	if err == nil {
		p.decision = state
	}
	return err
}

func (p *plan) advanceOthers(state model.RestoreState) error {
	return p.executor.RunStep(Step{StartShard: model.RestoreDecisionShard + 1, EndShard: p.shardCount, State: state})
}
