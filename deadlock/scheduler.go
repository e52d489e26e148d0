package deadlock

import "time"

// maxBatchesPerTurn keeps one turn of a Scheduler at a millisecond or two.
const maxBatchesPerTurn = 8

// Scheduler paces the long jobs and the bulk resolutions of the Detectors that run on one goroutine.
// With limits for each Detector, the delay of the goroutine's other input would grow with their number.
type Scheduler struct {
	schedule           func(delay time.Duration, callback func())
	resolutions        resolutionQueue
	replyDelays        map[replySource]time.Duration // see pinDurations
	scouts, fencePolls budget
	// wideProbes is shared by the widely shared locks. Beyond it they sweep, which costs far less on dense graphs.
	wideProbes budget
	// sweepCount is the number of running sweeps that have not yielded their claims.
	sweepCount int
	// jobs has a timer for runTurn exactly while it is not empty.
	jobs []job
}

// job is the next part of a long task, which costs as much as batchCount batches.
type job struct {
	env        *environment
	batchCount int
	run        func()
}

// NewScheduler returns a Scheduler. schedule must run callback after delay on the goroutine of its Detectors.
func NewScheduler(schedule func(delay time.Duration, callback func())) *Scheduler {
	return &Scheduler{schedule: schedule, resolutions: resolutionQueue{schedule: schedule}, replyDelays: map[replySource]time.Duration{}}
}

// queueJob calls run in a later turn, unless the Detector has closed.
func (e *environment) queueJob(batchCount int, run func()) {
	s := e.options.Scheduler
	s.jobs = append(s.jobs, job{env: e, batchCount: batchCount, run: run})
	if len(s.jobs) == 1 {
		s.schedule(yieldDelay, s.runTurn)
	}
}

func (s *Scheduler) runTurn() {
	for jobCount, batchCount := len(s.jobs), 0; jobCount > 0 && batchCount < maxBatchesPerTurn; jobCount-- {
		if next := s.jobs[0]; !next.env.isClosed {
			batchCount += next.batchCount
			next.run()
		}
		takeFirst(&s.jobs) // only now, so that a job which queues another starts no second timer
	}
	if len(s.jobs) > 0 {
		s.schedule(yieldDelay, s.runTurn)
	}
}
