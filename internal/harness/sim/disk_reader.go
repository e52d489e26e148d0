package sim

import "github.com/edgechase/edgechase/internal/storage/diskshare"

const concurrentReadCount = 8

// diskReader passes row reads to a device as packages rowstore and diskio do: a few at a time, and large ones in pieces, one at a time.
type diskReader struct {
	scheduler    *diskScheduler
	rows, pieces slotQueue
}

// slotQueue runs tasks in order, at most slotCount at a time. Each task must call release.
type slotQueue struct {
	slotCount int
	waiting   []func()
}

func (q *slotQueue) acquire(task func()) {
	if q.slotCount == 0 {
		q.waiting = append(q.waiting, task)
		return
	}
	q.slotCount--
	task()
}

func (q *slotQueue) release() {
	if q.slotCount++; len(q.waiting) > 0 {
		next := q.waiting[0]
		q.waiting = q.waiting[1:]
		q.acquire(next)
	}
}

func newDiskReader(scheduler *diskScheduler) diskReader {
	return diskReader{scheduler: scheduler, rows: slotQueue{slotCount: concurrentReadCount}, pieces: slotQueue{slotCount: 1}}
}

func (r *diskReader) readRow(byteCount int64, done func()) {
	finish := func() {
		r.rows.release()
		done()
	}
	r.rows.acquire(func() {
		r.scheduler.policy.RecordReads(int(roundUpToBlock(byteCount)))
		if byteCount <= diskshare.MinPieceBytes {
			r.scheduler.transferAfterProbe(byteCount, 0, finish)
		} else {
			r.readPieces(byteCount, finish)
		}
	})
}

func (r *diskReader) readPieces(byteCount int64, done func()) {
	if byteCount <= 0 {
		done()
		return
	}
	pieceBytes := min(byteCount, roundUpToBlock(int64(r.scheduler.policy.GetPieceBytes(diskshare.Copy))))
	r.pieces.acquire(func() {
		r.scheduler.transferAfterProbe(pieceBytes, 0, func() {
			r.pieces.release()
			r.readPieces(byteCount-pieceBytes, done)
		})
	})
}
