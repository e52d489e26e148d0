// Package restoreplan chooses the steps of a restore. It does no I/O, so the client and the simulator run the same code.
//
// A restore is a two-phase commit whose decision is the state of model.RestoreDecisionShard:
//
//	check all -> reserve it -> reserve others -> it loads   -> others load -> rows -> others end -> it ends
//	                                          \> it cancels -> others cancel
//
// Run trusts nothing else. After any unexpected reply it reads the decision again, and continues from
// there, so it also completes the steps of a concurrent or interrupted caller.
//
// A recovery can set any shard back, to fewer rows or to an earlier state. A caller therefore ends a shard only
// if it has sent all rows itself, under one history key, and it restores a lost decision from the other shards.
package restoreplan

import (
	"errors"
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// ErrUndone means that the caller must send its rows again.
var ErrUndone = errors.New("a recovery may have undone loaded rows")

// Step asks the shards in [StartShard, EndShard) to advance to State. The zero State only reads theirs.
type Step struct {
	StartShard, EndShard model.ShardID
	State                model.RestoreState
	// HasRows means that the requests carry the input. A shard without rows needs none.
	HasRows bool
	// results receives the replies to a read, and baseline has those from before the first row. Both are indexed by shard.
	results, baseline []Reply
}

// GetHistoryKey returns the Reply.HistoryKey that shard must have to take the step, or 0 for any.
func (s Step) GetHistoryKey(shard model.ShardID) uint64 {
	if s.baseline == nil {
		return 0
	}
	return s.baseline[shard].HistoryKey
}

// Reply is a shard's answer to a Step.
type Reply struct {
	State                model.RestoreState
	HasRows, HasOpenTxns bool
	// HistoryKey changes whenever a recovery may have undone commits of the shard. It is 0 from an earlier release.
	HistoryKey uint64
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
	case e.Reply.State.Phase == model.RestoreNone:
		return fmt.Sprintf("shard %d has not entered the restore or import; run it again", e.Shard)
	default:
		return fmt.Sprintf("shard %d is in a restore or import of other rows; finish that one, or use a new cluster", e.Shard)
	}
}

// CheckReply returns ErrUndone or a *ConflictError unless shard has taken the step. The executor must call it for each reply.
func (s Step) CheckReply(shard model.ShardID, reply Reply) error {
	switch expectedKey := s.GetHistoryKey(shard); {
	case s.results != nil:
		s.results[shard] = reply
	case expectedKey != 0 && reply.HistoryKey != 0 && reply.HistoryKey != expectedKey:
		return fmt.Errorf("%w of shard %d", ErrUndone, shard)
	case s.State.Phase == model.RestoreNone:
	case s.State.Phase == model.RestoreLoading && shard != model.RestoreDecisionShard && reply.State.HasBegunToLoad(s.State):
	case s.baseline != nil && reply.State == s.State.WithPhase(model.RestoreEnded): // Another caller has loaded this shard.
	case reply.State != s.State || reply.HasRows && s.State.Phase == model.RestoreReserved:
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
	case phase == model.RestoreLoading, !isSameSource && phase == model.RestoreReserved && p.decision != p.initial:
		return &ConflictError{model.RestoreDecisionShard, Reply{State: p.decision}}
	default:
	}
	// Reading first keeps a wrong target from refusing its clients even briefly.
	replies, err := p.readShards()
	if err != nil {
		return err
	}
	if first := replies[model.RestoreDecisionShard]; first.State != p.decision {
		return &ConflictError{model.RestoreDecisionShard, first}
	}
	if index := slices.IndexFunc(replies, p.isLoadingUndone); index >= 0 {
		return p.resumeLoading(model.ShardID(index), replies[index])
	}
	// Another shard has a higher run only if the decision has changed since the read, or a recovery has undone it.
	lastRun := p.decision.Run
	for _, reply := range replies {
		lastRun = max(lastRun, reply.State.Run)
	}
	switch phase := p.decision.Phase; {
	case phase == model.RestoreReserved && isSameSource && lastRun == p.decision.Run:
		return p.reserveShards(lastRun)
	case phase == model.RestoreCanceled && lastRun == p.decision.Run:
		if err := p.advanceOthers(p.decision); err != nil {
			return err
		}
	default:
	}
	if index := slices.IndexFunc(replies, func(reply Reply) bool { return reply.HasRows }); index >= 0 && p.decision.Phase != model.RestoreReserved {
		return &ConflictError{model.ShardID(index), replies[index]}
	}
	if lastRun > p.decision.Run {
		if decision, _, err := p.executor.ReadDecision(); err != nil {
			return err
		} else if decision != p.decision {
			return &ConflictError{model.RestoreDecisionShard, Reply{State: decision}}
		}
	}
	return p.reserveShards(lastRun + 1) // The caller of a reservation may have stopped, and it has loaded no row.
}

