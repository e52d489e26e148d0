package balancer

import (
	"math"
	"time"
)

const (
	// A disk does not report its capacity, so its load follows the mean number of misses in flight. A volume with 3,000
	// operations a second and reads of 1 ms has 0.35 at four fifths of its capacity, and 0.8 with a queue of 4 ms.
	readLoadPerDoubling = 0.2
	// The misses of a shard with a read load under minShardReads matter to no disk.
	minShardReads = 0.001
	// A new leader's cache is cold, and its disk shows a queue only after the move. So a node takes warmUpPerRound of
	// read load in each round: about 15% of the misses of a peer with a load of lightLoad or more per second.
	warmUpPerRound = 0.012
	// The load falls steeply just under a disk's capacity, so saturated disks would pass leaders around, each time with a cold cache.
	// A node therefore takes no shard with misses for saturatedRoundCount rounds after a load of saturatedReadLoad.
	saturatedReadLoad, saturatedRoundCount = 0.7, 25
)

// measureReads ends the round for NodeLoad.Reads and NodeLoad.coldReads.
func (p *planner) measureReads(elapsed time.Duration) {
	if p.options.GetMissTime == nil {
		return
	}
	missTime := p.options.GetMissTime()
	addToAverage(&p.own.Reads, readLoadPerDoubling*math.Log2(1+float64(missTime-p.missTime)/float64(elapsed)))
	p.missTime, p.own.coldReads = missTime, max(p.own.coldReads-warmUpPerRound, 0)
	if p.own.Reads >= saturatedReadLoad {
		p.own.coldReads = max(p.own.coldReads, saturatedRoundCount*warmUpPerRound)
	}
}

// addColdShard omits the part of cost that is due to the queue of source, so that an overload does not slow its own relief.
func (n *NodeLoad) addColdShard(cost shardCost, source *NodeLoad) {
	n.coldReads += cost.Reads * lightLoad / max(source.Reads, lightLoad)
}

func (n *NodeLoad) isWarmingUp() bool { return n.coldReads >= warmUpPerRound }
