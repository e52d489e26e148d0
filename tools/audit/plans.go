package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// plan describes a scenario. All members take their initial locks, meet at a barrier, and continue.
type plan struct {
	minVictims, maxVictims int
	members                []memberPlan
}

// memberPlan describes one transaction, which writes every key that it locks exclusively.
type memberPlan struct {
	priority uint8
	// initialRequests must not conflict with those of another member, or the barrier never opens.
	initialRequests []lockRequest
	requestDelay    time.Duration
	requests        []lockRequest
	finishDelay     time.Duration
	rollsBack       bool
	// disconnectDelay, if positive, is the time from Commit until its client is closed.
	disconnectDelay time.Duration
}

// workload runs plans of one kind in a closed loop.
type workload struct {
	kind        string
	workerCount int
	// interval is the mean pause of a worker between scenarios.
	interval  time.Duration
	buildPlan func(*planner) plan
}

var workloads = []workload{
	{"ordered", 8, 20 * time.Millisecond, (*planner).planOrdered},
	{"unordered", 6, 20 * time.Millisecond, (*planner).planUnordered},
	{"delete", 2, 20 * time.Millisecond, (*planner).planDelete},
	{"disconnect", 2, 300 * time.Millisecond, (*planner).planDisconnect},
	{"ring", 3, 100 * time.Millisecond, (*planner).planShortRing},
	{"scan-ring", 1, 100 * time.Millisecond, (*planner).planScanRing},
	{"long-ring", 1, 3 * time.Second, func(p *planner) plan { return p.planRing(7 + rand.N(294)) }},
	{"race", 3, 100 * time.Millisecond, (*planner).planRace},
	{"upgrade", 1, 200 * time.Millisecond, (*planner).planUpgrade},
	{"cross-upgrade", 2, 50 * time.Millisecond, (*planner).planCrossUpgrade},
	{"overlap", 2, 200 * time.Millisecond, (*planner).planOverlap},
	{"queue-order", 1, 200 * time.Millisecond, (*planner).planQueueOrder},
	{"slow-queue", 1, time.Second, (*planner).planSlowQueue},
	{"slow-chain", 1, time.Second, (*planner).planSlowChain},
}

// maxShardCount is the documented limit. Decimal tags below it reach every shard of any cluster.
const maxShardCount = 4096

// planner builds random plans on keys that are private to one run.
type planner struct {
	runID       string
	maxHoldTime time.Duration
}

func (p *planner) formatKey(table string, index int) string {
	return fmt.Sprintf("audit/%s/%s/%d", p.runID, table, index)
}

// chooseKeys returns count distinct keys of a table of rowCount rows, skewed toward low indexes.
func (p *planner) chooseKeys(table string, rowCount, count int) []string {
	var keys []string
	for chosen := map[int]bool{}; len(keys) < count; {
		if index := rand.N(1 + rand.N(rowCount)); !chosen[index] {
			chosen[index] = true
			keys = append(keys, p.formatKey(table, index))
		}
	}
	return keys
}

// createKeys returns count unused keys. In one call out of four, they share at most two shards.
func (p *planner) createKeys(count int) []string {
	firstTag, tagCount := rand.N(maxShardCount), maxShardCount
	if rand.N(4) == 0 {
		tagCount = 2
	}
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("{%d}%s", firstTag+rand.N(tagCount), p.formatKey("private", rand.Int()))
	}
	return keys
}

func requestShared(keys ...string) []lockRequest { return []lockRequest{{Keys: keys}} }

func requestExclusive(keys ...string) []lockRequest {
	return []lockRequest{{Keys: keys, IsExclusive: true}}
}

// choosePriority has few values, so that age often decides, and leaves 0 for non-members.
func choosePriority() uint8 { return 1 + rand.N[uint8](4) }

// planOrdered takes all locks in one call, which is documented to be free of deadlocks.
func (p *planner) planOrdered() plan {
	rowCount := []int{100, 20_000}[rand.N(2)]
	request := lockRequest{Keys: p.chooseKeys("ordered", rowCount, 1+rand.N(5)), IsExclusive: rand.N(3) > 0}
	return plan{members: []memberPlan{{requests: []lockRequest{request}, rollsBack: rand.N(10) == 0}}}
}

// planUnordered locks hot rows in random order and modes, with upgrades and wait limits.
func (p *planner) planUnordered() plan {
	member := memberPlan{priority: choosePriority()}
	keys := p.chooseKeys("unordered", 16, 2+rand.N(3))
	for _, key := range keys {
		request := lockRequest{Keys: []string{key}, IsExclusive: rand.N(2) == 0}
		if rand.N(8) == 0 {
			limitWait(&request)
		}
		member.requests = append(member.requests, request)
	}
	if !member.requests[0].IsExclusive && rand.N(2) == 0 {
		member.requests = append(member.requests, requestExclusive(keys[0])...)
	}
	return plan{maxVictims: 1, members: []memberPlan{member}}
}

// limitWait ends the wait of request after about as long as a cycle lasts.
func limitWait(request *lockRequest) {
	limit := time.Microsecond + rand.N(time.Millisecond<<rand.N(6))
	switch rand.N(5) {
	case 0:
		request.IsNoWait = true
	case 1, 2:
		request.Timeout = limit
	default:
		request.CancelDelay = limit
	}
}

func (p *planner) planDelete() plan {
	key := p.chooseKeys("delete", 1000, 1)[0]
	return plan{members: []memberPlan{{requests: requestExclusive(key, key+mirrorSuffix)}}}
}

