package placement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
)

// recoveryStallTimeout ends a step of a recovery in which a survivor fails.
const recoveryStallTimeout = 30 * time.Second

type recoveryRequests = map[model.NodeID]*recoveryplan.Request

// sendRecoveryRequests calls all nodes at once.
func (o *Operator) sendRecoveryRequests(ctx context.Context, requests recoveryRequests) (map[model.NodeID]*recoveryplan.NodeReport, map[model.NodeID]error) {
	reports, failures := map[model.NodeID]*recoveryplan.NodeReport{}, map[model.NodeID]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for node, request := range requests {
		calls.Go(func() {
			report, err := o.client.SendRecoveryRequest(ctx, node, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[node] = err
			} else {
				reports[node] = report
			}
		})
	}
	calls.Wait()
	return reports, failures
}

// surveyNodes fails if a node outside lostNodes gives no report.
func (o *Operator) surveyNodes(ctx context.Context, nodes, lostNodes []model.NodeID) (*recoveryplan.Plan, []model.NodeID, error) {
	requests := recoveryRequests{}
	for _, node := range nodes {
		requests[node] = new(recoveryplan.Request)
	}
	reports, failures := o.sendRecoveryRequests(ctx, requests)
	if mismatch := o.client.GetConfigMismatch(); mismatch != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidRequest, mismatch)
	}
	maps.DeleteFunc(failures, func(node model.NodeID, _ error) bool { return slices.Contains(lostNodes, node) })
	if failed := slices.Sorted(maps.Keys(failures)); len(failed) > 0 {
		return nil, nil, fmt.Errorf("nodes %v give no report; start them, or add them to --lost-nodes if they are stopped: %w", failed, failures[failed[0]])
	}
	if len(reports) == 0 {
		return nil, nil, errors.New("no node answers")
	}
	plan, err := recoveryplan.Build(recoveryplan.Survey{Cluster: o.cluster, Reports: reports, UnixMilliseconds: time.Now().UnixMilli()})
	return plan, slices.Sorted(maps.Keys(reports)), err
}

// PlanRecovery changes nothing. It omits a shard that serves within a few elections, and takes a node of lostNodes that answers for a survivor.
func (o *Operator) PlanRecovery(ctx context.Context, lostNodes []model.NodeID) (*recoveryplan.Plan, error) {
	for _, node := range lostNodes {
		if _, isListed := o.cluster.FindNode(node); !isListed {
			return nil, fmt.Errorf("%w: lost node %d is not in %s", ErrInvalidRequest, node, o.options.ConfigPath)
		}
	}
	plan, survivors, err := o.surveyNodes(ctx, o.cluster.ListNodeIDs(), lostNodes)
	if err != nil {
		return nil, err
	}
	for _, node := range lostNodes {
		if slices.Contains(survivors, node) {
			o.printProgress("node %d answers, so it counts as a survivor", node)
		}
	}
	// An empty plan is repeated too, because a leader keeps its lease for a moment after the loss of its quorum.
	for stableSince := time.Now(); time.Since(stableSince) < recoveryplan.GetSettleTime(&o.cluster.Timers); {
		time.Sleep(o.client.ScalePollInterval(pollInterval))
		previous := plan.ListShards()
		if plan, _, err = o.surveyNodes(ctx, survivors, nil); err != nil {
			return nil, err
		}
		if !slices.Equal(previous, plan.ListShards()) {
			stableSince = time.Now()
		}
	}
	return plan, nil
}

// ApplyRecovery returns the final plan once its shards serve. After an error, some may stay sealed until the next recovery.
func (o *Operator) ApplyRecovery(ctx context.Context, plan *recoveryplan.Plan) (*recoveryplan.Plan, error) {
	run, progress := recoveryplan.NewRun(plan), rate.Sometimes{Interval: progressInterval}
	for answerTime, requests := time.Now(), run.ListRequests(); len(requests) > 0; requests = run.ListRequests() {
		reports, failures := o.sendRecoveryRequests(ctx, requests)
		for _, node := range slices.Sorted(maps.Keys(reports)) {
			if err := run.HandleReport(node, reports[node]); err != nil {
				return nil, err
			}
		}
		failure := errors.Join(slices.Collect(maps.Values(failures))...)
		switch {
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case failure == nil:
			answerTime = time.Now()
		case time.Since(answerTime) > recoveryStallTimeout:
			return nil, failure
		default:
			progress.Do(func() { o.printProgress("waiting: %v", failure) })
		}
		time.Sleep(o.client.ScalePollInterval(pollInterval))
	}
	return run.GetFinalPlan(), o.waitForRecoveredShards(ctx, run.GetFinalPlan())
}

// waitForRecoveredShards asks only the survivors, because a silent node would delay each round by seconds.
func (o *Operator) waitForRecoveredShards(ctx context.Context, plan *recoveryplan.Plan) error {
	requests, progress := recoveryRequests{}, rate.Sometimes{Interval: progressInterval}
	for _, node := range plan.ListSurvivors() {
		requests[node] = new(recoveryplan.Request)
	}
	for startTime := time.Now(); ; time.Sleep(o.client.ScalePollInterval(pollInterval)) {
		reports, failures := o.sendRecoveryRequests(ctx, requests)
		waiting := plan.ListWaitingShards(reports)
		switch {
		case len(waiting) == 0:
			return nil
		case ctx.Err() != nil || len(failures) > 0 && time.Since(startTime) > recoveryStallTimeout:
			return errors.Join(fmt.Errorf("shards %v do not serve yet", waiting), context.Cause(ctx), errors.Join(slices.Collect(maps.Values(failures))...))
		case time.Since(startTime) > progressInterval:
			progress.Do(func() { o.printProgress("waiting: %d shards do not serve yet", len(waiting)) })
		}
	}
}
