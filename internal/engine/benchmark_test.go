package engine

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/cputime"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// transferLoad is a closed loop of uncontended transfers. Each locks three rows and writes two.
type transferLoad struct {
	nodeCount, loopCount, shardCount, clientsPerLoop int
	crossShardShare                                  float64
	valueBytes                                       int
	isPipelined                                      bool
}

const rowsPerTransfer = 3

// transferSession has the clients of one loop, whose first row is on a shard that this loop leads.
type transferSession struct {
	transferLoad
	tb      testing.TB
	loop    *benchmarkLoop
	session *coordinator.Session
	shards  []model.ShardID
	random  *rand.Rand
	value   []byte
	// transfers is indexed by handle, and readyHandles has those whose next call is due.
	transfers                []transfer
	readyHandles, dueHandles []uint64
	commitCount              *int

	// groupCalls have only the handles of the calls that a gateway would decode together.
	groupCalls [8]*pb.Call
	call       pb.Call
	keys       [rowsPerTransfer][]byte
	writes     [2]*pb.Write
	steps      [rowsPerTransfer]*pb.Step
}

type transfer struct {
	shards    [rowsPerTransfer]model.ShardID
	firstRow  uint32
	callCount int32
}

func (load transferLoad) startCluster(tb testing.TB, commitCount *int) *benchmarkCluster {
	value := make([]byte, load.valueBytes)
	cluster := startBenchmarkCluster(tb, load.nodeCount, load.loopCount, load.shardCount, value)
	for index, l := range cluster.loops {
		s := &transferSession{
			transferLoad: load, tb: tb, loop: l, shards: l.engine.GetServingShards(), random: rand.New(rand.NewPCG(1, uint64(index))), value: value,
			transfers: make([]transfer, load.clientsPerLoop), commitCount: commitCount,
			groupCalls: [...]*pb.Call{{}, {}, {}, {}, {}, {}, {}, {}}, writes: [...]*pb.Write{{}, {}}, steps: [...]*pb.Step{{}, {}, {}},
		}
		require.NotEmpty(tb, s.shards)
		s.session = l.engine.Coordinator().OpenSession(s.handleReply)
		for handle := range uint64(load.clientsPerLoop) {
			s.addReadyHandle(handle)
		}
	}
	for *commitCount < 20*load.clientsPerLoop*len(cluster.loops) {
		cluster.runStep()
	}
	return cluster
}

func (s *transferSession) addReadyHandle(handle uint64) {
	if s.readyHandles = append(s.readyHandles, handle); len(s.readyHandles) == 1 {
		s.loop.inbox.AddCallback(scheduler.ClassCall, s.sendCalls, s.loop.now+stepDuration)
	}
}

func (s *transferSession) handleReply(reply *pb.Reply) {
	switch model.Outcome(reply.GetOutcome()) {
	case model.OutcomeOpen:
	case model.OutcomeCommitted:
		s.transfers[reply.GetHandle()].callCount = 0
		*s.commitCount++
	default:
		s.tb.Fatalf("outcome is %s: %s", reply.GetOutcome(), reply.GetDetail())
	}
	s.addReadyHandle(reply.GetHandle())
}

func (s *transferSession) sendCalls() {
	s.dueHandles, s.readyHandles = s.readyHandles, s.dueHandles[:0]
	for group := range slices.Chunk(s.dueHandles, len(s.groupCalls)) {
		for index, handle := range group {
			s.groupCalls[index].Handle = handle
		}
		s.session.PrefetchTxns(s.groupCalls[:len(group)])
		for _, handle := range group {
			s.buildNextCall(handle)
			s.session.HandleCall(&s.call)
		}
	}
}

