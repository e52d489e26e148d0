package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

// aimedInjector injects faults into one shard within milliseconds of a membership entry or of a replica's admission.
type aimedInjector struct {
	*faultInjector
	// maxDamagedCount bounds damagedNodes, whose disks are old or empty and not yet repaired.
	maxDamagedCount int
	damagedNodes    []*testNode
	// recentDisks has earlier copies of each node's disk. It is nil if disks are only emptied.
	recentDisks map[model.NodeID][]testDisk
	// run is nil unless a recovery is in progress.
	run *recoveryplan.Run
	// commit and members are the newest that any replica of generationID has known to be committed.
	generationID uint64
	commit       position
	members      membership
}

func newAimedInjector(t *testing.T, seed uint64) *aimedInjector {
	replicaCounts := [][]int{{3}, {5}, {3, 5}}[seed%3]
	c := newTestCluster(t, seed, 0, 1)
	c.config.InitialNodeCount, c.config.Replicas, c.config.InitialReplicaCount = replicaCounts[0], replicaCounts[0], replicaCounts[0]
	c.config.Timers.Demotion = time.Second
	for range slices.Max(replicaCounts) + int(seed%2) {
		c.addNode()
	}
	c.waitUntil(5*time.Second, c.isSettled)
	c.networkJitter = []time.Duration{0, 5 * time.Millisecond, 40 * time.Millisecond}[c.random.IntN(3)]
	c.duplicationRate, c.lossRate = c.random.Float64()*0.05, []float64{0, 0, 0.02, 0.15}[c.random.IntN(4)]
	return &aimedInjector{
		faultInjector:   &faultInjector{testCluster: c, memberships: make([]membership, 1), replicaCounts: replicaCounts},
		maxDamagedCount: slices.Min(replicaCounts) / 2, recentDisks: map[model.NodeID][]testDisk{},
	}
}

func (c *testCluster) listFirstReplicas() (replicas []*replica) {
	for _, node := range c.nodes {
		if node.host != nil && node.host.findReplica(0) != nil {
			replicas = append(replicas, node.host.findReplica(0))
		}
	}
	return replicas
}

// checkElectableLogs fails as soon as a quorum would vote for a log without the last commit. The loss itself needs further faults.
func (a *aimedInjector) checkElectableLogs() {
	var voters []model.NodeID
	for _, r := range a.listFirstReplicas() {
		state := r.log.state
		if state.generation.ID > a.generationID {
			a.generationID, a.commit, a.members = state.generation.ID, position{}, membership{}
		}
		if state.generation.ID != a.generationID || r.phase == replicaQuerying {
			continue
		}
		if commit := r.log.getCommitPosition(); commit.Index > a.commit.Index {
			a.commit = commit
		}
		if state.newestMembership.isNewerThan(&a.members) {
			a.members = state.newestMembership
		}
		if last := r.log.memory.getLastPosition(); isBehind(last, a.commit) && (r.recovery.phase == rejoin.PhaseComplete || isBehind(r.recovery.target, a.commit)) {
			voters = append(voters, r.env.self)
		}
	}
	if rejoin.HasQuorum(a.members.Voters, func(node model.NodeID) bool { return slices.Contains(voters, node) }) {
		a.t.Fatalf("at %v, nodes %v of voters %v would elect a log without commit %v\n%s", a.now, voters, a.members.Voters, a.commit, a.formatStatuses())
	}
}

// runUntilTransition ends early if a replica gets a membership entry, learns of its commit, changes its role or advances its recovery.
func (a *aimedInjector) runUntilTransition(timeout time.Duration) {
	describeReplicas := func() (states [][4]uint64) {
		for _, r := range a.listFirstReplicas() {
			states = append(states, [4]uint64{
				uint64(len(r.log.pendingMemberships)), r.log.state.newestMembership.Position.Index, uint64(r.election.role), uint64(r.recovery.phase),
			})
		}
		return states
	}
	for initial, end := describeReplicas(), a.now+timeout; a.now < end && slices.Equal(initial, describeReplicas()); {
		a.runFor(min(a.events.GetNextDeadline(), end) - a.now)
		a.checkElectableLogs()
	}
}

// drawTarget returns a leader one time in three.
func (a *aimedInjector) drawTarget() *testNode {
	for _, r := range a.listFirstReplicas() {
		if r.driver.leadership != nil && a.random.IntN(3) == 0 {
			return a.getNode(r.env.self)
		}
	}
	return a.drawNode()
}

func (a *aimedInjector) replaceDisk(node *testNode) {
	a.damagedNodes = slices.DeleteFunc(a.damagedNodes, a.isRepaired)
	if !slices.Contains(a.damagedNodes, node) {
		if len(a.damagedNodes) == a.maxDamagedCount {
			return
		}
		a.damagedNodes = append(a.damagedNodes, node)
	}
	disks := append([]testDisk{newTestDisk()}, a.recentDisks[node.id]...)
	a.crashNode(node)
	node.restartWithDisk(disks[a.random.IntN(len(disks))].clone())
}

