package sim

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/engine/backbone"
)

// Mode is the class of faults in a run.
type Mode string

// Modes.
const (
	ModeHealthy Mode = "healthy"
	// ModePlanned has only events that must end no transaction: leader moves, clock steps and overload.
	ModePlanned Mode = "planned"
	ModeFaults  Mode = "faults"
	// ModeUnreliable also duplicates and reorders frames within a link, which the real transport
	// never does. Only safety is checked.
	ModeUnreliable Mode = "unreliable"
)

// plan is the parameters of one run.
type plan struct {
	mode       Mode
	duration   time.Duration
	nodeCount  int
	shardCount int
	// replicaCount is 0 for the default.
	replicaCount int
	zones        []string // given to the nodes in rotation
	// maxLoopCount bounds the event loop count, which is drawn at each start of a node.
	maxLoopCount int
	detector     config.Detector
	timers       config.Timers

	networkLatency, diskLatency, schedulingLatency time.Duration
	// inputCost is the CPU time for which each message or callback occupies its event loop.
	inputCost time.Duration

	cacheMissPercent  int
	recordsPerSegment int
	maxLogEntries     int
	hasClockDrift     bool
	// keepsClockSteps lets a wall-clock step outlast a restart, so that package verify must find the clock offsets.
	keepsClockSteps bool
	// refusesDials makes each crash that of a process, whose machine then refuses connections.
	refusesDials bool

	faultInterval                    time.Duration
	duplicatePercent, reorderPercent int

	features featureSet
	workload workloadPlan
	feed     feedPlan
	// snapshotInterval, unless it is 0, is the mean time between two snapshots.
	snapshotInterval time.Duration
}

// workloadPlan is the parameters of the clients.
type workloadPlan struct {
	clientCount, keyCount, maxLockCalls int
	// ringSize clients lock their own key and then the next one's.
	ringSize int
	// Transactions begin together every burstInterval, which gives many cycles at a low average rate.
	burstInterval time.Duration
	callInterval  time.Duration

	sharedPercent, upgradePercent, multiKeyPercent int
	timeoutPercent, cancelPercent, noWaitPercent   int
	pipelinePercent, scanPercent, skipPercent      int
	rollbackPercent, priorityPercent               int
	deletePercent, largeValuePercent               int
	operatorCancelPercent, openLookupPercent       int
	earlyResumePercent                             int
	// hasOnlyBasicMismatches limits mismatchPercent to basicMismatches, and no cancel follows them.
	hasOnlyBasicMismatches bool
	// mismatchPercent of the resumed commits differ from their call. Only tests set it.
	mismatchPercent                     int
	committedReadPercent, resumePercent int
	hasSlowHolders                      bool
}

// defaultInputCost is about what a server spends on a detector message.
const defaultInputCost = 2 * time.Microsecond

// makeLocalNetworkPlan has the default configuration, and no workload.
func makeLocalNetworkPlan(nodeCount, shardCount int) plan {
	return plan{
		mode: ModeFaults, nodeCount: nodeCount, shardCount: shardCount, maxLoopCount: 2,
		detector: config.NewDefault().Detector, timers: config.NewDefault().Timers, recordsPerSegment: 1000,
		networkLatency: 250 * time.Microsecond, diskLatency: 500 * time.Microsecond, schedulingLatency: 20 * time.Microsecond,
		inputCost: defaultInputCost,
	}
}

func drawPlan(random randomSource) plan {
	p := plan{
		mode: drawElement(random, []Mode{
			ModeHealthy, ModePlanned, ModePlanned, ModeUnreliable, ModeUnreliable,
			ModeFaults, ModeFaults, ModeFaults, ModeFaults, ModeFaults,
		}),
		duration:     random.drawLogUniform(3*time.Second, 16*time.Second),
		nodeCount:    drawElement(random, []int{1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 5, 6, 7, 9}),
		shardCount:   random.drawInt(1, 10),
		maxLoopCount: random.drawInt(1, 3),
		detector:     drawDetector(random),

		networkLatency:    random.drawLogUniform(50*time.Microsecond, 4*time.Millisecond),
		diskLatency:       random.drawLogUniform(50*time.Microsecond, 8*time.Millisecond),
		schedulingLatency: random.drawLogUniform(5*time.Microsecond, 500*time.Microsecond),
		inputCost:         defaultInputCost,

		cacheMissPercent:  random.drawPercent(50),
		recordsPerSegment: 50 << random.IntN(8),
		maxLogEntries:     random.IntN(2) * random.drawInt(4, 100),
		hasClockDrift:     random.drawBool(70),
		keepsClockSteps:   random.drawBool(20),
		refusesDials:      random.drawBool(50),

		faultInterval: random.drawLogUniform(200*time.Millisecond, 4*time.Second),
	}
	if p.mode == ModeUnreliable {
		p.duplicatePercent, p.reorderPercent = random.drawInt(1, 20), random.drawPercent(30)
	}
	p.timers = drawTimers(random, p.networkLatency+p.diskLatency+p.schedulingLatency)
	p.features = drawFeatures(random)
	p.workload = drawWorkload(random, p.features, p.networkLatency)
	if random.drawBool(40) {
		p.timers.Rebuild = time.Second
	}
	if p.nodeCount >= config.ReplicationFactor && random.drawBool(40) {
		p.zones = []string{"a", "b", "c"}
	}
	p.drawMembership(newRandomSource(uint64(p.duration)))
	p.drawScans(newRandomSource(uint64(p.duration) + 1))
	p.drawFeeds(newRandomSource(uint64(p.duration) + 2))
	if p.features.contains(featureSnapshots) {
		p.snapshotInterval = random.drawLogUniform(30*time.Millisecond, 300*time.Millisecond)
	}
	return p
}

