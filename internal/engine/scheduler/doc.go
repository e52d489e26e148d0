// Package scheduler decides what an event loop runs next. The server and the simulator use the same one.
//
// Each Class of work has a queue and a weight, and gets its weighted share of the loop's measured time. An iteration
// has one or more rounds. A round runs input in slices, sends the urgent frames after each, and ends with new
// transactions, the timers, a flush, its messages to the loop itself, and all other frames. A Driver supplies the clocks and the network:
//
//	for {
//		scheduler.RunIteration()
//		// unless scheduler.HasWork(), sleep until the Inbox has input or until scheduler.GetNextDeadline()
//	}
//
// # The control lane
//
// A node concludes from silence that another has failed. If overload could cause that silence, it would cause elections
// and lost locks, which add load. So these messages have a connection of their own, and precede all other input of an
// event loop:
//
// By message:
//   - Raft heartbeats, which renew leases, and votes. A delay would cause: an election, or a shard that stops serving.
//   - The ping of a coordinator that has not answered the previous one. A delay would cause: LOCK_LOST.
//   - A coordinator's check of a silent leader. A delay would cause: a search for the leader, and the repetition of all
//     pending requests.
//   - Its search for a leader; its pings of a leader whose answer to a call with a limit is late. A delay would cause:
//     UNAVAILABLE.
//   - Clock readings. A delay would cause: a node that reports itself isolated, so that its clients leave.
//
// Only a vote waits for a disk. A heartbeat can overtake an append, so a leader tests for a lost append with an empty
// one behind it. Probes, pins and releases depend on their order with lock requests. They stay on the main lane, which
// the credits keep short.
//
// An event loop can itself be late, when it waits for a core or for page faults. Another goroutine then repeats its
// last heartbeats and its last answer to clients' pings, for up to twice timers.election. That extends no lease. It
// also tells the node's Raft peers that the loop is late, so their calls with a limit wait up to about 600 ms for it. A
// killed or paused process repeats nothing, so its failover does not wait.
//
// Each election is logged as election started with its cause, and counted in raft_election_causes_total.
//
// # The event loop
//
// When CPU is the limit, a scheduler decides which work waits. The server and the simulator run the same one.
//
// Work and turn:
//   - The control lane, and completed syncs: first
//   - Pins, fences and their Raft messages; a loop's messages to itself: weight 4
//   - Probes; bulk resolutions: weight 4 each, because their cycles have a time limit
//   - Other Raft messages, which a fence must follow: weight 2
//   - Other messages: weight 1
//   - Client calls: weight 1, but 1/16 while any message has waited for 25 ms, because each causes more messages
//   - Admitted transactions that have no lock yet: when the messages and calls are done and no probe is late, and one
//     per iteration otherwise
//
// Busy queues share the loop's measured time by weight, and one queue alone gets all of it. An overload thus collects
// in the last row, where its delay marks transactions for admission. A pin, fence or probe overtakes other messages,
// unless it depends on one of them, and what it causes is sent at once. An iteration takes 2 ms of input, and then runs
// its timers and sends its output. It also runs the messages that it sends to its own loop, so a lock call on a local
// shard needs only one. While a node's loops are over 65% busy on average, they begin their iterations at common ticks,
// up to 2 ms apart, and write to each socket once per tick. That saves up to an eighth of the CPU time, and adds about 4
// ms to a commit. The detector's messages and the syncs of a resolution wait for no tick. Neither do a loop's clients,
// for 4 ms after it has granted one of them a contended row.
package scheduler
