package scheduler

import "time"

// weights are the shares of the loop's time while several classes have work. Any class may use all that the others leave.
var weights = [classCount]time.Duration{
	classUrgent:      4 * baseWeight,
	ClassLocal:       4 * baseWeight,
	classReplication: 2 * baseWeight,
	ClassMessage:     baseWeight,
	ClassCall:        baseWeight,
	classProbe:       4 * baseWeight,
	// The victims of one row can need a second of one loop, and P3 allows two. So they get two thirds of it
	// beside messages and calls, whose delay then makes admission reduce the other load.
	classBulk: 4 * baseWeight,
}

const baseWeight = 2

// While messages wait for over lateMessageDelay, the share of calls is divided by lateCallDivisor. Each call causes several times its own
// cost in messages. Those would fill MaxQueuedBytes, after which even the urgent ones wait in the sockets (P3). Calls wait in their clients.
const (
	lateMessageDelay = 25 * time.Millisecond
	lateCallDivisor  = 16
)

// selectionOrder resolves ties.
var selectionOrder = [...]Class{classUrgent, ClassLocal, classProbe, classReplication, ClassMessage, ClassCall, classBulk}

// classSet has bit c set for Class c.
type classSet uint8

func (s classSet) has(class Class) bool { return s&(1<<class) != 0 }

// backgroundClasses can have a long queue that is no reason to delay a flush.
const backgroundClasses classSet = 1<<classProbe | 1<<classBulk

// shares divides the loop's time by start-time fair queueing.
type shares struct {
	// virtualTime is the start tag of the last selection. A class that was idle continues from it, so it saves no credit.
	virtualTime time.Duration
	finishTags  [classCount]time.Duration
}

// selectClass returns the one of ready, which must not be empty, that has had the least of its share.
func (s *shares) selectClass(ready classSet) (selected Class) {
	if ready.has(ClassControl) {
		return ClassControl
	}
	lowestTag := time.Duration(-1)
	for _, class := range selectionOrder {
		if tag := max(s.finishTags[class], s.virtualTime); ready.has(class) && (lowestTag < 0 || tag < lowestTag) {
			selected, lowestTag = class, tag
		}
	}
	s.virtualTime = lowestTag
	return selected
}

// charge follows the work of the selected class. An elapsed time above maxInputTime is mostly a pause, which no class caused.
func (s *shares) charge(selected Class, elapsed time.Duration, isLate bool) {
	cost := min(elapsed, maxInputTime)
	if selected == ClassCall && isLate {
		cost *= lateCallDivisor
	}
	if selected != ClassControl {
		s.finishTags[selected] = s.virtualTime + 1 + cost/weights[selected]
	}
}
