package balancer

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// busyLoad is the load from which a leader looks for relief. Under it, queues are too short for a move to gain anything.
	busyLoad = 0.6
	// minGain is the least by which the target of a move for relief stays under the source's load. It may exceed that by as much to isolate a hot shard.
	minGain = 0.04
	// lightLoad is the load up to which a node takes shards from any peer. It is under busyLoad, so that no such shard returns.
	lightLoad = 0.4
	// A loop that leads less than minActiveWork, or about 100 transactions a second, is idle. Its load then comes from
	// other programs or from steal time, so it ignores all loads, and only evens out the counts.
	minActiveWork = 500_000
	// A shard with under minShardWork, or one request a second, relieves nobody.
	minShardWork = requestWork
	// A loop with over minWorkLoad passes shards to one that then still has less work by the factor startWorkRatio.
	// It takes none for reasonCount if it would have more work by maxWorkRatio.
	minWorkLoad, startWorkRatio, maxWorkRatio = 0.25, 1.5, 1.25
	// Two nodes' speeds count as equal within maxEqualSpeedRatio, or the noise of steal time would move a shard that is hot by itself.
	maxEqualSpeedRatio = 1.3
)

// reason says why a leader moves. A higher one takes precedence.
type reason uint8

const (
	// reasonCount evens out the nodes' numbers of leaders, which prepares an idle cluster for any traffic.
	reasonCount reason = iota
	// reasonWork evens out the loops' work. Loads show such a difference only near saturation, because a loop with less work makes smaller batches.
	reasonWork
	// reasonRelief lowers the higher of two loads, whatever its cause.
	reasonRelief
	reasonLimit
)

func (r reason) String() string { return [reasonLimit]string{"count", "work", "relief"}[r] }

func (r *reason) Code(c *codec.Codec) {
	if codec.Int(c, r); *r >= reasonLimit {
		c.Fail()
	}
}

// gains has the value of a move for each reason, or 0: the difference in leaders, the ratio of work, and the difference in load.
type gains [reasonLimit]float64

// assessMove judges the move of a leader that has cost on source.
func assessMove(shard model.ShardID, cost shardCost, source, target *NodeLoad) (result gains) {
	if cost.Reads >= minShardReads && target.isWarmingUp() {
		return result
	}
	sourceLoad, sourceWork := source.predictLoad(shard, shardCost{})
	targetLoad, targetWork := target.predictLoad(shard, convertCost(cost, source, target))
	hasRoom := !target.wasRelieved && targetLoad <= max(lightLoad, sourceLoad)
	isIdle, hasLessWork := sourceWork < minActiveWork, targetWork <= max(maxWorkRatio*sourceWork, minActiveWork)
	if surplus := source.leaderCount - target.leaderCount; surplus > 1 && (isIdle && hasLessWork || hasRoom && (hasLessWork || targetLoad < minWorkLoad)) {
		result[reasonCount] = float64(surplus)
	}
	if isIdle || cost.Work < minShardWork {
		return result
	}
	hasRoom = hasRoom || cost.IsBesideHotShard && targetLoad <= sourceLoad+minGain
	if hasRoom && sourceLoad >= minWorkLoad && sourceWork > startWorkRatio*targetWork {
		result[reasonWork] = sourceWork / max(targetWork, 1)
	}
	lowersLoad := sourceLoad > source.Reads || cost.Reads >= minShardReads
	if lowersLoad && sourceLoad >= busyLoad && sourceLoad-targetLoad >= minGain {
		result[reasonRelief] = sourceLoad - targetLoad
	}
	return result
}

// convertCost allows for the target's cores and steal time. It cannot know that a processor is faster, which shows only after the move.
func convertCost(cost shardCost, source, target *NodeLoad) shardCost {
	if ratio := (1 - source.stolenShare) / (1 - target.stolenShare); max(ratio, 1/ratio) > maxEqualSpeedRatio {
		cost.Process, cost.Loop = ratio*cost.Process, ratio*cost.Loop
	}
	cost.Process *= source.coreCount / target.coreCount
	return cost
}

// persistence tells a lasting gain from noise. For reasonRelief it is a cumulative sum, so a large excess passes sooner than a small one.
// See journal/leader-balancing.md for the measured noise.
type persistence struct {
	excessSum float64
	// roundCounts has the consecutive rounds with a gain.
	roundCounts [reasonLimit]int
}

const (
	// An excess of 0.7 reaches startSum after 0.4 s, one of 0.4 after 0.8 s, and one of 0.16 after 5 s.
	maxNoiseExcess, startSum = 0.12, 1.0
	// maxRoundExcess keeps one round, such as that of a pause, from reaching startSum.
	maxRoundExcess                        = startSum / 2
	minCountRoundCount, minWorkRoundCount = 3, 10
)

// addRound takes the highest gains of this round, and planner.computeExcess.
func (p *persistence) addRound(best gains, excess float64) {
	p.excessSum = min(max(p.excessSum+min(excess-maxNoiseExcess, maxRoundExcess), 0), startSum)
	for cause, gain := range best {
		if p.roundCounts[cause]++; gain == 0 {
			p.roundCounts[cause] = 0
		}
	}
}

func (p *persistence) allows(cause reason) bool {
	return [reasonLimit]bool{p.roundCounts[reasonCount] >= minCountRoundCount, p.roundCounts[reasonWork] >= minWorkRoundCount, p.excessSum == startSum}[cause]
}

// A node takes at most maxRoundMoveCount shards in one round, and after the first only until they cost maxRoundCost.
// A new leader has a cold cache, so a node that has just returned gets its load gradually. Relief cannot wait for that.
const (
	maxRoundMoveCount, maxRoundCost   = 8, 0.05
	maxReliefMoveCount, maxReliefCost = 16, 0.2
)

// intake counts the shards that a node has taken in the current round.
type intake struct {
	count int
	cost  float64
}

func (i *intake) isFull(cause reason) bool {
	if cause == reasonRelief {
		return i.count >= maxReliefMoveCount || i.cost >= maxReliefCost
	}
	return i.count >= maxRoundMoveCount || i.cost >= maxRoundCost
}

// hasRoomFor limits a source to a part of a difference in leaders, because the target's other peers see that difference too.
func (i *intake) hasRoomFor(cause reason, gain float64) bool {
	const surplusPerMove = 4
	return !i.isFull(cause) && (cause != reasonCount || float64(surplusPerMove*i.count) < gain)
}

func (i *intake) addShard(cost shardCost) {
	i.count, i.cost = i.count+1, i.cost+max(cost.Process, cost.Loop)
}
