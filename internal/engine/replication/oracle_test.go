package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

const testRowCount = 16

// minStoredEntryBytes is the size from which an entry also counts toward a checkpoint.
const minStoredEntryBytes = 256 << 10

// shardOracle outlives all replicas, and knows all that any of them has applied or led.
type shardOracle struct {
	// retainedLogBytes is the result of StateMachine.GetRetainedLogBytes on all replicas.
	retainedLogBytes int64

	digests     map[uint64]uint64 // by index: the digest of all entries through it
	lastIndex   uint64
	leaderships []*observedTerm
}

// observedTerm is one term of one leader, in cluster time.
type observedTerm struct {
	term        uint64
	openTime    time.Duration // the end of the wait for earlier leases
	leaseExpiry time.Duration
}

type testProposal struct{ term, sequence uint64 }

func (p *testProposal) Code(c *codec.Codec) {
	codec.Int(c, &p.term)
	codec.Int(c, &p.sequence)
}

type testState struct {
	index, digest uint64
	expectedRows  [testRowCount]uint64
	last          testProposal
}

func (s *testState) Code(c *codec.Codec) {
	codec.Int(c, &s.index)
	codec.Int(c, &s.digest)
	for key := range s.expectedRows {
		codec.Int(c, &s.expectedRows[key])
	}
	s.last.Code(c)
}

// testMachine checks each call against the contract and the shardOracle.
type testMachine struct {
	node   *testNode
	shard  model.ShardID
	oracle *shardOracle
	group  Group
	rows   storage.Rows
	state  testState

	leadership    *observedTerm
	proposalCount uint64
}

func (n *testNode) newMachine(shard model.ShardID, group Group, rows storage.Rows) StateMachine {
	n.machines[shard] = &testMachine{node: n, shard: shard, oracle: n.cluster.shards[shard], group: group, rows: rows}
	return n.machines[shard]
}

func (m *testMachine) checkInvariant(isSatisfied bool, violation string) {
	if c := m.node.cluster; !isSatisfied {
		c.t.Fatalf("at %v on node %d, shard %d: %s\n%s", c.now, m.node.id, m.shard, violation, c.formatStatuses())
	}
}

// checkRow does not make latent damage known.
func (m *testMachine) checkRow(key byte) (isReadable bool) {
	var actual uint64
	value, isReadable := m.rows.ReadCached(string([]byte{key}))
	if value.Exists {
		actual = binary.LittleEndian.Uint64(value.Data)
	}
	m.checkInvariant(!isReadable || actual == m.state.expectedRows[key], "a row does not match the state")
	return isReadable
}

func (m *testMachine) Apply(index uint64, data []byte) {
	m.selectOracle()
	var proposal testProposal
	m.checkInvariant(codec.Unmarshal(bytes.TrimRight(data, "\x00"), &proposal) == nil, "corrupt entry")
	state := &m.state
	isFirst := proposal.term > state.last.term && proposal.sequence == 1
	m.checkInvariant(isFirst || proposal == testProposal{state.last.term, state.last.sequence + 1}, "proposals are reordered or have a gap")
	m.checkInvariant(m.leadership == nil || proposal.term <= m.leadership.term, "entry of a later term before StopLeading")
	state.index, state.last = index, proposal
	state.digest = (state.digest^proposal.term<<32^proposal.sequence)*0x9E3779B97F4A7C15 + index
	expected, isKnown := m.oracle.digests[index]
	m.checkInvariant(isKnown && expected == state.digest || !isKnown && index > m.oracle.lastIndex, "a committed entry was lost or replaced")
	m.oracle.digests[index], m.oracle.lastIndex = state.digest, max(m.oracle.lastIndex, index)

	key := byte(index % testRowCount)
	if !m.checkRow(key) && m.leadership != nil { // only a leader's reads find damage
		m.rows.Read(string([]byte{key}), func(model.Value, error) {})
	}
	if len(data) >= minStoredEntryBytes {
		m.rows.Write([]byte("large"), model.Value{Exists: true, Data: data})
	}
	state.expectedRows[key] = state.digest
	m.rows.Write([]byte{key}, model.Value{Exists: true, Data: binary.LittleEndian.AppendUint64(nil, state.digest)})
}

func (m *testMachine) SaveState() []byte { return codec.Marshal(&m.state) }

