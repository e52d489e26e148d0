package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

var (
	isScriptTraced  = flag.Bool("script-trace", false, "print the trace of each script")
	scriptSeedCount = flag.Uint64("script-seeds", 3, "number of seeds, which vary latencies and ranks, for each script")
)

const (
	// Node i+1 leads shard i, and the next two nodes follow it. The last node coordinates all transactions.
	scriptNodeCount = 7
	coordinatorNode = model.NodeID(scriptNodeCount)
	anyNode         = model.NodeID(0)

	shared    = pb.Operation_OPERATION_LOCK_SHARED
	exclusive = pb.Operation_OPERATION_LOCK_EXCLUSIVE

	// settleTime is enough for any exchange of messages, and much shorter than a pin.
	settleTime = 40 * time.Millisecond
)

// script is a world without random clients or faults. The oracle and verify check it like any run.
type script struct {
	*world
	t            *testing.T
	interceptors []*interceptor
	// hasSeededBug leaves wrong outcomes to the oracle and verify.
	hasSeededBug bool
}

func runScript(t *testing.T, body func(*script), configurations ...func(*world)) {
	t.Parallel()
	for seed := range *scriptSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			result := collectScriptResult(t, seed, body, configurations...)
			require.Empty(t, result.Violations)
			require.NoError(t, result.Report.Err())
		})
	}
}

func collectScriptResult(t *testing.T, seed uint64, body func(*script), configurations ...func(*world)) Result {
	options := Options{Verify: true}
	if *isScriptTraced {
		options.Trace = t.Output()
	}
	s := &script{t: t, world: newWorld(makeLocalNetworkPlan(scriptNodeCount, scriptNodeCount), newRandomSource(seed), options)}
	for _, configure := range configurations {
		configure(s.world)
	}
	s.network.intercept = s.interceptMessage
	s.startCluster()
	body(s)
	s.checkFinalState()
	s.feeds.checkConsumers(nil)
	return s.collectResult()
}

// interceptor collects the messages from one node to another whose description contains text.
type interceptor struct {
	*script
	from, to      model.NodeID
	text          string
	isWithholding bool
	messages      []message
}

func (s *script) observeMessages(from, to model.NodeID, text string) *interceptor {
	s.interceptors = append(s.interceptors, &interceptor{script: s, from: from, to: to, text: text})
	return s.interceptors[len(s.interceptors)-1]
}

func (s *script) withholdMessages(from, to model.NodeID, text string) *interceptor {
	created := s.observeMessages(from, to, text)
	created.isWithholding = true
	return created
}

func (s *script) interceptMessage(m message) (isWithheld bool) {
	for _, t := range s.interceptors {
		if m.Kind < wire.FirstReplicationKind && (t.from == anyNode || t.from == m.from) && (t.to == anyNode || t.to == m.to) &&
			strings.Contains(m.String(), t.text) {
			t.messages, isWithheld = append(t.messages, m), isWithheld || t.isWithholding
		}
	}
	return isWithheld
}

func (i *interceptor) waitForMessages(count int) {
	i.t.Helper()
	i.waitUntil(fmt.Sprintf("%d messages with %q", count, i.text), func() bool { return len(i.messages) >= count })
}

func (i *interceptor) removeInterceptor() { i.interceptors = deleteElement(i.interceptors, i) }

// deliverMessages removes the interceptor. The messages of an interceptor that only observed arrive as duplicates.
func (i *interceptor) deliverMessages() {
	i.removeInterceptor()
	for _, m := range i.messages {
		i.network.deliverMessage(m)
	}
}

// reportLoss removes the interceptor, and resets its link instead of delivering the messages.
func (i *interceptor) reportLoss() {
	i.removeInterceptor()
	i.network.reportReset(i.getNode(i.from), i.getNode(i.to))
}

// waitUntil requires isDone within the time limit of P3.
func (s *script) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	require.True(s.t, s.runUntil(config.MaxBreakTime, isDone), "timeout waiting for %s; violations: %v", description, s.violations)
}

func (s *script) waitForAbort() {
	s.t.Helper()
	s.waitUntil("an abort", func() bool { return len(s.locks.victims) > 0 })
}

func (s *script) requireOutcome(expected model.Outcome, attempts ...*attempt) {
	s.t.Helper()
	s.waitUntil(expected.String(), func() bool {
		return !slices.ContainsFunc(attempts, func(a *attempt) bool { return !a.hasEnded() })
	})
	for _, a := range attempts {
		if !s.hasSeededBug {
			require.Equal(s.t, expected.String(), a.Outcome.String())
		}
	}
}

func (s *script) requireWaiting(a *attempt) {
	s.t.Helper()
	require.False(s.t, a.hasEnded() || a.isGranted(), "expected a pending lock call; outcome is %s", a.Outcome)
}

func (s *script) requireVictimCount(expected int) {
	s.t.Helper()
	require.Equal(s.t, expected, len(s.locks.victims))
}

func (a *attempt) isGranted() bool { return a.Locks[len(a.Locks)-1].Granted }

// beginHolding returns a transaction that holds keys.
func (s *script) beginHolding(priority uint8, operation pb.Operation, keys ...string) *attempt {
	s.t.Helper()
	s.waitUntil("the coordinator to accept clients", s.getNode(coordinatorNode).acceptsClients)
	a := s.beginAttempt(s.getNode(coordinatorNode), priority)
	s.acquireLocks(a, operation, keys...)
	return a
}

// beginWaiting returns a transaction that is queued on key, and commits once it has the lock.
func (s *script) beginWaiting(key string) *attempt {
	a := s.beginAttempt(s.getNode(coordinatorNode), 0)
	a.lockAndCommit(key)
	s.runFor(settleTime)
	return a
}

func (s *script) acquireLocks(a *attempt, operation pb.Operation, keys ...string) {
	s.t.Helper()
	a.addSteps(step{operation: operation, keys: keys})
	s.waitUntil("a grant", func() bool { return !a.isBusy })
}

func (a *attempt) lockAndCommit(key string) {
	a.addSteps(step{operation: exclusive, keys: []string{key}})
	a.commitAfter(0)
}

func (a *attempt) commitAfter(delay time.Duration) {
	a.addSteps(step{operation: pb.Operation_OPERATION_COMMIT, delay: delay})
}

// closePair makes victim wait on shard 1, the resolver, and then survivor on shard 0.
func (s *script) closePair(otherVictimKeys ...string) (victim, survivor *attempt) {
	victim, survivor = s.beginHolding(0, exclusive, append(otherVictimKeys, "{0}a")...), s.beginHolding(1, exclusive, "{1}b")
	victim.lockAndCommit("{1}b")
	s.runFor(settleTime)
	survivor.lockAndCommit("{0}a")
	return victim, survivor
}

func (s *script) startFault(inject func(*faultInjector, *node) ([]*node, func()), target model.NodeID) (heal func()) {
	affected, heal := inject(s.faults, s.getNode(target))
	return s.faults.trackFault("scripted", affected, heal)
}

func isolateNode(f *faultInjector, target *node) ([]*node, func()) {
	return []*node{target}, f.network.partitionNodes(target)
}
