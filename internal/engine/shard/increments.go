package shard

import (
	"slices"
	"strconv"
	"unsafe"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/escrow"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// incrementKeeper tests each grant in model.Increment mode before its reply.
//
// The lock table grants by mode alone, because the test may need the disk. A grant that does not fit is returned, with the later
// ones of its request. The coordinator then asks for the exclusive mode, as an ordinary request that upgrades nothing, so
// calls in one order still cannot deadlock. See journal/increments.md.
type incrementKeeper struct {
	env      *environment
	locks    *lockTable
	accounts *escrow.Table
	replier  *lockReplier
	victims  *victimKeeper

	// stagedReads wait until no row of theirs has a staged write, whose loss would leave an account with a wrong value.
	stagedReads []*grantRead
	// refusedReads have a grant to return. The test can run inside the lock table, which must not change then.
	refusedReads []*grantRead
}

// addReservation gives a new increment its change.
func addReservation(request *lockRequest, change model.BoundedDelta) {
	request.Reservation, request.Txn.State.hasIncrements = escrow.NewReservation(change), true
}

// isRowIncrement excludes the writers of a prefix lock, which have the same mode, but no reservation.
func isRowIncrement(request *lockRequest) bool {
	return request.Mode == model.Increment && !model.IsPrefixLockKey(request.GetKey())
}

// getChange returns zero unless request is in model.Increment mode.
func getChange(request *lockRequest) model.BoundedDelta {
	if request.Reservation == nil {
		return model.BoundedDelta{}
	}
	return request.Reservation.Change
}

// findIncrementGrant returns nil unless txn holds key in model.Increment mode.
func findIncrementGrant(locks *lockTable, txn *transaction, key string) *lockRequest {
	if txn.State.hasIncrements {
		if grant := locks.FindGrant(txn, viewBytes(key)); grant != nil && grant.Mode == model.Increment {
			return grant
		}
	}
	return nil
}

// viewKey converts key without a copy, for a callee that does not retain it.
func viewKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// viewBytes converts key without a copy, for a callee that does not modify it.
func viewBytes(key string) []byte { return unsafe.Slice(unsafe.StringData(key), len(key)) }

// needsExclusiveMode reports whether request asks for an increment of a row that txn holds for anything else. An earlier owner has locked it then.
func (k *incrementKeeper) needsExclusiveMode(txn *transaction, request *wire.LockRequest, index int) bool {
	if request.GetMode(index) != model.Increment || model.IsPrefixLockKey(request.Keys[index]) {
		return false
	}
	held := k.locks.FindGrant(txn, request.Keys[index])
	return held != nil && (held.Mode != model.Increment || held.Reservation.Change != request.Changes[index])
}

// loadAccount returns the account of grant, whose row must have no staged write. It starts to read the row, unless that has been done.
func (k *incrementKeeper) loadAccount(grant *lockRequest) *escrow.Account {
	key := grant.GetKey()
	account := k.accounts.Attach(grant.Reservation, key)
	if !account.StartLoad() {
		return account
	}
	if exposed := k.replier.commits.writes[key]; exposed != nil {
		account.FinishLoad(exposed.value, exposed.commit, nil)
	} else if value, isCached := k.replier.rows.ReadCached(key); isCached {
		account.FinishLoad(value, 0, nil)
	} else {
		k.replier.env.missCount++
		k.replier.rows.Read(key, func(value model.Value, err error) { account.FinishLoad(value, 0, err) })
	}
	return account
}

// reserveKeys reports whether the last request of txn can be answered with keys now. Otherwise it repeats the reply later.
func (k *incrementKeeper) reserveKeys(txn *transaction, keys [][]byte) (isReady bool) {
	if txn.State.request.isReturning {
		return false
	}
	var loading *escrow.Account
	for index, key := range keys {
		grant := findIncrementGrant(k.locks, txn, viewKey(key))
		if grant == nil || grant.Reservation.IsReserved() || txn.State.isReleased() {
			continue
		}
		if k.replier.stager.findWriter(grant.GetKey()) != nil {
			k.stagedReads = append(k.stagedReads, newGrantRead(txn, keys))
			return false
		}
		switch account := k.loadAccount(grant); {
		case loading != nil: // The later rows are read meanwhile.
		case account.IsLoading():
			loading = account
		case !grant.Reservation.TryReserve():
			txn.State.request.grantedCount, txn.State.request.isReturning = uint16(index), true
			k.refusedReads = append(k.refusedReads, newGrantRead(txn, keys))
			k.env.stats.RefusedIncrements++
			k.env.markDirty()
			return false
		default:
			k.addBaseDependency(txn, account)
		}
	}
	if loading != nil {
		read := newGrantRead(txn, keys)
		loading.RunWhenLoaded(func() { k.repeatReply(read) })
	}
	return loading == nil
}

// addBaseDependency counts a reservation of txn as a read of the value that it was tested with.
func (k *incrementKeeper) addBaseDependency(txn *transaction, account *escrow.Account) {
	if commit := account.GetBaseCommit(); !k.replier.commits.isApplied(commit) {
		txn.State.dependency = max(txn.State.dependency, commit)
	}
}

// repeatReply does nothing if the request of read has ended.
func (k *incrementKeeper) repeatReply(read *grantRead) {
	if !k.replier.isReadPending(read) {
		return
	}
	keys := make([][]byte, min(len(read.keys), int(read.txn.State.request.grantedCount)))
	for index := range keys {
		keys[index] = []byte(read.keys[index])
	}
	k.replier.sendGrant(read.txn, keys)
}

// resumeStagedReads must follow each proposal or loss of a staged commit.
func (k *incrementKeeper) resumeStagedReads() {
	reads := k.stagedReads
	k.stagedReads = nil
	for _, read := range reads {
		k.repeatReply(read)
	}
}

// returnRefusedGrants runs in each flush.
func (k *incrementKeeper) returnRefusedGrants() {
	reads := k.refusedReads
	k.refusedReads = nil
	for _, read := range reads {
		k.victims.waits.detector.RunWhenUnpinned(read.txn.ID, func() { k.returnGrants(read) })
	}
}

// returnGrants ends the locks that the request of read has added beyond its grantedCount, and answers it.
func (k *incrementKeeper) returnGrants(read *grantRead) {
	if !k.replier.isReadPending(read) {
		return
	}
	txn := read.txn
	refusedKeys := read.keys[txn.State.request.grantedCount:]
	if txn.State.isLiveIn(phaseIdle) {
		k.victims.returnLastGrants(txn, func(grant *lockRequest) bool {
			return grant.Number == read.request && slices.Contains(refusedKeys, grant.GetKey())
		})
	}
	txn.State.request.isReturning = false
	k.repeatReply(read)
}

// findUntestedGrant returns the index in txn.Grants of the first increment that its unanswered last request has not reserved, or -1.
func findUntestedGrant(txn *transaction) int {
	if !txn.State.hasIncrements || !txn.State.isLiveIn(phaseIdle) {
		return -1
	}
	return slices.IndexFunc(txn.Grants, func(grant *lockRequest) bool {
		return grant.Number == txn.State.request.number && isRowIncrement(grant) && !grant.Reservation.IsReserved()
	})
}

// returnUntestedGrants precedes a change of the owner of the unpinned txn. The new one would list this
// shard as held, and if a later return left no lock here, a fence request would take the locks for lost (P9).
func (k *incrementKeeper) returnUntestedGrants(txn *transaction) {
	if keptCount := findUntestedGrant(txn); keptCount >= 0 {
		k.victims.returnLastGrants(txn, func(*lockRequest) bool { return len(txn.Grants) > keptCount })
		txn.State.request.grantedCount = 0
	}
}

// readLoggedSum returns the value of key after its unapplied increments, if it has any, and makes reader depend on their commits.
func (k *incrementKeeper) readLoggedSum(reader *transaction, key string) (value model.Value, exists bool) {
	sum, commit, exists := k.accounts.FindLoggedValue(key)
	if !exists || seededbug.IsActive(seededbug.HiddenDelta) {
		return model.Value{}, false
	}
	if !k.replier.commits.isApplied(commit) {
		reader.State.dependency = max(reader.State.dependency, commit)
	}
	return model.Value{Data: strconv.AppendInt(nil, sum, 10), Exists: true}, true
}

// findProvisionalCommit returns the last unapplied commit that readLoggedSum needs for key, or 0.
func (k *incrementKeeper) findProvisionalCommit(key string) uint64 {
	if _, commit, _ := k.accounts.FindLoggedValue(key); !k.replier.commits.isApplied(commit) {
		return commit
	}
	return 0
}