func (m *testMachine) RestoreState(state []byte) error {
	err := codec.Unmarshal(state, &m.state)
	m.checkInvariant(err == nil, "corrupt state")
	for key := range byte(testRowCount) {
		m.checkRow(key)
	}
	return err
}

func (m *testMachine) StartLeading(term uint64) {
	m.selectOracle()
	m.checkInvariant(m.leadership == nil, "StartLeading without StopLeading")
	n := m.node
	m.leadership = &observedTerm{term: term, openTime: n.convertToClusterTime(max(n.context.Now(), m.group.GetEarlierLeaseExpiry(n.host.env.cluster.Timers.Lease)))}
	m.proposalCount = 0
	for _, other := range m.oracle.leaderships {
		m.checkInvariant(other.term != term, "two leaders in one term")
		m.checkInvariant(other.term > term || other.leaseExpiry <= m.leadership.openTime, "an earlier lease outlasts the lease wait")
	}
	m.oracle.leaderships = append(m.oracle.leaderships, m.leadership)
	m.proposeEntry()
}

func (m *testMachine) StopLeading() {
	m.checkInvariant(m.leadership != nil, "StopLeading without StartLeading")
	m.leadership = nil
}

func (*testMachine) IsCheapToMove() bool { return true }

func (m *testMachine) BeginHandover(target model.NodeID, _ bool) {
	if m.node.ignoresHandovers {
		return
	}
	m.proposeEntry()
	m.group.TransferLeadership(target)
}

func (m *testMachine) Close() {
	m.checkInvariant(m.leadership == nil, "Close without StopLeading")
	delete(m.node.machines, m.shard)
}

func (m *testMachine) proposeEntry() { m.proposePaddedEntry(0) }

func (m *testMachine) proposePaddedEntry(paddingBytes int) {
	m.proposalCount++
	m.group.Propose(append(codec.Marshal(&testProposal{m.leadership.term, m.proposalCount}), make([]byte, paddingBytes)...))
}

// isServing reports whether the machine has waited for earlier leases, holds its own, and has committed in its term.
func (m *testMachine) isServing() bool {
	now := m.node.cluster.now
	return m.leadership != nil && m.leadership.openTime <= now && now < m.leadership.leaseExpiry && m.state.last.term == m.leadership.term
}

func (n *testNode) proposeOnLeaders() {
	for shard := range n.cluster.shards {
		if m := n.machines[model.ShardID(shard)]; m != nil && m.leadership != nil {
			m.proposeEntry()
			if byteCount := n.cluster.creditedEntryBytes; byteCount > 0 && !m.group.FindCreditLimit(byteCount).IsReached() {
				m.group.ReserveCredit(byteCount)
				m.proposePaddedEntry(byteCount)
			}
		}
	}
}

func (n *testNode) checkLeases() {
	for _, m := range n.machines {
		expiry := m.group.GetLeaseExpiry()
		if expiry == 0 {
			continue
		}
		m.checkInvariant(m.leadership != nil, "a follower has a lease")
		m.leadership.leaseExpiry = n.convertToClusterTime(expiry)
		for _, other := range m.oracle.leaderships {
			m.checkInvariant(other.term <= m.leadership.term || m.leadership.leaseExpiry <= other.openTime, "a lease overlaps a later term")
		}
	}
}

// checkAdmissions requires that a voter which joins without a report that it may not skip has the log and the term of its
// last incarnation that joined. A violation loses a commit only after further faults, which random runs rarely add.
func (n *testNode) checkAdmissions() {
	for _, r := range n.host.replicas.open {
		shard := r.log.state.shard
		previous := n.admittedReplicas[shard]
		if r == previous || r.phase == replicaQuerying {
			continue
		}
		n.admittedReplicas[shard] = r
		survey := r.recovery.buildSurvey()
		isSource := r.log.state.generationSync != 0 // of a recovery, which needs no report
		if len(survey.AwaitedNodes) > 0 && !isSource && !survey.IsOnlyLearner() && !isSkipSafe(survey) {
			isCurrent := previous != nil && previous.log.memory.getLastPosition() == r.log.memory.getLastPosition() && previous.log.getTerm() <= r.log.getTerm()
			n.machines[shard].checkInvariant(isCurrent, "a voter with an old disk joined without all reports")
		}
	}
}

