package balancer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// smoothingWeight is that of a round's measurement in a moving average.
	smoothingWeight = 0.4
	// A report counts for reportRoundCount rounds, and an offer for offerRoundCount unless its handover ends sooner.
	reportRoundCount, offerRoundCount = 3, 4
	// Each move costs a packet on every node. So in a large cluster, only about this many nodes move a leader for reasonCount in one round.
	maxCountMovingNodes = 20
	yieldRoundCount     = 5
	// relievedRoundCount is the duration of NodeLoad.wasRelieved. Steal time comes in bursts, and each would otherwise move the same shards twice.
	relievedRoundCount = 25
	// maxRoundOfferCount lets a node of a small cluster shed most of its leaders in two rounds.
	maxRoundOfferCount = 32
	maxStolenShare     = 0.95
)

type peer struct {
	load        NodeLoad
	expiryRound int
	intake      intake // of this node's offers
}

// planner decides which leaders leave its node, and which it takes.
type planner struct {
	options *Options
	round   int
	own     NodeLoad
	samples []loopSample // by loop
	peers   map[model.NodeID]*peer
	// departures and arrivals have the last round of each pending offer from and to this node.
	departures, arrivals                   map[model.ShardID]int
	intake                                 intake
	persistence                            persistence
	reliefExpiryRound, overloadExpiryRound int
	// missTime is the result of Options.GetMissTime in the previous round.
	missTime time.Duration
}

// move is the handover of a shard that has cost on this node.
type move struct {
	shard  model.ShardID
	cost   shardCost
	target model.NodeID
}

func newPlanner(options *Options) *planner {
	context := options.Context
	return &planner{
		options: options, samples: make([]loopSample, context.LoopCount),
		own: NodeLoad{
			Loops: make([]float64, context.LoopCount), ledWorks: make([]float64, context.LoopCount), coreCount: 1, routePeriod: context.RoutePeriod,
		},
		peers: map[model.NodeID]*peer{}, departures: map[model.ShardID]int{}, arrivals: map[model.ShardID]int{},
	}
}

func addToAverage(average *float64, sample float64) {
	*average += smoothingWeight * (sample - *average)
}

func (p *planner) addLoopSample(loopIndex int, sample *loopSample) {
	p.samples[loopIndex] = *sample
	p.own.ledWorks[loopIndex] = 0
	for _, led := range sample.Shards {
		p.own.ledWorks[loopIndex] += led.Work
	}
	if sample.IsOverloaded {
		p.relieveOverload(loopIndex, sample.Load)
	} else {
		addToAverage(&p.own.Loops[loopIndex], sample.Load)
	}
}

func (p *planner) runRound(elapsed time.Duration) {
	p.round, p.intake = p.round+1, intake{}
	maps.DeleteFunc(p.peers, func(_ model.NodeID, known *peer) bool { return p.round > known.expiryRound })
	usage := p.options.Context.CPUUsage
	addToAverage(&p.own.Process, usage.Demand)
	addToAverage(&p.own.stolenShare, min(usage.StolenShare, maxStolenShare))
	p.own.coreCount = cmp.Or(usage.CoreCount, 1)
	p.measureReads(elapsed)
	p.countLeaders()
	p.offerShards()
	p.own.wasRelieved, p.own.wasOverloaded = p.round < p.reliefExpiryRound, p.round < p.overloadExpiryRound
	p.sendReports()
}

func (p *planner) countLeaders() {
	isExpired := func(_ model.ShardID, lastRound int) bool { return p.round > lastRound }
	maps.DeleteFunc(p.departures, isExpired)
	maps.DeleteFunc(p.arrivals, isExpired)
	p.own.leaderCount = 0
	for _, sample := range p.samples {
		for _, led := range sample.Shards {
			delete(p.arrivals, led.Shard)
			if p.departures[led.Shard] == 0 {
				p.own.leaderCount++
			}
		}
	}
	p.own.leaderCount += len(p.arrivals)
}

func (p *planner) sendReports() {
	var leaders []model.NodeID
	for _, sample := range p.samples {
		leaders = append(leaders, sample.Leaders...)
	}
	slices.Sort(leaders)
	for _, node := range slices.Compact(leaders) {
		p.options.Context.SendOnLane(node, wire.LaneControl, plannerRoute, &report{p.own})
	}
}

func (p *planner) handleReport(from model.NodeID, received *report) {
	p.peers[from] = &peer{load: received.NodeLoad, expiryRound: p.round + reportRoundCount}
}

func (p *planner) offerShards() {
	moves, bestGains := p.findBestMoves(allowAnyMove)
	excess := 0.0
	if bestGains[reasonRelief] > 0 {
		excess = p.computeExcess(moves[reasonRelief].shard, bestGains[reasonRelief])
	}
	p.persistence.addRound(bestGains, excess)
	for range maxRoundOfferCount {
		cause, isFound := p.selectReason(bestGains)
		// If the best target is full, no other is used: it would have to pass the shard on.
		if !isFound || !p.peers[moves[cause].target].intake.hasRoomFor(cause, bestGains[cause]) {
			return
		}
		p.sendOffer(moves[cause], cause)
		// The next measurements still include the shards that leave, so a completed relief needs new evidence.
		if moves, bestGains = p.findBestMoves(allowAnyMove); cause == reasonRelief && bestGains[cause] == 0 {
			p.persistence.excessSum = 0
		}
	}
}

