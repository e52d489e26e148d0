package verify

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

const (
	testNodeCount = 5
	testStartTime = 1_700_000_000 * steady.Second // in the past
	testPin       = 250 * time.Millisecond
	// testStep is the default time between two records.
	testStep = 10 * time.Microsecond
)

// scenario builds the logs and the history of a cluster in which node n+1 first leads shard n.
type scenario struct {
	Recording
	now         int64
	step        time.Duration
	timestamp   model.Timestamp
	wallOffsets map[model.NodeID]time.Duration
	leaders     map[model.ShardID]model.NodeID
	epochs      map[model.ShardID]uint64
	voters      []model.NodeID // of the next TableOpen
}

// testTxn is one transaction of a scenario.
type testTxn struct {
	history.Attempt
	grants []eventlog.Record
	wait   eventlog.Record
}

func newScenario(wallOffsets map[model.NodeID]time.Duration) *scenario {
	s := &scenario{
		Recording: Recording{ShardCount: testNodeCount}, now: testStartTime, step: testStep, wallOffsets: make(map[model.NodeID]time.Duration),
		leaders: make(map[model.ShardID]model.NodeID), epochs: make(map[model.ShardID]uint64),
	}
	maps.Copy(s.wallOffsets, wallOffsets)
	for index := range testNodeCount {
		s.Streams = append(s.Streams, RecordedStream{ID: eventlog.StreamID{Node: model.NodeID(index + 1)}})
		s.openEpoch(model.ShardID(index), model.NodeID(index+1))
	}
	return s
}

func (s *scenario) advanceTime(duration time.Duration) { s.now += int64(duration) }

func (s *scenario) getClientTime() int64 {
	s.advanceTime(s.step)
	return s.now / steady.Microsecond
}

func (s *scenario) appendOnNode(node model.NodeID, record eventlog.Record) eventlog.Record {
	s.advanceTime(s.step)
	record.WallTime, record.Monotonic = s.now+int64(s.wallOffsets[node]), time.Duration(s.now-testStartTime)+time.Duration(node)*time.Hour
	s.timestamp = max(s.timestamp+1, model.Timestamp(record.WallTime))
	record.Timestamp = s.timestamp
	if stream := &s.Streams[node-1]; !stream.IsTorn {
		stream.Records = append(stream.Records, record)
	}
	return record
}

func (s *scenario) appendRecord(record eventlog.Record) eventlog.Record {
	return s.appendOnNode(s.leaders[record.Shard], record)
}

// tearLog drops all later records of node.
func (s *scenario) tearLog(node model.NodeID) { s.Streams[node-1].IsTorn = true }

// restartNode ends the log of node, and starts another whose wall clock is off by wallOffset.
func (s *scenario) restartNode(node model.NodeID, wallOffset time.Duration) {
	s.tearLog(node)
	s.Streams = append(s.Streams, s.Streams[node-1])
	s.Streams[node-1] = RecordedStream{ID: eventlog.StreamID{Node: node, Incarnation: int64(len(s.Streams))}}
	s.wallOffsets[node] = wallOffset
}

func (s *scenario) deleteRecords(matches func(eventlog.Record) bool) {
	for index := range s.Streams {
		s.Streams[index].Records = slices.DeleteFunc(s.Streams[index].Records, matches)
	}
}

// runFault schedules a fault from now, and advances the time to its end.
func (s *scenario) runFault(kind string, duration time.Duration, nodes ...model.NodeID) {
	start := s.getClientTime()
	s.advanceTime(duration)
	s.Faults = append(s.Faults, history.Fault{Kind: kind, Nodes: nodes, StartTime: start, EndTime: s.getClientTime()})
}

func (s *scenario) openEpoch(shard model.ShardID, node model.NodeID, carried ...eventlog.Record) {
	s.epochs[shard]++
	s.openTable(shard, node, false, carried...)
}

func (s *scenario) openTable(shard model.ShardID, node model.NodeID, isCarried bool, carried ...eventlog.Record) {
	s.leaders[shard] = node
	s.appendRecord(eventlog.Record{Type: eventlog.TableOpen, Shard: shard, Epoch: s.epochs[shard], Carried: isCarried, Voters: s.voters})
	for _, record := range carried {
		record.Carried, record.Since = true, record.Timestamp
		s.appendRecord(record)
	}
}

