package shard

import (
	"slices"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// tokenEpochShift makes the tokens of different epochs distinct.
const tokenEpochShift = 40

// tableImage is the content with which a table opens.
type tableImage struct {
	Epoch     uint64
	LastToken uint64
	Txns      []txnImage
	Waits     []waitImage // each queue in order
	Search    deadlock.SearchState
}

type txnImage struct {
	ID model.TxnID
	// State is used for its token, last request, phase and flags.
	State       txnState
	Grants      []grantImage
	Certificate []byte
}

type grantImage struct {
	Key    []byte
	Since  model.Timestamp
	Number uint32
	Mode   model.Mode
}

type waitImage struct {
	Request wire.LockRequest
	Since   model.Timestamp
}

func (i *tableImage) Code(c *codec.Codec) {
	codec.Int(c, &i.Epoch)
	codec.Int(c, &i.LastToken)
	codec.Slice(c, &i.Txns, codec.Struct)
	codec.Slice(c, &i.Waits, codec.Struct)
	i.Search.Code(c)
}

func (i *txnImage) Code(c *codec.Codec) {
	i.ID.Code(c)
	codec.Int(c, &i.State.token)
	codec.Int(c, &i.State.floor)
	codec.Int(c, &i.State.request)
	codec.Int(c, &i.State.grantedCount)
	codec.Int(c, &i.State.outcome)
	codec.Int(c, &i.State.phase)
	codec.Bool(c, &i.State.isReleased)
	codec.Bool(c, &i.State.isEnded)
	codec.Slice(c, &i.Grants, codec.Struct)
	codec.Bytes(c, &i.Certificate)
}

func (i *grantImage) Code(c *codec.Codec) {
	codec.Bytes(c, &i.Key)
	codec.Fixed64(c, &i.Since)
	codec.Int(c, &i.Number)
	codec.Int(c, &i.Mode)
}

func (i *waitImage) Code(c *codec.Codec) {
	i.Request.Code(c)
	codec.Fixed64(c, &i.Since)
}

func makeGrantImages(txn *transaction) []grantImage {
	images := make([]grantImage, len(txn.Grants))
	for index, grant := range txn.Grants {
		images[index] = grantImage{Key: []byte(grant.GetKey()), Since: grant.Since, Number: grant.Number, Mode: grant.Mode}
	}
	return images
}

// makeImage returns the whole table, for a handover.
func (t *table) makeImage() *tableImage {
	image := &tableImage{Epoch: t.epoch, LastToken: t.lastToken, Search: t.detector.GetSearchState()}
	for _, txn := range t.txnList {
		image.Txns = append(image.Txns, txnImage{
			ID: txn.ID, State: txn.State, Grants: makeGrantImages(txn), Certificate: txn.State.getCertificate(),
		})
	}
	for wait := range t.listWaits {
		description, _ := t.detector.GetWait(wait.Txn.ID)
		details := wait.Txn.State.waiting
		image.Waits = append(image.Waits, waitImage{Since: wait.Since, Request: wire.LockRequest{
			Wait:       description.ID,
			Mode:       wait.Mode,
			Priority:   description.Priority,
			Age:        description.Age,
			Floor:      description.Floor,
			Timeout:    details.getRemainingTimeout(t.Context.Now()),
			Label:      []byte(details.label),
			HeldShards: description.HeldShards,
			Keys:       [][]byte{[]byte(wait.GetKey())},
		}})
	}
	return image
}

// listWaits yields every wait, each queue in order.
func (t *table) listWaits(yield func(*lockRequest) bool) {
	for _, txn := range t.txnList {
		if txn.Wait == nil || !txn.Wait.IsQueueHead() {
			continue
		}
		for wait := range txn.Wait.ListQueue() {
			if !yield(wait) {
				return
			}
		}
	}
}

// makeRecoveryImage returns what survives the loss of a leader: prepared locks and fenced rows.
func (r *replica) makeRecoveryImage() *tableImage {
	image := &tableImage{Epoch: r.term, LastToken: r.term << tokenEpochShift}
	for _, id := range sortTxnIDs(r.state.prepared) {
		body := r.decodeBody(r.state.prepared[id])
		state := txnState{token: body.Number, phase: phasePrepared, sweepCount: 1}
		image.Txns = append(image.Txns, txnImage{ID: id, State: state, Grants: slices.Clone(body.Grants)})
	}
	for _, id := range sortTxnIDs(r.state.fences) {
		if r.state.prepared[id] == nil {
			grants := slices.Clone(r.decodeBody(r.state.fences[id]).Grants)
			image.Txns = append(image.Txns, txnImage{ID: id, State: txnState{isReleased: true, isEnded: true}, Grants: grants})
		}
	}
	return image
}

func (t *table) restoreImage(image *tableImage) {
	for _, saved := range image.Txns {
		txn := t.addTxn(saved.ID, saved.State)
		txn.State.isFenced = t.state.fences[saved.ID] != nil
		if len(saved.Certificate) > 0 {
			txn.State.victim = &victimDetails{certificate: slices.Clone(saved.Certificate)}
		}
		if saved.State.phase == phaseCertifying {
			t.adoptUnreportedVictim(txn)
		}
		for _, grant := range saved.Grants {
			t.locks.Restore(txn, string(grant.Key), grant.Mode, grant.Number).Since = grant.Since
		}
	}
	t.detector.RestoreWaits(image.Search, func() {
		for index := range image.Waits {
			saved := &image.Waits[index]
			t.enqueue(t.txns[saved.Request.Wait.Txn], &saved.Request).Since = saved.Since
		}
	})
	t.recordContent(false)
	t.restoredAt = t.record.Timestamp
	for _, id := range sortTxnIDs(t.state.fences) {
		body := t.decodeBody(t.state.fences[id])
		shards := slices.Clone(body.Shards)
		t.fences[id] = fenceDetails{since: t.Context.Now(), shards: shards}
		t.recordFence(id, true)
		t.detector.RestoreFence(model.WaitID{Txn: id, Request: uint32(body.Number)}, shards)
	}
}
