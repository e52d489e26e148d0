// Package memorybudget divides the memory of a node's process among its buffers.
//
// The owner of a buffer counts its bytes, and decides what happens at the limit. All limits come from the table below.
// Like GOMEMLIMIT they belong to the process. Until SetMemory each has its maximum, so tests and the simulator do not depend on their machine.
// See journal/memory-budgets.md.
//
// # Behavior at each limit
//
// By buffer:
//   - Values of unfinished commits. Largest limit: 32 MiB per event loop, and as much for bulk streams. At the limit:
//     the node stops reading the streams that have over 64 KiB of them.
//   - Values that unanswered calls have read. Largest limit: 64 MiB per event loop, or 128 MiB with pipelined calls
//     that commit. At the limit: a call with over 1 KiB discards them, takes its remaining locks, and reads them again,
//     16 MiB at a time.
//   - Keys, steps and writes of pending calls above 4 KiB. Largest limit: 256 MiB per event loop. At the limit: new
//     transactions of the classes with over 1 MiB of them end as OVERLOADED. Further calls of those classes, and above
//     512 MiB of all, wait for their locks in a file.
//   - Requests above 16 KiB that a stream is sending, or that the loop has not handled. Largest limit: 256 MiB per
//     node, and 64 MiB for those of up to 128 KiB. A connection gets a quarter. At the limit: the node stops reading
//     that stream until the request fits.
//   - Calls that the loop has not handled. Largest limit: 1 MiB per stream, and 512 KiB in gRPC. At the limit: the
//     client's sends wait.
//   - Unread replies. Largest limit: 4 MiB per stream. At the limit: the node stops reading that stream.
//   - Peer messages that the loop has not handled. Largest limit: 16 MiB per event loop. At the limit: the node stops
//     reading that connection.
//   - Unacknowledged frames. Largest limit: the credits. At the limit: package transport drops those for a
//     peer that stops answering.
//
// A stream that is not read delays all its calls, of any class and beyond their limits. So the Go client sends the
// commits of a class that has 256 KiB of unanswered values on a second stream. A pipelined call counts as a commit only
// once it has its locks. Until then it may depend on other calls of its stream, so the node must keep reading. A call
// beyond the 256 MiB therefore moves to spill/ of the data directory. It takes all its locks, with 4 KiB of keys at a
// time, and is then read back, 16 MiB at a time. A resumed call beyond the 256 MiB counts as a commit until its claims
// are answered.
package memorybudget