func (p *plan) readShards() ([]Reply, error) {
	replies := make([]Reply, p.shardCount)
	return replies, p.executor.RunStep(Step{EndShard: p.shardCount, results: replies})
}

// isLoadingUndone reports whether reply shows an unfinished load, although the decision is not model.RestoreLoading.
func (p *plan) isLoadingUndone(reply Reply) bool {
	reserved, ended := p.decision.WithPhase(model.RestoreReserved), p.decision.WithPhase(model.RestoreEnded)
	return reply.State.Phase == model.RestoreLoading || p.decision == ended && reply.State == reserved || p.decision == reserved && reply.State == ended
}

// resumeLoading continues the run of shard, for which isLoadingUndone holds.
func (p *plan) resumeLoading(shard model.ShardID, reply Reply) error {
	if reply.State.Source != p.source {
		return &ConflictError{shard, reply}
	}
	p.reservation = model.RestoreState{} // A run that has begun to load is never canceled.
	if !p.decision.HasBegunToLoad(reply.State) {
		for _, phase := range []model.RestorePhase{model.RestoreReserved, model.RestoreLoading} {
			if err := p.advanceDecision(reply.State.WithPhase(phase)); err != nil {
				return err
			}
		}
	}
	return p.loadShards()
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
	loading, ended := p.decision.WithPhase(model.RestoreLoading), p.decision.WithPhase(model.RestoreEnded)
	baseline, err := p.readShards()
	if err != nil {
		return err
	}
	if err := p.reserveUndoneShards(baseline); err != nil {
		return err
	}
	if err := p.advanceOthers(loading); err != nil {
		return err
	}
	for _, step := range []Step{
		{EndShard: p.shardCount, State: loading, HasRows: true},
		{EndShard: p.shardCount}, // No shard serves if another is known to have lost rows.
		{StartShard: model.RestoreDecisionShard + 1, EndShard: p.shardCount, State: ended},
		{StartShard: model.RestoreDecisionShard, EndShard: model.RestoreDecisionShard + 1, State: ended},
	} {
		step.baseline = baseline
		err := p.executor.RunStep(step)
		// Run must not continue after a recovery, because the input may be readable only once.
		if conflict := new(ConflictError); errors.As(err, &conflict) && conflict.Reply.State.Run <= loading.Run {
			return fmt.Errorf("%w: shard %d did not take a step", ErrUndone, conflict.Shard)
		} else if err != nil {
			return err
		}
	}
	p.decision = ended
	return nil
}

// reserveUndoneShards reserves the shards that a recovery has set back to a state before the decision's run.
func (p *plan) reserveUndoneShards(replies []Reply) error {
	for shard := model.RestoreDecisionShard + 1; shard < p.shardCount; shard++ {
		if replies[shard].State.Run >= p.decision.Run {
			continue
		}
		err := p.executor.RunStep(Step{StartShard: shard, EndShard: shard + 1, State: p.decision.WithPhase(model.RestoreReserved)})
		if conflict := new(ConflictError); err != nil && (!errors.As(err, &conflict) || !conflict.Reply.State.HasBegunToLoad(p.decision)) {
			return err
		}
	}
	return nil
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
