package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/engine/unary"
	"github.com/edgechase/edgechase/internal/storage"
)

// addWithdrawal returns a request that takes amount from the first account, or deposits a negative one.
func (l *requestLoad) addWithdrawal(idempotencyKey string, amount int64) *unaryRequest {
	step := &pb.Step{Kind: pb.StepKind_STEP_KIND_ADD, Key: []byte(l.accounts[0]), Delta: -amount, Minimum: new(int64(0))}
	return l.addRequest(&pb.RunStepsRequest{IdempotencyKey: []byte(idempotencyKey), Steps: []*pb.Step{step}}, func() {})
}

func (s *script) newRequestLoad() *requestLoad {
	s.waitUntil("the coordinator to accept clients", s.getNode(coordinatorNode).acceptsClients)
	return &requestLoad{world: s.world, accounts: []string{"{0}account"}}
}

func (s *script) runRequest(l *requestLoad, request *unaryRequest) {
	earlierCount := len(request.results)
	l.sendRequest(request, s.getNode(coordinatorNode))
	s.waitUntil("a result", func() bool { return len(request.results) > earlierCount })
}

// No caller sees the first reply, and the second must not come from another commit.
func runRepetitionAfterLostReply(s *script) {
	l := s.newRequestLoad()
	deposit := l.addWithdrawal("{1}deposit", -5)
	l.sendCall(deposit.source, s.getNode(coordinatorNode), func(unary.Result, bool) {})
	s.runFor(settleTime)
	s.runRequest(l, deposit)
	l.checkResults()
}

func TestRepetitionAfterLostReplyIsNotApplied(t *testing.T) {
	runScript(t, runRepetitionAfterLostReply)
}

func runRepetitionOfFailedCondition(s *script) {
	l := s.newRequestLoad()
	withdrawal := l.addWithdrawal("{1}withdrawal", 5)
	s.runRequest(l, withdrawal)
	s.runRequest(l, l.addWithdrawal("{2}deposit", -5))
	s.runRequest(l, withdrawal)
	l.checkResults()
}

func TestFailedConditionStaysFailed(t *testing.T) { runScript(t, runRepetitionOfFailedCondition) }

// Calls queue on a row whose leader is not their coordinator. The records of some are on that shard, and each call has a duplicate.
func runDuplicatesOfDelegatedCalls(s *script) {
	l := s.newRequestLoad()
	holder, first := s.beginHolding(0, exclusive, "{3}blocker"), l.addWithdrawal("first", -1)
	first.source.Steps = append(first.source.Steps, &pb.Step{Kind: pb.StepKind_STEP_KIND_READ, Key: []byte("{3}blocker")})
	l.sendRequest(first, s.getNode(coordinatorNode))
	s.runFor(settleTime)
	for index := range 12 {
		request := l.addWithdrawal(fmt.Sprintf("{%d}request%d", index%3, index), int64(index%4*3-4))
		l.sendRequest(request, s.getNode(coordinatorNode))
		s.runFor(time.Millisecond)
		l.sendRequest(request, s.getNode(coordinatorNode-1))
	}
	s.runFor(settleTime)
	holder.addSteps(step{operation: pb.Operation_OPERATION_ROLLBACK})
	l.checkResults()
	var delegatedCount uint64
	for loop := range s.listLoops {
		delegatedCount += loop.engine.GetStats().DelegatedCommits
	}
	require.Positive(s.t, delegatedCount)
}

func TestDuplicatesOfDelegatedCallsGetTheirResults(t *testing.T) {
	runScript(t, runDuplicatesOfDelegatedCalls)
}

func (s *script) countRequestRecords() (recordCount int) {
	for loop := range s.listLoops {
		for _, shard := range loop.engine.GetServingShards() {
			loop.engine.Shards().ReadRequestRecords(shard, nil, storage.PageLimit{RowCount: 1 << 20, ByteCount: 1 << 30},
				func(page storage.RowPage) { recordCount += page.RowCount })
		}
	}
	s.runFor(settleTime)
	return recordCount
}

// The records fill several pages, and their shard changes its leader before they expire.
func runExpiry(s *script) {
	const retention, requestCount = config.MinRequestRetention, 600
	l := s.newRequestLoad()
	for loop := range s.listLoops {
		loop.engine.Coordinator().Cluster.Limits.RequestRetention = retention
		loop.post(func() { unary.StartRunner(loop.engine.Coordinator(), loop.engine.Shards()) }) // It expires records with that retention.
	}
	startTime := s.now
	for index := range requestCount {
		l.sendRequest(l.addWithdrawal(fmt.Sprint("{1}deposit", index), -1), s.getNode(coordinatorNode))
	}
	l.waitForResults()
	heal := s.startFault(isolateNode, 2)
	s.runFor(config.MaxBreakTime)
	heal()
	s.runFor(startTime + retention - 2*time.Second - s.now)
	if l.checkResults(); !s.hasSeededBug {
		require.Equal(s.t, requestCount+1, s.countRequestRecords())
		require.True(s.t, s.pollUntil(retention+retention/2, func() bool { return s.countRequestRecords() == 0 }))
	}
}

func TestRequestRecordsExpireAfterTheirRetention(t *testing.T) { runScript(t, runExpiry) }
