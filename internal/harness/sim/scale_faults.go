package sim

import (
	"slices"
	"time"
)

// scaleFault is a fault of a ScaleCase, and the time until the next.
type scaleFault struct {
	name                   string
	duration, recoveryTime time.Duration
	inject                 func(*scaleRun) (heal func())
}

var scaleFaults = []scaleFault{
	{"power-loss", 3 * time.Second, 4 * time.Second, (*scaleRun).crashLeaders},
	{"pause", 3 * time.Second, time.Second, (*scaleRun).pauseLeader},
	{"partition", 4 * time.Second, 7 * time.Second, (*scaleRun).partitionInHalves},
	{"slow", 6 * time.Second, time.Second, (*scaleRun).slowDownLeaders},
}

func listScaleFaultNames() (names []string) {
	for _, fault := range scaleFaults {
		names = append(names, fault.name)
	}
	return names
}

// drawLeaders returns up to count nodes that serve a shard.
func (r *scaleRun) drawLeaders(count int) []*node {
	leaders := r.listLeaders()
	r.random.Shuffle(len(leaders), func(i, j int) { leaders[i], leaders[j] = leaders[j], leaders[i] })
	return leaders[:min(count, len(leaders))]
}

func (w *world) listLeaders() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return !slices.ContainsFunc(n.loops, func(l *eventLoop) bool { return len(l.engine.GetServingShards()) > 0 })
	})
}

// applyToNodes calls inject for each of targets, and returns the function that calls heal for each.
func applyToNodes(targets []*node, inject, heal func(*node)) func() {
	for _, n := range targets {
		inject(n)
	}
	return func() {
		for _, n := range targets {
			heal(n)
		}
	}
}

func (r *scaleRun) crashLeaders() (heal func()) {
	targets := r.drawLeaders(r.scale.FaultyNodeCount)
	return r.faults.trackFault("crash", targets, applyToNodes(targets, (*node).crashProcess, (*node).startProcess))
}

func (r *scaleRun) pauseLeader() (heal func()) {
	targets := r.drawLeaders(1)
	return r.faults.trackFault("pause", targets, applyToNodes(targets, func(n *node) { n.setPaused(true) }, func(n *node) { n.setPaused(false) }))
}

// partitionInHalves also gives each side half of the clients.
func (r *scaleRun) partitionInHalves() (heal func()) {
	var sides [sideCount][]*node
	for index, nodeIndex := range r.random.Perm(len(r.nodes)) {
		sides[index%sideCount] = append(sides[index%sideCount], r.nodes[nodeIndex])
	}
	healNetwork := r.network.partitionPastDropTimeout(sides[0], sides[1])
	healClients := r.clients.partitionClients(sides)
	return r.faults.trackFault("partition", sides[0], func() {
		healNetwork()
		healClients()
	})
}

// slowDownLeaders is not tracked as a fault, so it excuses nothing.
func (r *scaleRun) slowDownLeaders() (heal func()) {
	const sendDelay = 150 * time.Millisecond
	return applyToNodes(r.drawLeaders(r.scale.FaultyNodeCount),
		func(n *node) { n.extraSendLatency = sendDelay }, func(n *node) { n.extraSendLatency = 0 })
}
