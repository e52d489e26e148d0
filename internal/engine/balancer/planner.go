package balancer

import (
	"cmp"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// smoothingWeight is that of a round's measurement in a moving average.
	smoothingWeight = 0.3
	// A report counts for reportRoundCount rounds, and an offer for offerRoundCount unless its handover ends sooner.
	reportRoundCount, offerRoundCount = 3, 4
	// Each move costs a packet on every node. So in a large cluster, only about this many nodes move a leader for reasonCount in one round.
	maxCountMovingNodes = 20
	yieldRoundCount     = 5
	maxStolenShare      = 0.95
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
	departures, arrivals map[model.ShardID]int
	intake               intake
	persistence          persistence
}

// move is the handover of a shard that has cost on this node.
type move struct {
	assessment
	shard  model.ShardID
	cost   shardCost
	target model.NodeID
}

func newPlanner(options *Options) *planner {
	context := options.Context
	return &planner{
		options: options, samples: make([]loopSample, context.LoopCount),
		own:   NodeLoad{Loops: make([]float64, context.LoopCount), coreCount: 1, routePeriod: context.RoutePeriod},
		peers: map[model.NodeID]*peer{}, departures: map[model.ShardID]int{}, arrivals: map[model.ShardID]int{},
	}
}

func addToAverage(average *float64, sample float64) {
	*average += smoothingWeight * (sample - *average)
}

func (p *planner) addLoopSample(loopIndex int, sample *loopSample) {
	p.samples[loopIndex] = *sample
	addToAverage(&p.own.Loops[loopIndex], sample.Load)
}

func (p *planner) runRound() {
	p.round, p.intake = p.round+1, intake{}
	maps.DeleteFunc(p.peers, func(_ model.NodeID, known *peer) bool { return p.round > known.expiryRound })
	usage := p.options.Context.CPUUsage
	addToAverage(&p.own.Process, usage.Demand)
	addToAverage(&p.own.stolenShare, min(usage.StolenShare, maxStolenShare))
	p.own.coreCount = cmp.Or(usage.CoreCount, 1)
	p.countLeaders()
	p.offerShards()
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
	best := p.findBestMoves()
	p.persistence.addRound(best[reasonRelief].gain, best[reasonCount].gain)
	context, isCountTurn := p.options.Context, p.isCountTurn()
	for range maxRoundMoveCount {
		next := best[reasonRelief]
		if !p.persistence.allows(next.reason) {
			if next = best[reasonCount]; !isCountTurn || !p.persistence.allows(next.reason) {
				return
			}
		}
		if !p.peers[next.target].intake.hasRoomFor(next.assessment) {
			return // A worse target would have to pass the shard on.
		}
		context.SendOnLane(next.target, wire.LaneControl, plannerRoute, &offer{next.shard, next.cost, p.own})
		p.departures[next.shard] = p.round + offerRoundCount
		p.own.addLeaders(next.shard, next.cost, -1)
		p.peers[next.target].load.addLeaders(next.shard, next.targetCost, 1)
		p.peers[next.target].intake.addShard(next.targetCost)
		best = p.findBestMoves()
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

// findBestMoves returns the move with the highest gain for each reason, or else a zero move. Among equals, it takes the cheapest shard.
func (p *planner) findBestMoves() (best [reasonRelief + 1]move) {
	for led, cost := range p.listMovableShards {
		for _, node := range led.Targets {
			target := p.peers[node]
			if target == nil {
				continue
			}
			candidate := move{assessMove(led.Shard, cost, &p.own, &target.load), led.Shard, cost, node}
			if previous := &best[candidate.reason]; cmp.Or(cmp.Compare(candidate.gain, previous.gain), cmp.Compare(previous.cost.Loop, cost.Loop)) > 0 {
				*previous = candidate
			}
		}
	}
	return best
}

// listMovableShards divides each load among the shards by their work. On a loaded loop, it omits a shard that has
// most of the work of its loop's leaders until the others have left, because it would make any other loop as busy.
func (p *planner) listMovableShards(yield func(*shardSample, shardCost) bool) {
	nodeWork := 0.0
	for _, sample := range p.samples {
		nodeWork += sample.Work
	}
	for loopIndex, sample := range p.samples {
		ledWork := 0.0
		for _, led := range sample.Shards {
			ledWork += led.Work
		}
		for index := range sample.Shards {
			led := &sample.Shards[index]
			isHot := p.own.getShardLoad(led.Shard, shardCost{}) > lightLoad && len(sample.Shards) > 1 && led.Work > ledWork/2
			cost := shardCost{p.own.Process * led.Work / max(nodeWork, 1), p.own.Loops[loopIndex] * led.Work / max(sample.Work, 1)}
			if !isHot && p.departures[led.Shard] == 0 && !yield(led, cost) {
				return
			}
		}
	}
}

func (p *planner) handleOffer(from model.NodeID, received *offer) {
	verdict := assessMove(received.Shard, received.Cost, &received.Source, &p.own)
	if verdict.reason == reasonNone || p.intake.isFull() {
		return
	}
	p.arrivals[received.Shard] = p.round + offerRoundCount
	p.own.addLeaders(received.Shard, verdict.targetCost, 1)
	p.intake.addShard(verdict.targetCost)
	p.options.Context.SendOnLane(from, wire.LaneControl, wire.Route(received.Shard), &acceptance{})
}
