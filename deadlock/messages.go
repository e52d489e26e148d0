package deadlock

import "time"

// Message is an opaque, immutable detector message. A host may pass it on as
// it is, or encode it with AppendBinary.
type Message struct {
	body messageBody
}

// GetTxn returns the transaction whose coordinator receives a message from Environment.SendToCoordinator.
func (m *Message) GetTxn() TxnID {
	switch body := m.body.(type) {
	case *probe:
		return body.target.Txn
	case *lockLoss:
		return body.txn
	}
	return TxnID{}
}

// IsProbe reports whether the message belongs to the search for cycles, as opposed to their resolution.
// A host may let all other messages overtake these.
func (m *Message) IsProbe() bool {
	switch m.body.(type) {
	case *probe, *waitLocation, *trace, *jump,
		*sweepRequest, *sweepReport, *sweepEnd, *routedProbe, *plannedGrants:
		return true
	}
	return false
}

// IsBulk reports whether the message serves one of many cycles that are resolved together. Throughput
// matters more for these than delay, so a host may batch them, and let all other messages overtake them.
func (m *Message) IsBulk() bool {
	body, hasFlag := m.body.(flaggedBody)
	return hasFlag && body.getBulkFlag().isBulk
}

// bulkFlag is part of each message for which Message.IsBulk can be true. A reply copies that of its request.
type bulkFlag struct {
	isBulk bool
}

type flaggedBody interface {
	getBulkFlag() *bulkFlag
}

func (f *bulkFlag) getBulkFlag() *bulkFlag { return f }

// IsUnpin reports whether the message ends pins. A closed Detector ignores all others.
func (m *Message) IsUnpin() bool {
	_, isUnpin := m.body.(*unpin)
	return isUnpin
}

// vertexID names one period of contention of one lock.
type vertexID struct {
	shard  ShardID
	number uint32
}

// waitLocation says where a transaction waits. As a message, it fills the receiver's cache.
type waitLocation struct {
	wait  WaitID
	shard ShardID
}

// member is a transaction on a probe's path.
type member struct {
	waitLocation
	priority uint8
	age      Timestamp
}

// probePath is the end of a path. Each member holds the lock on which the one before it waits.
type probePath struct {
	members []member
	// previous is the wait that stores the preceding segment, if hasPrevious is set.
	previous    waitLocation
	hasPrevious bool
}

// probe follows the edge from source through target, the wait of one of source's holders.
type probe struct {
	origin     vertexID
	source     vertexID
	originRank Rank
	target     WaitID
	path       probePath
	hopCount   uint32
	route      probeRoute
	role       probeRole
	// isBranched is set once the probe has left a lock with several holders. Only such locks let cycles overlap.
	isBranched bool
	// needsLocation asks the coordinator to tell source where the holder waits.
	needsLocation bool
	hint          *Hint // may be nil
}

type probeRoute uint8

const (
	routeViaCoordinator probeRoute = iota
	// routeDirect goes to a cached location, and routeBackToSource returns if that was stale. The
	// source then sends it to the coordinator, so every link on the way is one whose resets it sees.
	routeDirect
	routeBackToSource
	// routeJump skips a path that an earlier probe visited.
	routeJump
)

// getRank returns the rank of source when the probe left it.
func (p *probe) getRank() Rank { return p.originRank + Rank(p.hopCount) }

// trace collects the segments of a probe's path, from last to first.
type trace struct {
	originRank Rank
	path       probePath
	// isForJump is set if the probe has not returned.
	isForJump bool
	// encodedParts follow path, from last to first. Only the last step decodes them.
	encodedParts []string
}

// candidate is a suspected cycle on its way to the resolver. The last member waits at the origin.
type candidate struct {
	members []member
	// fencedWait, unless it is zero, is a wait whose fences were requested while the probe traveled.
	fencedWait WaitID
}

// rejection says that the candidate that returned through wait, or the routedProbe that started there, was dropped.
type rejection struct {
	wait WaitID
}

// edgeClaim says that holder blocks waiter.
type edgeClaim struct {
	waiter WaitID
	holder TxnID
}

// pinRequest lists a cycle's edges on one shard. members is set for cycles that may have a shortcut.
type pinRequest struct {
	bulkFlag
	attempt  AttemptID
	victim   TxnID
	duration time.Duration
	edges    []edgeClaim
	members  []TxnID
	// isAbbreviated is set for a cycle of over MaxUnabbreviatedMembers.
	isAbbreviated bool
}

// pinReply has the evidence for each requested edge, or no edges for a refusal.
type pinReply struct {
	bulkFlag
	attempt  AttemptID
	shard    ShardID
	duration time.Duration
	edges    []CertificateEdge
}

// shortcut refuses a pinRequest, because edge closes a shorter cycle.
type shortcut struct {
	attempt AttemptID
	edge    edgeClaim
}

// unpin ends an attempt. isBroken is set if the victim's wait has ended.
type unpin struct {
	bulkFlag
	attempt  AttemptID
	isBroken bool
}

// fenceRequest asks for a fence until victim holds nothing on any shard. shards becomes fence.shards.
type fenceRequest struct {
	bulkFlag
	victim waitLocation
	shards []ShardID
}

// fenceReply says that the fence for wait is durable on shard.
type fenceReply struct {
	bulkFlag
	waitLocation
}

// releaseRequest carries a VictimRelease.
type releaseRequest struct {
	bulkFlag
	VictimRelease
}

type noticePurpose uint8

const (
	noticeAnnouncement noticePurpose = iota
	noticeQuery
	noticeReply
)

// releaseNotice says that txn holds nothing on shard.
type releaseNotice struct {
	bulkFlag
	txn     TxnID
	shard   ShardID
	purpose noticePurpose
	// isFenced is set while shard still has a fence for txn.
	isFenced bool
}

// lockLoss tells a coordinator that txn no longer holds locks that it was granted.
type lockLoss struct {
	bulkFlag
	txn TxnID
}

// suspectedCycle asks the shard of its victim to send a routedProbe. It comes from a plan, a shortcut or a pair of upgraders.
type suspectedCycle struct {
	bulkFlag
	members []member
	// isPlanned is set if a sweep has chosen the victim, which is then members[0].
	isPlanned bool
	// isFencedEarly has the victim's fences requested with the probe, instead of at its return.
	isFencedEarly bool
}

// routedProbe follows a planned cycle from its victim, members[0], back to that victim.
type routedProbe struct {
	bulkFlag
	// index is the member whose wait the probe is sent to, or len(members) for the return.
	index   uint32
	members []member
}
