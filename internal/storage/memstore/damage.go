package memstore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// defects is the unreadable part of a content. It is immutable.
type defects struct {
	rowKeys           []string // sorted
	areRecordsDamaged bool
}

// DamageRows makes a random range of the shard's checkpointed rows unreadable, and sometimes its records.
// The damage is latent: a read, an export or Scrub finds it. It reports whether the shard has a checkpoint.
func (d *Disk) DamageRows(shard model.ShardID, random *rand.Rand) bool {
	durable := d.images[shard]
	if durable.metadata == nil {
		return false
	}
	keys := slices.Sorted(maps.Keys(durable.content.rows))
	if len(keys) > 0 {
		keys = keys[random.IntN(len(keys)):]
		keys = keys[:1+random.IntN(len(keys))]
	}
	d.defects[shard] = &defects{rowKeys: keys, areRecordsDamaged: len(keys) == 0 || random.IntN(4) == 0}
	return true
}

// DamageCheckpoint gives the shard storage.DamageTotal. The disk must have no open handle.
// It reports whether the shard has a checkpoint.
func (d *Disk) DamageCheckpoint(shard model.ShardID) bool {
	hasCheckpoint := d.images[shard].metadata != nil
	if hasCheckpoint {
		d.images[shard] = image{isLost: true}
	}
	return hasCheckpoint
}

// DamageLog removes a random, non-empty suffix of the shard's entries, which GetLoss then reports.
// The disk must have no open handle. It reports whether the shard had entries.
func (d *Disk) DamageLog(shard model.ShardID, random *rand.Rand) bool {
	log := d.getLog(shard)
	if len(log.entries) == 0 {
		return false
	}
	last := log.entries[len(log.entries)-1]
	log.loss = storage.MaxLogLoss(log.loss, storage.LogLoss{Term: last.Term, Index: last.Index})
	log.entries = log.entries[:random.IntN(len(log.entries))]
	return true
}

// FailImports makes the next count calls of Import.Commit fail with a read error.
func (d *Disk) FailImports(count int) { d.failingImportCount = count }

// HasDamage reports whether the shard's rows or log have unrepaired damage, latent or known.
func (d *Disk) HasDamage(shard model.ShardID) bool {
	return d.defects[shard] != nil || d.images[shard].isLost || d.getLog(shard).loss != storage.LogLoss{}
}

// Scrub makes all latent damage known until the next Crash.
func (d *Disk) Scrub() {
	for shard := range d.defects {
		d.isDamageKnown[shard] = true
	}
}

// GetLoss implements storage.Log.
func (h *Handle) GetLoss(shard model.ShardID) storage.LogLoss { return h.disk.getLog(shard).loss }

// ClearLoss implements storage.Log.
func (h *Handle) ClearLoss(shard model.ShardID) {
	h.unsyncedWrites = append(h.unsyncedWrites, func() { h.disk.getLog(shard).loss = storage.LogLoss{} })
}

func (r *replica) GetDamage() storage.Damage {
	switch disk := r.handle.disk; {
	case disk.images[r.shard].isLost:
		return storage.DamageTotal
	case disk.isDamageKnown[r.shard]:
		return storage.DamagePartial
	default:
		return storage.DamageNone
	}
}

func (r *replica) assertNotLost() {
	if r.handle.disk.images[r.shard].isLost {
		panic(fmt.Sprintf("shard %d: rows with storage.DamageTotal used before an import", r.shard))
	}
}

func (r *replica) getDefects() *defects {
	r.assertNotLost()
	return r.handle.disk.defects[r.shard]
}

func (r *replica) isRowDamaged(key string) (isDamaged bool) {
	if found := r.getDefects(); found != nil {
		_, isDamaged = slices.BinarySearch(found.rowKeys, key)
	}
	return isDamaged
}

// failRead makes the damage known, and passes done an error later.
func (r *replica) failRead(done func(error)) {
	if disk := r.handle.disk; disk.defects[r.shard] != nil {
		disk.isDamageKnown[r.shard] = true
	}
	r.handle.submitOperation(&r.handle.readQueue, func() { done(fmt.Errorf("%w: shard %d", storage.ErrCorrupt, r.shard)) })
}
