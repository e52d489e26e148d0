package shard

import (
	"slices"
	"time"
	"unsafe"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/escrow"
	"github.com/edgechase/edgechase/internal/engine/locktable"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

var storedPhases = [...]stored.Phase{
	phaseIdle: stored.PhaseLocking, phaseWaiting: stored.PhaseLocking, phaseCertifying: stored.PhaseCertifying,
	phaseFailed: stored.PhaseFailed, phaseCommitting: stored.PhaseCommitting, phaseStaged: stored.PhaseLocking,
	phasePreparing: stored.PhasePreparing, phasePrepared: stored.PhasePrepared, phaseDeferred: stored.PhaseDeferred,
}

// restoredPhases has no phaseWaiting, because waits are queued again after their transactions are restored.
var restoredPhases = [...]txnPhase{
	stored.PhaseLocking: phaseIdle, stored.PhaseCertifying: phaseCertifying, stored.PhaseFailed: phaseFailed,
	stored.PhaseCommitting: phaseCommitting, stored.PhasePreparing: phasePreparing, stored.PhasePrepared: phasePrepared,
	stored.PhaseDeferred: phaseDeferred,
}

// makeGrantImages returns images whose keys alias the strings of the lock table, and must not be modified.
func makeGrantImages(txn *transaction) []stored.Grant {
	return appendGrantImages(make([]stored.Grant, 0, len(txn.Grants)), txn)
}

func appendGrantImages(images []stored.Grant, txn *transaction) []stored.Grant {
	for _, grant := range txn.Grants {
		images = append(images, stored.Grant{
			Key: unsafe.Slice(unsafe.StringData(grant.GetKey()), len(grant.GetKey())), Since: grant.Since, Number: grant.Number, Mode: grant.Mode,
			Change: getChange(grant), IsReserved: grant.Reservation.IsReserved(),
		})
	}
	return images
}

func makeTxnImage(txn *transaction) stored.Txn {
	state, request, blocker := &txn.State, &txn.State.request, txn.State.getBlocker()
	return stored.Txn{
		ID: txn.ID, Token: state.token, Owner: state.owner,
		RankFloor: request.rankFloor, Request: request.number, GrantedCount: request.grantedCount, Failure: request.failure,
		Phase: storedPhases[state.phase], IsReleased: state.isReleased(), IsEnded: state.isEnded(),
		Grants: makeGrantImages(txn), Certificate: state.getCertificate(),
		Label: state.label, ClassName: state.className, BlockerID: blocker.Txn, BlockerLabel: blocker.Label,
	}
}

func restoreTxnState(saved *stored.Txn) txnState {
	state := txnState{
		token: saved.Token, owner: saved.Owner, label: saved.Label, className: saved.ClassName, phase: restoredPhases[saved.Phase],
		request: lastRequest{
			rankFloor: saved.RankFloor, number: saved.Request, grantedCount: saved.GrantedCount, failure: saved.Failure,
		},
	}
	if saved.IsEnded {
		state.end()
	}
	if saved.IsReleased {
		state.releaseLocks()
	}
	if len(saved.Certificate) > 0 {
		state.victim = &victimDetails{certificate: slices.Clone(saved.Certificate)}
	}
	if saved.BlockerID != (model.TxnID{}) {
		state.blocker = &wire.Blocker{Txn: saved.BlockerID, Label: saved.BlockerLabel}
	}
	return state
}

// makeImage returns the whole table, for a handover.
func (t *table) makeImage() *stored.TableImage {
	image := &stored.TableImage{
		Epoch: t.epoch, LastToken: t.txns.lastToken, Watermarks: t.txns.watermarks.makeImages(), Search: t.detector.GetSearchState(),
	}
	for _, txn := range t.txns.shareAll() {
		image.Txns = append(image.Txns, makeTxnImage(txn))
	}
	image.Conflicts = t.replier.listRecentConflicts()
	for wait := range t.txns.listWaits {
		description, _ := t.detector.GetWait(wait.Txn.ID)
		details := wait.Txn.State.waiting
		image.Waits = append(image.Waits, stored.Wait{
			ID:         description.ID,
			Mode:       wait.Mode,
			Priority:   description.Priority,
			Age:        description.Age,
			RankFloor:  description.Floor,
			Timeout:    details.getRemainingTimeout(t.env.context.Now()),
			Label:      []byte(wait.Txn.State.label),
			HeldShards: description.HeldShards,
			Key:        []byte(wait.GetKey()),
			Since:      wait.Since,
			Change:     getChange(wait),
		})
	}
	return image
}

// makeRecoveryImage returns what survives the loss of a leader: prepared locks and fenced rows.
func (r *replica) makeRecoveryImage() *stored.TableImage {
	image := &stored.TableImage{Epoch: r.term, LastToken: r.term << tokenEpochShift}
	for _, id := range collectSortedIDs(r.state.prepared.Keys) {
		body := r.buffers.decodePrepare(r.state.prepared.Get(id))
		image.Txns = append(image.Txns, stored.Txn{
			ID: id, Owner: r.state.restrictions.getLatestOwner(id, body.Owner),
			Token: body.Token, Phase: stored.PhasePrepared, Grants: slices.Clone(body.Grants),
		})
	}
	for _, id := range sortTxnIDs(r.state.fences) {
		if r.state.prepared.Get(id) == nil {
			grants := slices.Clone(r.buffers.decodeFence(r.state.fences[id]).Grants)
			image.Txns = append(image.Txns, stored.Txn{ID: id, IsReleased: true, IsEnded: true, Grants: grants})
		}
	}
	return image
}

// restoredLocks has the transactions and the grants of image.
type restoredLocks struct {
	image    *stored.TableImage
	locks    *lockTable
	txns     *txnRegistry
	accounts *escrow.Table
}

// restoreLocks may run outside the event loop.
func restoreLocks(image *stored.TableImage) restoredLocks {
	content := restoredLocks{image, locktable.New[txnState](), new(txnRegistry), new(escrow.Table)}
	for index := range image.Txns {
		saved := &image.Txns[index]
		txn := content.txns.add(saved.ID, restoreTxnState(saved))
		for _, grant := range saved.Grants {
			restored := content.locks.Restore(txn, string(grant.Key), grant.Mode, grant.Number)
			if restored.Since = grant.Since; isRowIncrement(restored) {
				restoreReservation(content.accounts, restored, grant.Change, grant.IsReserved)
			}
		}
	}
	return content
}

// restoreImage completes a table that has only the restoreLocks of image.
func (t *table) restoreImage(image *stored.TableImage) {
	fences := t.replica.state.fences
	for _, txn := range t.txns.shareAll() {
		t.restoreTxn(txn, fences[txn.ID] != nil)
	}
	for _, conflict := range image.Conflicts {
		t.replier.keepConflict(conflict)
	}
	t.txns.lastToken = image.LastToken
	t.txns.watermarks.restoreImages(image.Watermarks)
	t.detector.RestoreWaits(image.Search, func() {
		for _, saved := range image.Waits {
			txn := t.txns.find(saved.ID.Txn)
			txn.State.label = string(saved.Label) // Image version 0 has no other label.
			var changes []model.BoundedDelta
			if saved.Mode == model.Increment {
				changes = append(changes, saved.Change)
			}
			t.waits.enqueue(txn, &wire.LockRequest{
				Wait: saved.ID, Mode: saved.Mode, Priority: saved.Priority, Age: saved.Age, Floor: saved.RankFloor,
				Timeout: saved.Timeout, HeldShards: saved.HeldShards, Keys: [][]byte{saved.Key}, QueuedAt: saved.Since,
				Changes: changes,
			}, locktable.ClassHolder).Since = saved.Since // One class keeps the saved order.
			txn.State.waiting.startTime -= max(time.Duration(t.env.context.GetClusterTime()-int64(saved.Since)), 0)
		}
	})
	t.prefixes.addRestoredPrefixes()
	t.restoredAt = t.recordContent(false)
	for _, id := range sortTxnIDs(fences) {
		body := t.env.buffers.decodeFence(fences[id])
		victim, shards := model.WaitID{Txn: id, Request: body.Request}, slices.Clone(body.Shards)
		t.victims.trackFence(victim, shards, true)
		t.detector.RestoreFence(victim, shards)
	}
}

func (t *table) restoreTxn(txn *transaction, isFenced bool) {
	txn.State.isFenced = isFenced
	if txn.State.phase == phaseCertifying {
		t.victims.adoptUnreportedVictim(txn)
	}
	if body := t.replica.state.prepared.Get(txn.ID); body != nil {
		prepare := t.env.buffers.decodePrepare(body)
		txn.State.primary, txn.State.isOwnerUnconfirmed = prepare.Primary, txn.State.owner != prepare.Owner
	}
}
