package shard

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage"
)

// archiveSegmentDuration is the shortest time for which a segment receives records, and for which one is kept.
const archiveSegmentDuration = 24 * time.Hour

// restrictionArchive keeps, as system records, the restrictions that a restrictionSet has removed from memory.
// Each replica archives at its own times. Its records and its saved state belong to the same checkpoint.
type restrictionArchive struct {
	stored.ArchiveBody
	rows   storage.Rows
	prefix byte
	loads  map[model.TxnID]*restrictionLoad
	// blockingLoads has the load for which a message of each transaction waits.
	blockingLoads map[model.TxnID]*restrictionLoad
}

// restrictionLoad is a pending read of one transaction's records.
type restrictionLoad struct {
	scanCount int
	loaded    restriction
	err       error
	callbacks []loadCallback
	// blockedTxns has the keys of this load in blockingLoads.
	blockedTxns []model.TxnID
}

// loadCallback continues the work that waits for a restrictionLoad. onFailure may be nil.
type loadCallback struct{ onSuccess, onFailure func() }

func makeRestrictionArchive(rows storage.Rows, prefix byte) restrictionArchive {
	return restrictionArchive{
		rows: rows, prefix: prefix, loads: map[model.TxnID]*restrictionLoad{}, blockingLoads: map[model.TxnID]*restrictionLoad{},
	}
}

func (r *restriction) makeRecord() stored.Restriction {
	return stored.Restriction{
		Owner: r.owner, IsRevoked: r.isRevoked, IsCanceled: r.isCanceled, IsRepeated: r.isRepeated,
		RestoredEpoch: r.restoredEpoch, VotedEpoch: r.votedEpoch, AbortedAt: r.abortedAt, ResumePoint: r.resumePoint,
		RefusesResumes: r.refusesResumes && !r.isCanceled,
	}
}

func convertRestriction(record stored.Restriction) restriction {
	return restriction{
		owner: record.Owner, isRevoked: record.IsRevoked, isCanceled: record.IsCanceled, isRepeated: record.IsRepeated,
		restoredEpoch: record.RestoredEpoch, votedEpoch: record.VotedEpoch, abortedAt: record.AbortedAt, resumePoint: record.ResumePoint,
		refusesResumes: record.RefusesResumes || record.IsCanceled,
	}
}

func (a *restrictionArchive) mayContain(id model.TxnID) bool {
	return id.Sequence <= max(a.Floor, a.PreviousFloor)
}

func (a *restrictionArchive) makeKeyPrefix(segment uint64, id model.TxnID) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(makeRecordKey(a.prefix, segment), id.Sequence), id.Coordinator)
}

// storeRestriction puts saved in the key, so that it does not replace an earlier record of id.
func (a *restrictionArchive) storeRestriction(id model.TxnID, saved stored.Restriction) {
	a.rows.PutRecord(append(a.makeKeyPrefix(a.Segment, id), codec.Marshal(&saved)...), nil)
	a.Floor = max(a.Floor, id.Sequence)
}

// rotateSegments deletes the previous segment if the current one is duration old.
// It returns the highest TxnID.Sequence that it has deleted, or 0.
func (a *restrictionArchive) rotateSegments(now model.Timestamp, duration time.Duration) (deletedFloor uint64) {
	if a.OpenedAt == 0 {
		a.OpenedAt = now
	}
	if now < a.OpenedAt+model.Timestamp(duration) {
		return 0
	}
	if deletedFloor = a.PreviousFloor; deletedFloor != 0 {
		a.rows.DeleteRecords([]byte{a.prefix}, makeRecordKey(a.prefix, a.Segment))
		a.DeletedBy = a.OpenedAt
	}
	a.Segment, a.OpenedAt, a.Floor, a.PreviousFloor = a.Segment+1, now, 0, a.Floor
	return deletedFloor
}

// isLoaded reports whether the entry of id in memory includes all its archived records.
func (s *restrictionSet) isLoaded(id model.TxnID) bool {
	return !s.archive.mayContain(id) || s.byTxn.Get(id).isLoaded
}

// keepLoaded requires isLoaded(id). That then holds until the entry of id is archived, whichever others are.
func (s *restrictionSet) keepLoaded(id model.TxnID) {
	entry := s.byTxn.Get(id)
	entry.isLoaded, entry.changedBy = true, 0
	s.setRestriction(id, entry)
}

// startLoad requires !isLoaded(id). It runs the callbacks of id in the order of its calls, and none if the state is replaced.
func (s *restrictionSet) startLoad(id model.TxnID, callback loadCallback) {
	a := &s.archive
	if load := a.loads[id]; load != nil {
		load.callbacks = append(load.callbacks, callback)
		return
	}
	segments := []uint64{a.Segment}
	if id.Sequence <= a.PreviousFloor && a.Segment > 0 {
		segments = append(segments, a.Segment-1)
	}
	load := &restrictionLoad{scanCount: len(segments), callbacks: []loadCallback{callback}}
	a.loads[id] = load
	a.blockTxn(id, load)
	for _, segment := range segments {
		start := a.makeKeyPrefix(segment, id)
		end := append(a.makeKeyPrefix(segment, id), math.MaxUint8) // A stored.Restriction starts with a short length.
		a.rows.ScanRecords(start, end, math.MaxInt32, false, func(records []storage.Record, err error) {
			for _, record := range records {
				var archived stored.Restriction
				err = errors.Join(err, codec.Unmarshal(record.Key[len(start):], &archived))
				load.loaded.merge(convertRestriction(archived))
			}
			load.err = errors.Join(load.err, err)
			if load.scanCount--; load.scanCount == 0 && a.loads[id] == load {
				s.finishLoad(id, load)
			}
		})
	}
}

// blockTxn accepts a nil load, which has already finished.
func (a *restrictionArchive) blockTxn(id model.TxnID, load *restrictionLoad) {
	if a.blockingLoads[id] == nil && load != nil {
		a.blockingLoads[id], load.blockedTxns = load, append(load.blockedTxns, id)
	}
}

func (s *restrictionSet) finishLoad(id model.TxnID, load *restrictionLoad) {
	for _, blocked := range load.blockedTxns {
		delete(s.archive.blockingLoads, blocked)
	}
	if load.err != nil {
		delete(s.archive.loads, id)
		for _, callback := range load.callbacks {
			if callback.onFailure != nil {
				callback.onFailure()
			}
		}
		return
	}
	load.loaded.merge(s.byTxn.Get(id))
	load.loaded.isLoaded = true
	s.setRestriction(id, load.loaded)
	delete(s.archive.loads, id)
	for _, callback := range load.callbacks {
		callback.onSuccess()
	}
}
