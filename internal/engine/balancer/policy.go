package balancer

import "github.com/edgechase/edgechase/internal/base/model"

const (
	// busyLoad is the load from which a leader looks for relief. Under it, queues are too short for a move to gain anything.
	busyLoad = 0.5
	// Relief starts if it would lastingly gain startGain, and then continues while it gains minGain.
	startGain, minGain = 0.15, 0.04
	// lightLoad is the load up to which a node takes any shard of a node that leads more. It is under busyLoad, so that no such shard returns.
	lightLoad = 0.4
	// minReliefCost keeps idle shards where they are.
	minReliefCost = 0.0002
	// Two nodes' speeds count as equal within maxEqualSpeedRatio, or the noise of steal time would move a shard that is hot by itself.
	maxEqualSpeedRatio = 1.3
)

// reason says why a leader moves.
type reason uint8

const (
	reasonNone reason = iota
	// reasonCount evens out the numbers of leaders, which prepares an idle cluster for any load.
	reasonCount
	// reasonRelief lowers the higher of two loads.
	reasonRelief
)

// assessment is the value of one move.
type assessment struct {
	reason reason
	// gain is, for reasonRelief, by how much the target's load stays under the source's present one. For reasonCount it is their difference in leaders.
	gain float64
	// targetCost is the shard's cost on the target.
	targetCost shardCost
}

// assessMove judges the move of a leader that has cost on source.
func assessMove(shard model.ShardID, cost shardCost, source, target *NodeLoad) assessment {
	targetCost := convertCost(cost, source, target)
	sourceBefore, sourceAfter := source.getShardLoad(shard, shardCost{}), source.getShardLoad(shard, cost.scale(-1))
	targetAfter := target.getShardLoad(shard, targetCost)
	switch surplusCount := source.leaderCount - target.leaderCount; {
	case sourceBefore >= busyLoad && sourceBefore-sourceAfter >= minReliefCost && sourceBefore-targetAfter >= minGain:
		return assessment{reasonRelief, sourceBefore - targetAfter, targetCost}
	case surplusCount > 1 && targetAfter <= max(lightLoad, sourceAfter-minGain):
		return assessment{reasonCount, float64(surplusCount), targetCost}
	default:
		return assessment{}
	}
}

// convertCost allows for the target's cores and steal time. It cannot know that a processor is faster, which shows only after the move.
func convertCost(cost shardCost, source, target *NodeLoad) shardCost {
	if ratio := (1 - source.stolenShare) / (1 - target.stolenShare); max(ratio, 1/ratio) > maxEqualSpeedRatio {
		cost = cost.scale(ratio)
	}
	cost.Process *= source.coreCount / target.coreCount
	return cost
}

// persistence tells a lasting gain from noise. It is a cumulative sum, so a large gain passes sooner than a small one.
type persistence struct {
	reliefSum       float64
	isRelieving     bool
	countRoundCount int
}

const (
	// startSum is reached after 0.4 s by a gain of 0.6, and after 3 s by one of 0.2.
	startSum = 0.75
	// maxRoundGain keeps one round, such as that of a pause, from reaching startSum.
	maxRoundGain       = 0.6 * startSum
	minCountRoundCount = 3
)

// addRound takes the highest gain of this round for each reason, or 0 if there was no such move.
func (p *persistence) addRound(reliefGain, countGain float64) {
	p.reliefSum = min(max(p.reliefSum+min(reliefGain-startGain, maxRoundGain), 0), startSum)
	p.isRelieving = reliefGain > 0 && (p.reliefSum == startSum || p.isRelieving && p.reliefSum > 0)
	if p.countRoundCount++; countGain == 0 {
		p.countRoundCount = 0
	}
}

func (p *persistence) allows(cause reason) bool {
	return cause == reasonRelief && p.isRelieving || cause == reasonCount && p.countRoundCount >= minCountRoundCount
}

// A node takes at most maxRoundMoveCount shards in one round, and after the first only until they cost maxRoundCost.
// A new leader has a cold cache, so a node that has just returned gets its load gradually.
const (
	maxRoundMoveCount = 8
	maxRoundCost      = 0.05
)

// intake counts the shards that a node has taken in the current round.
type intake struct {
	count int
	cost  float64
}

func (i *intake) isFull() bool { return i.count >= maxRoundMoveCount || i.cost >= maxRoundCost }

// hasRoomFor limits a source to a part of a difference in leaders, because the target's other peers see that difference too.
func (i *intake) hasRoomFor(move assessment) bool {
	const surplusPerMove = 4
	return !i.isFull() && (move.reason == reasonRelief || float64(surplusPerMove*i.count) < move.gain)
}

func (i *intake) addShard(cost shardCost) {
	i.count, i.cost = i.count+1, i.cost+max(cost.Process, cost.Loop)
}
