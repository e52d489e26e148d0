package admission

// activity is what an admitted transaction does. An entrant is a waiter that holds no lock.
type activity uint8

const (
	// activityNone is before the admission and after the end.
	activityNone activity = iota
	// activityRunning includes requests in flight, the client's own time and the commit.
	activityRunning
	// activityFirstEntrant counts each row once, so that a long queue does not look like many locked rows.
	activityFirstEntrant
	activityLaterEntrant
	activityBlockedHolder
	// activityBlockingQueue is a blocked holder behind which a queue stands still: one that it headed, or one reported as stalled.
	// In a healthy queue or chain, a transaction finishes once its turn has come.
	activityBlockingQueue
	activityCount
)

// sampleWeight is the weight of one transaction in census.firstConflictShare.
const sampleWeight = 1.0 / 32

// census counts the admitted transactions of one gate by activity.
type census struct {
	counts      [activityCount]int
	exemptCount int
	// unansweredCount counts the running transactions without Ticket.isAnswered.
	unansweredCount int
	// recentQueueBlockers counts those in activityBlockingQueue since the current generation, and since the previous one.
	// Older ones wait for a slow holder, and must not keep the gate closed for the rest of the table.
	recentQueueBlockers [2]int
	generation          uint32
	// firstConflictShare is the share of recent first requests that had to wait.
	firstConflictShare float64
	// waiterShare is the share of recent transactions that had to wait for any lock.
	waiterShare float64
	// entryWaitCounts has, by the hash of the key, the blocked holders that wait for their first row of another table.
	// They are that table's entrants. Without them, a private first row would hide every sign that it is filling.
	entryWaitCounts map[uint64]int
	// insideWaitCount counts the waits that are InsideLaterTable.
	insideWaitCount int
}

func (c *census) count(ticket *Ticket, delta int) {
	c.counts[ticket.activity] += delta
	if ticket.activity == activityRunning && !ticket.isAnswered {
		c.unansweredCount += delta
	}
	if ticket.isExempt {
		c.exemptCount += delta
	}
	if age := c.generation - ticket.generation; ticket.activity == activityBlockingQueue && age < 2 {
		c.recentQueueBlockers[age] += delta
	}
	if ticket.waitPosition != InFirstTable {
		c.countLaterTableWait(ticket, delta)
	}
}

func (c *census) countLaterTableWait(ticket *Ticket, delta int) {
	if ticket.waitPosition == InsideLaterTable {
		c.insideWaitCount += delta
		return
	}
	if c.entryWaitCounts == nil {
		c.entryWaitCounts = map[uint64]int{}
	}
	if c.entryWaitCounts[ticket.waitKeyHash] += delta; c.entryWaitCounts[ticket.waitKeyHash] == 0 {
		delete(c.entryWaitCounts, ticket.waitKeyHash)
	}
}

func (c *census) startGeneration() {
	c.generation++
	c.recentQueueBlockers = [2]int{0, c.recentQueueBlockers[0]}
}

func (c *census) countQueueBlockers() int { return c.recentQueueBlockers[0] + c.recentQueueBlockers[1] }

func (c *census) countBlockedHolders() int {
	return c.counts[activityBlockedHolder] + c.counts[activityBlockingQueue]
}

// countLimited returns the number of transactions that count toward the gate's limit.
func (c *census) countLimited() int {
	entrantCount := c.counts[activityFirstEntrant] + c.counts[activityLaterEntrant]
	return c.counts[activityRunning] + c.countBlockedHolders() + entrantCount - c.exemptCount
}

// lacksAnswers reports whether most transactions can show neither a conflict nor load yet, as while their shards open after a restart.
func (c *census) lacksAnswers() bool { return 4*c.unansweredCount > 3*c.countLimited() }

// recordFirstRequest takes the activity that followed a shard's first answer to a transaction.
// Joining other entrants is weak evidence, and none while holders run: one hot row gives the same result.
func (c *census) recordFirstRequest(result activity) {
	c.waiterShare *= 1 - sampleWeight
	c.firstConflictShare *= 1 - sampleWeight
	if result == activityFirstEntrant {
		c.firstConflictShare += sampleWeight
	} else if result == activityLaterEntrant && c.hasManyBlockedHolders() {
		c.firstConflictShare += sampleWeight / 2
	}
}

// recordEntryWait is recordFirstRequest for a counted entry wait, whose transaction was granted its first request.
func (c *census) recordEntryWait(keyHash uint64) {
	switch {
	case !c.hasManyBlockedInsideTables():
	case c.entryWaitCounts[keyHash] == 1:
		c.firstConflictShare += sampleWeight
	default:
		c.firstConflictShare += sampleWeight / 2
	}
}

// hasManyBlockedInsideTables distinguishes a table that is filling from one whose rows only have queues or chains.
func (c *census) hasManyBlockedInsideTables() bool {
	return c.insideWaitCount > c.counts[activityRunning]/2
}

// hasManyLockedRows reports whether entrants wait on a tenth as many rows as there are holders.
func (c *census) hasManyLockedRows() bool {
	rowCount := c.counts[activityFirstEntrant]
	if c.hasManyBlockedInsideTables() {
		rowCount += len(c.entryWaitCounts)
	}
	return rowCount > 2+(c.counts[activityRunning]+c.countBlockedHolders())/10
}

// isTableFilling reports whether a large part of the table is locked. First requests are a sample of its rows.
func (c *census) isTableFilling() bool { return c.firstConflictShare > 0.2 && c.hasManyLockedRows() }

// areWaitsCommon distinguishes the stalled queues of a filling table from those around a few hot rows, which queue order resolves.
func (c *census) areWaitsCommon() bool { return c.waiterShare > 0.35 }

func (c *census) hasManyBlockedHolders() bool {
	return c.countBlockedHolders() > c.counts[activityRunning]/2
}
