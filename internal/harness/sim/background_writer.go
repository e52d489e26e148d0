package sim

import (
	"time"

	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

// backgroundWriter runs the jobs of one diskshare.Class in order, piece by piece, as diskio.Scheduler does.
type backgroundWriter struct {
	scheduler *diskScheduler
	class     diskshare.Class
	// normalBytes is the backlog at which the node's debt begins.
	normalBytes int64
	jobs        []backgroundJob
	// backlogBytes is what the device has not received yet, and submittedBytes what it has received of the first job.
	backlogBytes, submittedBytes int64
}

type backgroundJob struct {
	byteCount int64
	done      func()
}

func (w *backgroundWriter) getLag() float64 { return float64(w.backlogBytes) / float64(w.normalBytes) }

func (w *backgroundWriter) addJob(byteCount int64, done func()) {
	w.jobs = append(w.jobs, backgroundJob{byteCount, done})
	w.addBacklog(byteCount)
	if len(w.jobs) == 1 {
		w.waitForTurn()
	}
}

func (w *backgroundWriter) addBacklog(byteCount int64) {
	w.backlogBytes += byteCount
	w.scheduler.policy.SetLag(w.class, w.getLag())
}

func (w *backgroundWriter) waitForTurn() {
	s, n := w.scheduler, w.scheduler.device.node
	n.schedule(max(s.policy.GetResumeTime(w.class)-n.now, time.Nanosecond), func() { s.turns.acquire(w.writePiece) })
}

func (w *backgroundWriter) writePiece() {
	s, job := w.scheduler, w.jobs[0]
	byteCount := min(job.byteCount-w.submittedBytes, roundUpToBlock(int64(s.policy.GetPieceBytes(w.class))))
	w.submittedBytes += byteCount
	w.addBacklog(-byteCount)
	s.policy.StartPiece(s.device.node.now)
	s.device.transfer(byteCount, 0, func() {
		s.policy.FinishPiece(w.class, int(byteCount), s.device.node.now)
		s.turns.release()
		if w.submittedBytes == job.byteCount {
			w.jobs, w.submittedBytes = w.jobs[1:], 0
			job.done()
		}
		if len(w.jobs) > 0 {
			w.waitForTurn()
		}
	})
}