func (s *transferSession) buildNextCall(handle uint64) {
	t := &s.transfers[handle]
	if s.call = (pb.Call{Handle: handle}); t.callCount == 0 {
		first := s.shards[s.random.IntN(len(s.shards))]
		t.shards, t.firstRow = [...]model.ShardID{first, first, first}, s.random.Uint32()
		if s.random.Float64() < s.crossShardShare {
			t.shards[2] = model.ShardID(s.random.IntN(s.shardCount))
		}
		s.call.Begin, s.call.Resumable, s.call.Label = true, true, "transfer"
	}
	switch t.callCount++; {
	case s.isPipelined:
		for index, step := range s.steps {
			if step.Kind, step.Key, step.Value = pb.StepKind_STEP_KIND_PUT, s.formatKey(t, rowsPerTransfer-1-index), s.value; index == 1 {
				step.Kind, step.Value = pb.StepKind_STEP_KIND_READ, nil
			}
		}
		s.call.Operation, s.call.Steps = pb.Operation_OPERATION_COMMIT_STEPS, s.steps[:]
	case t.callCount <= rowsPerTransfer:
		s.formatKey(t, int(t.callCount-1))
		s.call.Operation, s.call.Keys = pb.Operation_OPERATION_LOCK_EXCLUSIVE, s.keys[t.callCount-1:t.callCount]
	default:
		for index, write := range s.writes {
			write.Key, write.Value = s.formatKey(t, 2*index), s.value
		}
		s.call.Operation, s.call.Writes = pb.Operation_OPERATION_COMMIT, s.writes[:]
	}
}

func (s *transferSession) formatKey(t *transfer, index int) []byte {
	key := append(strconv.AppendUint(append(s.keys[index][:0], '{'), uint64(t.shards[index]), 10), "}accounts/"...)
	s.keys[index] = strconv.AppendUint(key, uint64(t.firstRow)+uint64(index), 10)
	return s.keys[index]
}

// What remains is the ID in the first reply, the label on the shard, and a share of a Raft entry.
func TestUncontendedTransferAllocatesNoTransactionOrLock(t *testing.T) {
	const maxAllocationsPerCommit, measuredCommitCount = 4, 10_000
	commitCount := 0
	cluster := transferLoad{3, 1, 3, 128, 0, 16, false}.startCluster(t, &commitCount)
	allocationCount := testing.AllocsPerRun(1, func() {
		for commitCount = 0; commitCount < measuredCommitCount; {
			cluster.runStep()
		}
	})
	require.Less(t, allocationCount/float64(commitCount), float64(maxAllocationsPerCommit))
}

// BenchmarkCommit measures the engines' work for one commit, summed over its replicas. The state of a "cached" load
// fits the processor's cache. That of a "saturated" one has the size of five nodes at their peak.
func BenchmarkCommit(b *testing.B) {
	for _, named := range []struct {
		name string
		transferLoad
	}{
		{"cached/single-shard", transferLoad{3, 1, 3, 32, 0, 16, false}},
		{"cached/cross-shard", transferLoad{3, 1, 3, 32, 1, 16, false}},
		{"saturated/small", transferLoad{5, 4, 400, 800, 1.0 / 3, 16, false}},
		{"saturated/documents", transferLoad{5, 4, 400, 800, 1.0 / 3, 1000, false}},
		{"saturated/pipelined", transferLoad{5, 4, 400, 800, 1.0 / 3, 16, true}},
	} {
		b.Run(named.name, func(b *testing.B) {
			commitCount := 0
			cluster := named.startCluster(b, &commitCount)
			commitCount, cluster.messageCounts, cluster.recordCount = 0, [wire.KindCount]int{}, 0
			b.ReportAllocs()
			startTimes, _ := cputime.Read()
			for count := 0; b.Loop(); count++ {
				for commitCount <= count {
					cluster.runStep()
				}
			}
			// Two versions can share one core, and so its noise, if they are compared by this figure.
			if times, err := cputime.Read(); err == nil {
				b.ReportMetric(times.Subtract(startTimes).GetProcessSeconds()*1e9/float64(commitCount), "cpu-ns/op")
			}
			var transactionMessageCount, raftMessageCount int
			for kind, count := range cluster.messageCounts {
				if wire.Kind(kind) < wire.FirstReplicationKind {
					transactionMessageCount += count
				} else {
					raftMessageCount += count
				}
			}
			b.ReportMetric(float64(transactionMessageCount)/float64(commitCount), "messages/op")
			b.ReportMetric(float64(raftMessageCount)/float64(commitCount), "raft-messages/op")
			b.ReportMetric(float64(cluster.recordCount)/float64(commitCount), "records/op")
		})
	}
}