// planDisconnect provokes an unknown outcome on rows that other transactions read.
func (p *planner) planDisconnect() plan {
	return plan{members: []memberPlan{{
		requests:        requestExclusive(p.chooseKeys("ordered", 100, 1+rand.N(4))...),
		disconnectDelay: 1 + rand.N(100*time.Microsecond<<rand.N(6)),
	}}}
}

// planRing builds one cycle. Each member also holds a row outside it.
func (p *planner) planRing(size int) plan {
	keys := p.createKeys(2 * size)
	ring := plan{minVictims: 1, maxVictims: 1}
	maxDelay := []time.Duration{1, 20 * time.Millisecond}[rand.N(2)]
	for index := range size {
		ring.members = append(ring.members, memberPlan{
			priority:        choosePriority(),
			initialRequests: requestExclusive(keys[index], keys[size+index]),
			requestDelay:    rand.N(maxDelay),
			requests:        requestExclusive(keys[(index+1)%size]),
		})
	}
	return ring
}

// planShortRing adds a transaction of the lowest priority that is merely queued on a row of the cycle.
func (p *planner) planShortRing() plan {
	ring := p.planRing(2 + rand.N(5))
	ring.members = append(ring.members, memberPlan{
		initialRequests: requestExclusive(p.createKeys(1)...),
		requests:        ring.members[0].requests,
	})
	return ring
}

// planScanRing is a ring in which each edge is a scan that waits for a writer, or a writer that waits for a scan.
func (p *planner) planScanRing() plan {
	ring := p.planRing(2 + rand.N(5))
	for index := range ring.members {
		waiter, holder := &ring.members[index], &ring.members[(index+1)%len(ring.members)]
		scan := []lockRequest{{Keys: waiter.requests[0].Keys, IsScan: true}}
		if rand.N(2) == 0 {
			waiter.requests = scan
		} else {
			holder.initialRequests = scan
		}
	}
	return ring
}

func (p *planner) planRace() plan {
	ring := p.planRing(2 + rand.N(4))
	ring.minVictims = 0
	for index := range 1 + rand.N(2) {
		limitWait(&ring.members[index].requests[0])
	}
	return ring
}

// planUpgrade makes every pair of members a cycle, so exactly one member survives.
func (p *planner) planUpgrade() plan {
	size, keys := 2+rand.N(6), p.createKeys(1)
	upgrade := plan{minVictims: size - 1, maxVictims: size - 1}
	for range size {
		upgrade.members = append(upgrade.members, memberPlan{
			priority: choosePriority(), initialRequests: requestShared(keys...), requests: requestExclusive(keys...),
		})
	}
	return upgrade
}

// planCrossUpgrade is planUpgrade with a row for each member, so that several shards decide on overlapping cycles at once.
func (p *planner) planCrossUpgrade() plan {
	keys := p.createKeys(3 + rand.N(4))
	upgrade := plan{minVictims: len(keys) - 1, maxVictims: len(keys) - 1}
	for _, key := range keys {
		upgrade.members = append(upgrade.members, memberPlan{
			priority: choosePriority(), initialRequests: requestShared(keys...), requests: requestExclusive(key),
		})
	}
	return upgrade
}

// planOverlap builds cycles that share one writer, which waits for all readers of a row.
func (p *planner) planOverlap() plan {
	readerCount := 2 + rand.N(4)
	keys := p.createKeys(1 + readerCount)
	writer := memberPlan{
		priority: rand.N[uint8](6), initialRequests: requestExclusive(keys[1:]...), requests: requestExclusive(keys[0]),
	}
	overlap := plan{minVictims: 1, maxVictims: 1, members: []memberPlan{writer}}
	for _, key := range keys[1:] {
		reader := memberPlan{priority: choosePriority(), initialRequests: requestShared(keys[0]), requests: requestShared(key)}
		if reader.priority <= writer.priority {
			overlap.maxVictims = min(overlap.maxVictims+1, readerCount)
		}
		overlap.members = append(overlap.members, reader)
	}
	return overlap
}

// planQueueOrder closes a cycle only through a reader queued behind a writer, which needs no victim.
func (p *planner) planQueueOrder() plan {
	keys := p.createKeys(2)
	const maxDelay = 30 * time.Millisecond
	return plan{members: []memberPlan{
		{initialRequests: requestShared(keys[0]), requestDelay: rand.N(maxDelay), requests: requestExclusive(keys[1])},
		{requests: requestExclusive(keys[0])},
		{initialRequests: requestExclusive(keys[1]), requestDelay: rand.N(maxDelay), requests: requestShared(keys[0])},
	}}
}

func (p *planner) planSlowHolder(key string) plan {
	return plan{members: []memberPlan{{initialRequests: requestExclusive(key), finishDelay: rand.N(p.maxHoldTime)}}}
}

func (p *planner) planSlowQueue() plan {
	keys := p.createKeys(1)
	queue := p.planSlowHolder(keys[0])
	for range 1 + rand.N(300) {
		queue.members = append(queue.members, memberPlan{requests: []lockRequest{{Keys: keys, IsExclusive: rand.N(3) > 0}}})
	}
	return queue
}

func (p *planner) planSlowChain() plan {
	keys := p.createKeys(2 + rand.N(300))
	chain := p.planSlowHolder(keys[0])
	for index, key := range keys[1:] {
		chain.members = append(chain.members, memberPlan{
			initialRequests: requestExclusive(key),
			requestDelay:    rand.N(100 * time.Millisecond),
			requests:        requestExclusive(keys[index]),
		})
	}
	return chain
}