// keepOneLink leaves node connected only to other, so that it collects the responses of a quorum one at a time.
func (a *aimedInjector) keepOneLink(node, other *testNode) {
	a.isolateNode(node.id)
	a.connectNodes(node.id, other.id)
	a.resetLink(node, other)
}

// rollBackBehindLeader makes a follower lose a response that only the leader has received.
func (a *aimedInjector) rollBackBehindLeader() {
	leader, follower := a.findServingMachine(0), a.drawNode()
	if leader == nil || leader.node == follower {
		return
	}
	a.saveDisk(follower)
	a.keepOneLink(leader.node, follower)
	leader.node.runInput(leader.node.proposeOnLeaders)
	a.runFor(5*time.Millisecond + 2*a.networkJitter)
	a.isolateNode(leader.node.id)
	a.replaceDisk(follower)
	for end := a.now + a.drawDuration(500*time.Millisecond); a.now < end; {
		a.runUntilTransition(end - a.now)
	}
	witness := a.drawNode()
	if a.random.IntN(2) == 0 {
		a.restartNode(witness)
	}
	a.keepOneLink(leader.node, witness)
}

func (a *aimedInjector) saveDisk(node *testNode) {
	if a.recentDisks != nil {
		disks := a.recentDisks[node.id]
		a.recentDisks[node.id] = append(disks[max(len(disks)-2, 0):], node.disk.clone())
	}
}

// demoteVoter stands for a voter that returns just as its demotion is proposed.
func (a *aimedInjector) demoteVoter(node *testNode) {
	if leader := a.findServingMachine(0); leader != nil && leader.node != node {
		r := leader.node.getFirstReplica()
		members, term := &r.log.membership, r.driver.leadership
		if slices.Contains(members.Voters, node.id) && len(members.Voters) >= max(len(members.Desired), 3) && term.reconfiguration.isIdle() && !term.transfer.isActive() {
			leader.node.proposeDemotion(node.id)
		}
	}
}

func (a *aimedInjector) runAimedFaults(faultCount int, extraFaults ...func()) {
	for range faultCount {
		for range 1 + a.random.IntN(4) {
			a.runUntilTransition(a.drawDuration(2 * time.Second >> a.random.IntN(5)))
		}
		a.updateMemberships()
		a.saveDisk(a.drawNode())
		node, other := a.drawTarget(), a.drawNode()
		settle := func() {
			a.healAll()
			a.runFor(a.drawDuration(2 * time.Second))
		}
		faults := append([]func(){
			a.healAll, settle, settle, settle, a.changeReplicas, a.rollBackBehindLeader,
			func() { a.demoteVoter(other) },
			func() { a.demoteVoter(other) },
			func() { a.replaceDisk(node) },
			func() { a.replaceDisk(node) },
			func() { a.restartNode(node) },
			func() { a.crashNode(node) },
			func() { a.isolateNode(node.id) },
			func() { a.keepOneLink(node, other) },
			func() { a.cutLinks[link{node.id, other.id}] = true },
			func() { node.isPaused = node.host != nil },
			func() { node.diskDelay = a.drawDuration(200 * time.Millisecond) },
			func() {
				a.stopNode(node)
				a.saveDisk(node)
			},
			func() {
				if node.host == nil {
					node.start()
				}
			},
		}, extraFaults...)
		faults[a.random.IntN(len(faults))]()
	}
	a.lossRate = 0
	a.healAll()
}

// advanceRecovery plans a recovery, or sends some requests of the current one, so that faults meet partly sealed shards.
// It applies only plans that announce no loss, after which the oracle requires all commits.
func (a *aimedInjector) advanceRecovery() {
	if a.run == nil {
		if plan, err := a.buildPlan(); err == nil && len(plan.Shards) > 0 && !plan.CanLoseCommits() {
			a.run = recoveryplan.NewRun(plan)
		}
	}
	for requestCount := 1 + a.random.IntN(20); a.run != nil && requestCount > 0; requestCount-- {
		requests, node := a.run.ListRequests(), a.drawNode()
		isReachable := requests[node.id] != nil && node.host != nil && !node.isPaused
		if len(requests) == 0 || isReachable && a.run.HandleReport(node.id, node.handleRecovery(requests[node.id])) != nil {
			a.run = nil
		}
		a.runFor(2 * time.Millisecond)
	}
}

func TestRandomFaultsAtTransitions(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		a := newAimedInjector(t, seed)
		a.runAimedFaults(120)
		a.requireConvergence()
	})
}

func TestRandomRecoveriesAtTransitions(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		a := newAimedInjector(t, seed)
		a.recentDisks = nil // A plan without loss assumes that no survivor's disk is old.
		a.runAimedFaults(80, a.advanceRecovery, a.advanceRecovery, a.advanceRecovery, a.advanceRecovery)
		for range 2 {
			a.runFor(5 * time.Second)
			plan := a.planRecovery()
			require.NoError(t, a.finishRun(recoveryplan.NewRun(plan)))
		}
		a.requireConvergence()
	})
}