// drawSparseCluster replaces the size of the cluster with one that has a sparse backbone, and one to three replicas per node.
func (p *plan) drawSparseCluster(random randomSource) {
	p.nodeCount = random.drawInt(backbone.MaxFullMeshNodes+1, 2*backbone.MaxFullMeshNodes)
	p.shardCount = random.drawInt(p.nodeCount/4, p.nodeCount/2)
	p.drawMembership(random)
}

// drawMembership selects five replicas, and demotions within the length of a fault.
func (p *plan) drawMembership(random randomSource) {
	if p.nodeCount >= config.MaxReplicationFactor && random.drawBool(50) {
		p.replicaCount = config.MaxReplicationFactor
	}
	if random.drawBool(40) {
		p.timers.Demotion = 2 * p.timers.Election
	}
}

// drawTimers also selects pins that often expire, and leases that outlast an election, which the defaults do not.
func drawTimers(random randomSource, stepLatency time.Duration) config.Timers {
	timers := config.NewDefault().Timers
	if random.drawBool(40) {
		timers.Pin = time.Millisecond + stepLatency*time.Duration(random.drawInt(4, 12))
	}
	if random.drawBool(25) {
		timers.Election, timers.Lease = 300*time.Millisecond, 800*time.Millisecond
	}
	return timers
}

func drawDetector(random randomSource) config.Detector {
	detector := config.NewDefault().Detector
	if random.drawBool(25) {
		detector.Ranks = config.RanksRandom
	}
	if random.drawBool(10) {
		detector.LaunchDelay = random.drawLogUniform(100*time.Microsecond, 20*time.Millisecond)
	}
	if random.drawBool(10) {
		detector.RepairInterval = random.drawLogUniform(50*time.Millisecond, time.Second)
	}
	detector.SurvivorFirst = random.drawBool(75)
	return detector
}

func drawWorkload(random randomSource, features featureSet, networkLatency time.Duration) workloadPlan {
	drawRate := func(f feature, high int) int { return features.drawRate(random, f, high) }
	w := workloadPlan{
		clientCount:  random.drawInt(3, 28),
		maxLockCalls: random.drawInt(2, 6),
		callInterval: random.drawLogUniform(networkLatency/4, 8*networkLatency),

		sharedPercent: drawRate(featureSharedLocks, 80), upgradePercent: drawRate(featureUpgrades, 40),
		multiKeyPercent: drawRate(featureMultiKeyCalls, 50), pipelinePercent: drawRate(featurePipelinedCalls, 100),
		timeoutPercent: drawRate(featureTimeouts, 40), cancelPercent: drawRate(featureClientCancels, 40), noWaitPercent: drawRate(featureNoWait, 10),
		rollbackPercent: drawRate(featureRollbacks, 30), priorityPercent: drawRate(featurePriorities, 50),
		deletePercent: drawRate(featureDeletes, 50), largeValuePercent: drawRate(featureLargeValues, 20),
		operatorCancelPercent: drawRate(featureOperatorCancels, 10), openLookupPercent: drawRate(featureOpenLookups, 10),
		committedReadPercent: drawRate(featureCommittedReads, 100), hasSlowHolders: features.contains(featureSlowHolders),
	}
	if features.contains(featureResumes) {
		w.resumePercent, w.earlyResumePercent = random.drawInt(75, 100), drawRate(featureEarlyResumes, 60)
	}
	w.keyCount = random.drawInt(2, 2*w.clientCount)
	if features.contains(featureHotRows) {
		w.clientCount, w.keyCount = random.drawInt(32, 96), random.drawInt(1, 6)
	}
	if features.contains(featureRings) {
		w.ringSize = random.drawInt(2, 24)
	}
	w.burstInterval = time.Duration(w.clientCount+w.ringSize) * random.drawLogUniform(5*time.Millisecond, 20*time.Millisecond)
	return w
}
