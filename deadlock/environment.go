package deadlock

import "time"

// Long jobs run in batches of well under a millisecond, with yieldDelay between them for the host's other input.
const (
	maxMessagesPerBatch = 256
	// maxEntriesPerBatch counts the holders, waits and keys that are only looked up or copied.
	maxEntriesPerBatch = 2048
	yieldDelay         = time.Nanosecond
)

// maxLocalMessages bounds the work that one call of HandleMessage causes.
const maxLocalMessages = 16

// localMessages are the bulk messages that a shard has sent to itself during HandleMessage. They are handled
// before that returns, while their victim is still in the CPU cache. Most messages for an upgrader are local.
type localMessages struct {
	isCollecting bool
	messages     []Message
}

// environment is how the parts of a Detector reach their host: its clock, timers and network.
type environment struct {
	host     Host
	options  Options
	shard    ShardID
	timeouts timeoutQueue
	local    localMessages
	// lastNumber numbers vertices, sweeps and attempts. Its random start separates lock tables of one shard.
	lastNumber, initialNumber uint64
	isClosed                  bool
	roundTrip                 time.Duration // see Detector.SetRoundTrip
}

func newEnvironment(host Host, options Options) *environment {
	number := options.Random.Uint64()
	return &environment{host: host, options: options, shard: options.Shard, timeouts: timeoutQueue{host: host}, lastNumber: number, initialNumber: number}
}

// schedule runs callback after delay unless the Detector has closed.
func (e *environment) schedule(delay time.Duration, callback func()) {
	e.host.Schedule(delay, func() {
		if !e.isClosed {
			callback()
		}
	})
}

func (e *environment) takeNumber() uint64 {
	e.lastNumber++
	return e.lastNumber
}

// hasTakenNumber tells this lock table's numbers from those of the shard's other tables.
func (e *environment) hasTakenNumber(number uint64) bool {
	return e.lastNumber-number < e.lastNumber-e.initialNumber
}

func (e *environment) send(shard ShardID, body messageBody) {
	message := Message{body}
	if shard == e.shard && e.local.isCollecting && len(e.local.messages) < maxLocalMessages && message.IsBulk() {
		e.local.messages = append(e.local.messages, message)
	} else {
		e.host.SendToShard(shard, message)
	}
}

// assertInvariant panics with the description of a violation unless isSatisfied. No message can cause one.
func assertInvariant(isSatisfied bool, violation string) {
	if !isSatisfied {
		panic("deadlock: " + violation)
	}
}