func (s *scenario) beginTxn(coordinator model.NodeID) *testTxn {
	s.timestamp = max(s.timestamp+1, model.Timestamp(s.now+int64(s.wallOffsets[coordinator])))
	id := model.TxnID{Sequence: uint64(s.timestamp), Coordinator: model.MakeCoordinatorID(coordinator, 0, 0)}
	return &testTxn{Attempt: history.Attempt{Txn: id, StartTime: s.getClientTime()}}
}

func (s *scenario) requestLock(txn *testTxn, recordType eventlog.Type, key string, mode model.Mode) eventlog.Record {
	txn.Locks = append(txn.Locks, history.LockCall{Key: key, Mode: mode, StartTime: s.getClientTime()})
	return s.appendRecord(eventlog.Record{
		Type: recordType, Shard: model.FindShard(key, testNodeCount), Txn: txn.Txn, Request: uint32(len(txn.Locks)), Key: key, Mode: mode,
	})
}

func (txn *testTxn) getLastCall() *history.LockCall { return &txn.Locks[len(txn.Locks)-1] }

func (s *scenario) grantLock(txn *testTxn, key string, mode model.Mode) *testTxn {
	txn.grants = append(txn.grants, s.requestLock(txn, eventlog.Grant, key, mode))
	txn.getLastCall().Granted, txn.getLastCall().EndTime = true, s.getClientTime()
	return txn
}

func (s *scenario) enqueueWait(txn *testTxn, key string, mode model.Mode) *testTxn {
	txn.wait = s.requestLock(txn, eventlog.Wait, key, mode)
	return txn
}

func (s *scenario) endWait(txn *testTxn, recordType eventlog.Type, outcome model.Outcome) {
	record := txn.wait
	record.Type, record.Outcome = recordType, outcome
	s.appendRecord(record)
	txn.getLastCall().EndTime = s.getClientTime()
}

func (s *scenario) appendOnHeldShards(txn *testTxn, recordType eventlog.Type, outcome model.Outcome) {
	for _, grant := range txn.grants {
		s.appendRecord(eventlog.Record{Type: recordType, Shard: grant.Shard, Txn: txn.Txn, Outcome: outcome})
	}
}

func (s *scenario) reportOutcome(txn *testTxn, outcome model.Outcome) {
	txn.Outcome, txn.EndTime = outcome, s.getClientTime()
	s.Attempts = append(s.Attempts, txn.Attempt)
}

// formRing returns size transactions. Member i, coordinated by node 1, holds a key on shard i and waits for member i+1.
func (s *scenario) formRing(size int) (members []*testTxn) {
	for index := range size {
		members = append(members, s.grantLock(s.beginTxn(1), fmt.Sprintf("{%d}ring", index), model.Exclusive))
	}
	for index, member := range members {
		s.enqueueWait(member, members[(index+1)%size].grants[0].Key, model.Exclusive)
	}
	return members
}

// resolution is one attempt to break a cycle, whose first member is the victim.
type resolution struct {
	*scenario
	members     []*testTxn
	certificate model.Certificate
	startTime   int64
}

func (s *scenario) pinCycle(members ...*testTxn) *resolution {
	r := &resolution{scenario: s, members: members, startTime: s.now}
	r.certificate.Attempt = model.AttemptID{Resolver: members[0].wait.Shard, Number: uint64(s.timestamp)}
	for index, member := range members {
		wait, holder := member.wait, members[(index+1)%len(members)]
		s.appendRecord(eventlog.Record{
			Type: eventlog.Pin, Shard: wait.Shard, Txn: wait.Txn, Request: wait.Request, Holder: holder.Txn, Attempt: r.certificate.Attempt, Duration: testPin,
		})
		edge := model.CertificateEdge{
			Waiter: model.WaitID{Txn: wait.Txn, Request: wait.Request}, Shard: wait.Shard, Epoch: s.epochs[wait.Shard],
			Node: s.leaders[wait.Shard], Key: wait.Key, WaitMode: wait.Mode, WaitedAt: wait.Timestamp,
		}
		for _, grant := range holder.grants {
			if grant.Key == wait.Key {
				edge.GrantRequest, edge.GrantMode, edge.GrantedAt = grant.Request, grant.Mode, grant.Timestamp
			}
		}
		r.certificate.Edges = append(r.certificate.Edges, edge)
	}
	return r
}