// computeExcess returns by how much the load of shard's leader exceeds busyLoad, and the mean that it would meet on the peers.
// The least loaded of several equal peers is often well under that mean, so bestGain counts only beyond maxNoiseExcess.
func (p *planner) computeExcess(shard model.ShardID, bestGain float64) float64 {
	ownLoad, _ := p.own.predictLoad(shard, shardCost{})
	meanLoad := 0.0
	for _, node := range slices.Sorted(maps.Keys(p.peers)) { // A sum of floats depends on its order.
		load, _ := p.peers[node].load.predictLoad(shard, shardCost{})
		meanLoad += load / float64(len(p.peers))
	}
	return min(max(ownLoad-meanLoad, bestGain-maxNoiseExcess, 0), ownLoad-busyLoad)
}

func (p *planner) selectReason(bestGains gains) (cause reason, isFound bool) {
	for _, cause := range []reason{reasonRelief, reasonWork, reasonCount} {
		if bestGains[cause] > 0 && p.persistence.allows(cause) && (cause != reasonCount || p.isCountTurn()) {
			return cause, true
		}
	}
	return 0, false
}

func (p *planner) sendOffer(next move, cause reason) {
	target := p.peers[next.target]
	targetCost := convertCost(next.cost, &p.own, &target.load)
	p.options.Context.SendOnLane(next.target, wire.LaneControl, plannerRoute, &offer{next.shard, cause, next.cost, p.own})
	p.departures[next.shard] = p.round + offerRoundCount
	target.load.addColdShard(targetCost, &p.own)
	p.own.addLeaders(next.shard, next.cost, -1)
	target.load.addLeaders(next.shard, targetCost, 1)
	target.intake.addShard(targetCost)
	if cause == reasonRelief {
		p.reliefExpiryRound = p.round + relievedRoundCount
	}
}

// isCountTurn lets a peer with more leaders go first. This node would otherwise give up too many, and get some back from that peer.
func (p *planner) isCountTurn() bool {
	period := max(len(p.options.Cluster.Nodes)/maxCountMovingNodes, 1)
	for _, known := range p.peers {
		if known.load.leaderCount > p.own.leaderCount {
			period = max(period, yieldRoundCount)
		}
	}
	return (p.round+int(p.options.Context.Node))%period == 0
}

func allowAnyMove(model.ShardID, *peer) bool { return true }

// findBestMoves returns the allowed move with the highest gain for each reason.
func (p *planner) findBestMoves(isAllowed func(model.ShardID, *peer) bool) (moves [reasonLimit]move, best gains) {
	for led, cost := range p.listMovableShards {
		for _, node := range led.Targets {
			if p.peers[node] == nil || !isAllowed(led.Shard, p.peers[node]) {
				continue
			}
			for cause, gain := range assessMove(led.Shard, cost, &p.own, &p.peers[node].load) {
				if candidate := (move{led.Shard, cost, node}); gain > best[cause] || gain > 0 && gain == best[cause] && p.isBetter(candidate, moves[cause]) {
					moves[cause], best[cause] = candidate, gain
				}
			}
		}
	}
	return moves, best
}

// isBetter decides between moves of equal gain. The initial leaders are spread evenly over all loops, and routers ask them first.
func (p *planner) isBetter(first, second move) bool {
	isReturn := func(m move) bool { return p.options.Cluster.GetInitialLeader(m.shard) == m.target }
	if isReturn(first) != isReturn(second) {
		return isReturn(first)
	}
	return first.cost.Work < second.cost.Work
}

// listMovableShards divides each load among the shards by their work or their misses. On a loaded loop, it omits a shard that has
// most of the work of its loop's leaders until the others have left, because it would make any other loop as busy.
func (p *planner) listMovableShards(yield func(*shardSample, shardCost) bool) {
	nodeWork, nodeMisses := 0.0, 0.0
	for _, sample := range p.samples {
		nodeWork += sample.Work
		for _, led := range sample.Shards {
			nodeMisses += led.Misses
		}
	}
	for loopIndex, sample := range p.samples {
		isHot := func(led shardSample) bool {
			return p.own.ledWorks[loopIndex] >= minActiveWork && p.own.Loops[loopIndex] >= minWorkLoad &&
				len(sample.Shards) > 1 && led.Work > p.own.ledWorks[loopIndex]/2
		}
		hotIndex := slices.IndexFunc(sample.Shards, isHot)
		for index := range sample.Shards {
			led := &sample.Shards[index]
			cost := shardCost{
				Process: p.own.Process * led.Work / max(nodeWork, 1), Loop: p.own.Loops[loopIndex] * led.Work / max(sample.Work, 1),
				Reads: p.own.Reads * led.Misses / max(nodeMisses, 1), Work: led.Work, IsBesideHotShard: hotIndex >= 0,
			}
			if index != hotIndex && p.departures[led.Shard] == 0 && !yield(led, cost) {
				return
			}
		}
	}
}

func (p *planner) handleOffer(from model.NodeID, received *offer) {
	if p.intake.isFull(received.Reason) || assessMove(received.Shard, received.Cost, &received.Source, &p.own)[received.Reason] == 0 {
		return
	}
	cost := convertCost(received.Cost, &received.Source, &p.own)
	p.arrivals[received.Shard] = p.round + offerRoundCount
	p.own.addLeaders(received.Shard, cost, 1)
	p.own.addColdShard(cost, &received.Source)
	p.intake.addShard(cost)
	p.options.Context.SendOnLane(from, wire.LaneControl, wire.Route(received.Shard), &acceptance{received.Reason})
}
