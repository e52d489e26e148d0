package shard

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/locktable"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// leasePollInterval is how often a table with grantable waiters checks for a renewed lease.
const leasePollInterval = 10 * time.Millisecond

// table is a leader's volatile state, from one commandOpen to a handover or the end of the term.
type table struct {
	*replica
	epoch      uint64
	openTerm   uint64
	openIndex  uint64
	lastToken  uint64
	restoredAt model.Timestamp
	locks      *locktable.Table[txnState]
	detector   *deadlock.Detector
	txns       map[model.TxnID]*transaction
	txnList    []*transaction // the same transactions, in a deterministic order

	fences map[model.TxnID]fenceDetails
	// unacknowledged has the participants that have not confirmed each of the replicated decisions.
	unacknowledged map[model.TxnID]*pendingDecision
	// resolving has the primary of each prepared transaction whose commit is proposed but not applied.
	resolving map[model.TxnID]model.ShardID
	// silentSweeps counts the unanswered liveness queries to each coordinator.
	silentSweeps map[uint32]int

	batch          []byte
	isBatchUrgent  bool
	unappliedBytes int
	// onApplied has one callback for each unapplied commandFence and commandCertify, in order.
	onApplied           []func()
	unreportedDeadlocks int
	queuedReleases      int
	batchTimer          *timers.Timer
	leaseTimer          *timers.Timer
	isReadyForHandover  bool
	isDiskSlow          bool // as of the last BeginHandover
}

func (r *replica) openTable(openIndex uint64, image *tableImage) {
	t := &table{
		replica:        r,
		epoch:          image.Epoch,
		openTerm:       r.term,
		openIndex:      openIndex,
		lastToken:      image.LastToken,
		locks:          locktable.New[txnState](),
		txns:           map[model.TxnID]*transaction{},
		fences:         map[model.TxnID]fenceDetails{},
		unacknowledged: map[model.TxnID]*pendingDecision{},
		resolving:      map[model.TxnID]model.ShardID{},
	}
	options := deadlock.Options{
		Shard:          r.id,
		Random:         r.Context.Random,
		PinDuration:    r.Cluster.Timers.Pin,
		MaxClockDrift:  config.MaxClockDrift,
		LaunchDelay:    r.Cluster.Detector.LaunchDelay,
		RepairInterval: r.Cluster.Detector.RepairInterval,
	}
	if r.Cluster.Detector.Ranks == config.RanksRandom {
		options.Ranks = deadlock.RankRandomly
	}
	r.table = t
	t.detector = deadlock.NewDetector(detectorHost{t}, options)
	t.restoreImage(image)
	for _, txn := range sortTxnIDs(r.state.decisions) {
		t.announceDecision(txn)
	}
	t.scheduleSweep(time.Duration(1 + r.Context.Random.Int64N(int64(t.getSweepInterval()))))
	r.markDirty()
	r.announceLeader()
}

// close records the end of the table. Unless it is handed over, its waiters are told.
func (t *table) close(outcome model.Outcome) {
	t.appendEvent(eventlog.Record{
		Type: eventlog.TableClose, Term: t.openTerm, Epoch: t.epoch, Voters: t.group.GetReplicaNodes(), Outcome: outcome,
	})
	for _, txn := range t.txnList {
		if txn.Wait != nil {
			txn.State.waiting.timer.Stop()
			if outcome != model.OutcomeOpen {
				t.sendLockFailure(getLastRequestID(txn), outcome, nil)
			}
		}
	}
}

// isCurrent reports whether the table has been neither deposed nor handed over.
func (t *table) isCurrent() bool { return t.table == t }

func (t *table) addTxn(id model.TxnID, state txnState) *transaction {
	txn := &transaction{ID: id, State: state}
	txn.State.listIndex = int32(len(t.txnList))
	t.txns[id] = txn
	t.txnList = append(t.txnList, txn)
	return txn
}

// removeTxnIfDone forgets txn once it has no locks, no fence and no reply to repeat.
func (t *table) removeTxnIfDone(txn *transaction) {
	if state := &txn.State; state.isEnded && state.isReleased && !state.isFenced && state.listIndex >= 0 {
		lastIndex := len(t.txnList) - 1
		last := t.txnList[lastIndex]
		t.txnList[state.listIndex], last.State.listIndex = last, state.listIndex
		t.txnList[lastIndex], state.listIndex = nil, -1
		t.txnList = t.txnList[:lastIndex]
		delete(t.txns, txn.ID)
	}
}

func (t *table) flush() {
	switch {
	case !t.locks.HasGrantableWaiters():
	case t.isServing():
		t.locks.GrantWaiters(t.finishWait)
	case !t.leaseTimer.IsPending():
		t.leaseTimer = t.Context.Schedule(leasePollInterval, t.markDirty)
	}
	if t.isBatchUrgent || t.isReadyForHandover {
		t.proposeBatch()
	} else if len(t.batch) > 0 && !t.batchTimer.IsPending() {
		t.batchTimer = t.Context.Schedule(maxLazyProposalDelay, t.proposeBatch)
	}
	if t.canProposeHandover() {
		t.proposeHandover()
	}
}