func (r *resolution) abortVictim() *resolution {
	victim := r.members[0]
	abort := victim.wait
	abort.Type, abort.Attempt, abort.Duration = eventlog.Abort, r.certificate.Attempt, time.Duration(r.now-r.startTime)+testStep
	for _, edge := range r.certificate.Edges {
		abort.Cycle, victim.Cycle = append(abort.Cycle, edge.Waiter), append(victim.Cycle, edge.Waiter.Txn)
	}
	r.certificate.ID = model.CertificateID{Shard: abort.Shard, DecidedAt: r.appendRecord(abort).Timestamp}
	victim.CertificateID = r.certificate.ID.String()
	for _, edge := range r.certificate.Edges {
		r.appendRecord(eventlog.Record{Type: eventlog.Unpin, Shard: edge.Shard, Attempt: r.certificate.Attempt})
	}
	return r
}

func (r *resolution) certifyOnNode(node model.NodeID) {
	r.appendOnNode(node, eventlog.Record{Type: eventlog.Certify, Shard: r.certificate.ID.Shard, Certificate: &r.certificate})
}

func (r *resolution) finishVictim() {
	r.appendOnHeldShards(r.members[0], eventlog.Release, model.OutcomeDeadlock)
	r.certifyOnNode(r.leaders[r.certificate.ID.Shard])
	r.reportOutcome(r.members[0], model.OutcomeDeadlock)
}

func (s *scenario) breakCycle(members ...*testTxn) {
	s.pinCycle(members...).abortVictim().finishVictim()
}

func encodeValue(number int) model.Value {
	return model.Value{Data: []byte(strconv.Itoa(number)), Exists: true}
}

// callCommit runs a transaction that reads the value before from each key and writes after, up to its commit call.
// If the two are equal, it only reads.
func (s *scenario) callCommit(before, after int, keys ...string) *testTxn {
	txn := s.beginTxn(1)
	for _, key := range keys {
		if before == after {
			s.grantLock(txn, key, model.Shared)
		} else {
			s.grantLock(txn, key, model.Exclusive)
			txn.Writes = append(txn.Writes, model.Write{Key: key, Value: encodeValue(after)})
		}
		txn.getLastCall().Value = encodeValue(before)
	}
	txn.Finish, txn.FinishTime = history.FinishCommit, s.getClientTime()
	return txn
}

func (s *scenario) commitTxn(before, after int, keys ...string) {
	txn := s.callCommit(before, after, keys...)
	s.appendOnHeldShards(txn, eventlog.Release, model.OutcomeCommitted)
	s.reportOutcome(txn, model.OutcomeCommitted)
}

// scenarioTest is a scenario and the findings that it must produce.
type scenarioTest struct {
	name                 string
	build                func(s *scenario)
	violated, unverified []Promise
	checkReport          func(t *testing.T, result *Report)
}

func runScenarioTests(t *testing.T, tests []scenarioTest) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newScenario(nil)
			test.build(s)
			result := s.checkRecording(t)
			requireFindings(t, result, test.violated, test.unverified)
			if test.checkReport != nil {
				test.checkReport(t, result)
			}
		})
	}
}

func (s *scenario) newVerifier(t *testing.T) *verifier {
	sources, err := source.WrapRecording(s.Recording)
	require.NoError(t, err)
	return newVerifier(sources, s.ClockTolerance)
}

func (s *scenario) checkRecording(t *testing.T) *Report {
	result, err := CheckRecords(t.Context(), s.Recording)
	require.NoError(t, err)
	return result
}

func requireFindings(t *testing.T, result *Report, violated, unverified []Promise) {
	t.Helper()
	var text strings.Builder
	require.NoError(t, result.WriteText(&text))
	require.Equal(t, violated, slices.Sorted(maps.Keys(result.ViolationCounts)), text.String())
	require.Equal(t, unverified, slices.Sorted(maps.Keys(result.UnverifiedCounts)), text.String())
	require.Equal(t, len(violated)+len(unverified) == 0, result.OK)
	require.Equal(t, result.OK, result.Err() == nil)
}
