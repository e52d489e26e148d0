package workload

import "time"

// A longCycleShare of gollard's cycles have a uniform size from minLongCycle to maxLongCycle.
const (
	longCycleShare = 0.01
	minLongCycle   = 7
	maxLongCycle   = 50
)

// addGollard mixes independent transfers and rebookings with queues, chains and cycles.
// The shares follow from the targets: by Little's law, waiters = rate * share of backlogs * their mean wait.
func addGollard(g *Generator, p *parameters) {
	rebookingShare, fencedShare, sizes := 0.05, 0.5, bookingSizes
	if p.getChoice("mix", "full", "planted") == "planted" {
		rebookingShare, fencedShare, sizes = 0, 0, valueSizes{}
	}
	g.valueSizes = readValueSizes(p, sizes)
	rebookingShare = p.getFloat("rebooking_share", rebookingShare, 0, 1)
	fencedShare = p.getFloat("fenced_share", fencedShare, 0, 1)
	background := newTransfers(g, p)
	if g.valueSizes.meanBytes > 0 {
		background.sharedLockShare = 1 // A transfer then writes two documents.
	}
	slow := &backlog{
		depth: p.getDepth(), buildTime: time.Second,
		hold: p.getDuration("hold", 4*time.Second, 0), holdSpread: 0.25, endsWithRun: true,
	}
	backlogShare := p.getDuration("mean_wait", 500*time.Millisecond, 0).Seconds() / slow.getMeanWait().Seconds()
	cycleMemberShare := p.getFloat("cycle_share", 0.005, 0, 1) * getMeanCycleSize()
	transferShare := 1 - backlogShare - cycleMemberShare - rebookingShare
	if transferShare <= 0 {
		p.addError("parameters mean_wait, hold, cycle_share and rebooking_share need %.0f%% of the transactions; expected under 100%%",
			100*(1-transferShare))
	}
	// Members of chains and cycles are cross-shard, as are half of the rebookings. Members of queues are not.
	background.crossShardShare = (crossShardShare - backlogShare/2 - cycleMemberShare - rebookingShare/2) / transferShare
	background.addHotSet(p, g.rate*transferShare/float64(g.shardCount))

	g.addStream(stream{name: "transfer", share: transferShare, isPoisson: true, build: background.build})
	cycles := ring{drawSize: g.drawCycleSize, extraRowCount: readExtraRowCount(p), fencedShare: fencedShare}
	g.addStream(stream{name: "cycle", share: cycleMemberShare, isPoisson: true, build: cycles.build})
	slow.addStream(g, "queue", backlogShare/2, slow.buildQueue)
	slow.addStream(g, "chain", backlogShare/2, slow.buildChain)
	addRebookings(g, rebookingShare)
}

func (g *Generator) drawCycleSize() int {
	if g.random.Float64() < longCycleShare {
		return minLongCycle + g.random.IntN(maxLongCycle-minLongCycle+1)
	}
	return g.drawSpan()
}

func getMeanCycleSize() float64 {
	mean := longCycleShare * (minLongCycle + maxLongCycle) / 2
	for size, weight := range spanWeights {
		mean += (1 - longCycleShare) * float64(size) * weight
	}
	return mean
}