// findServingMachine returns nil if shard does not serve.
func (c *testCluster) findServingMachine(shard model.ShardID) *testMachine {
	for _, node := range c.nodes {
		if m := node.machines[shard]; m != nil && !node.isPaused && m.isServing() {
			return m
		}
	}
	return nil
}

func (c *testCluster) areAllShardsServing() bool {
	for shard := range c.shards {
		if c.findServingMachine(model.ShardID(shard)) == nil {
			return false
		}
	}
	return true
}

// isSettled reports whether all shards serve, with evenly spread leaders, and the running
// nodes have exactly the desired replicas, all recovered.
func (c *testCluster) isSettled() bool {
	return c.isSettledExcept(func(*ReplicaStatus) bool { return false })
}

func hasSlowNodes(status *ReplicaStatus) bool { return len(status.SlowNodes) > 0 }

func (c *testCluster) hasEvenLeader(status *ReplicaStatus) bool {
	countLeaders := func(node model.NodeID) uint64 { return c.getNode(node).host.GetStats().Leaders }
	return slices.Contains(status.Desired, status.Leader) && !slices.ContainsFunc(status.Desired, func(node model.NodeID) bool {
		return c.getNode(node).host != nil && countLeaders(status.Leader) > countLeaders(node)+1
	})
}

// moveLeader returns once target serves shard 0.
func (c *testCluster) moveLeader(target model.NodeID) {
	c.t.Helper()
	c.waitUntil(10*time.Second, func() bool {
		leader := c.findServingMachine(0)
		if leader != nil {
			leader.node.runInput(func() { leader.node.host.HandOver(0, target) })
		}
		return leader != nil && leader.node.id == target
	})
}

func (c *testCluster) isSettledExcept(mayHaveOtherLeader func(*ReplicaStatus) bool) bool {
	if !c.areAllShardsServing() {
		return false
	}
	for shard := range c.shards {
		status := buildStatus(c.findServingMachine(model.ShardID(shard)).node.host.slots[shard].replica)
		if !c.hasEvenLeader(&status) && !mayHaveOtherLeader(&status) || len(status.Learners)+len(status.LaggingNodes) > 0 {
			return false
		}
		for _, node := range c.nodes {
			if node.host != nil && (node.host.slots[shard].replica != nil) != slices.Contains(status.Desired, node.id) {
				return false
			}
		}
	}
	stats := c.sumStats()
	return stats.RecoveringReplicas+stats.DamagedReplicas == 0
}

func (c *testCluster) sumStats() (sum Stats) {
	for _, node := range c.nodes {
		if node.host != nil {
			stats := node.host.GetStats()
			sum.Add(&stats)
		}
	}
	return sum
}

// waitUntil returns the cluster time that condition took to become true.
func (c *testCluster) waitUntil(timeout time.Duration, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !condition() {
		if c.now-start >= timeout {
			c.t.Fatalf("condition is false after %v, at %v\n%s", timeout, c.now, c.formatStatuses())
		}
		c.runFor(5 * time.Millisecond)
	}
	return c.now - start
}

// requireConvergence checks that the cluster stabilizes, and that all replicas then apply all committed entries.
func (c *testCluster) requireConvergence() {
	c.t.Helper()
	c.waitUntil(20*time.Second, func() bool { return c.isSettledExcept(hasSlowNodes) })
	const maxProbationTime = 32 * time.Second // after the two relapses for which the faults leave time
	c.waitUntil(maxProbationTime, c.isSettled)
	c.isLoadStopped = true
	c.runFor(time.Second)
	c.waitUntil(10*time.Second, c.haveAllReplicasApplied)
	c.isLoadStopped = false
}

func (c *testCluster) haveAllReplicasApplied() bool {
	for _, node := range c.nodes {
		for _, m := range node.machines {
			if m.state.index != m.oracle.lastIndex || m.state.digest != m.oracle.digests[m.state.index] {
				return false
			}
		}
	}
	return true
}

func (c *testCluster) formatStatuses() string {
	var lines []string
	for _, node := range c.nodes {
		if node.host != nil {
			for _, status := range node.host.GetReplicaStatuses() {
				lines = append(lines, fmt.Sprintf("shard %d on node %d: %+v", status.Shard, node.id, status))
			}
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}
