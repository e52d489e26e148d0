// Package snapshot opens and reads snapshots, and passes on the requests of a restore. It keeps nothing
// between calls, so any event loop of any node serves any snapshot.
//
// A transaction is ordered when it has all its locks and sends its first commit request. A snapshot has the
// transactions that were ordered before one real instant, which the opener creates:
//
//	opener          shard                                   coordinators of the exclusive holders
//	  |--- hold ---->| grants nothing  ------ hold -------->| order no more of these
//	  |<-------------|<------------- which are not ordered -|
//	(the instant: every shard has answered)
//	  |--- cut ----->| logs the cut; grants again -- end -->|
//	  |<-------------| logs the seal once the ordered ones have ended
//
// Each replica pins its rows at the cut, and adds the writes of the ordered holders until the seal. A hold
// ends by itself, and any doubt fails the attempt instead of a transaction. See spec/snapshots.pml.
//
// # Protocol
//
// A transaction is ordered when it has all its locks and its coordinator sends the first commit request. From then on
// it may release a row that it has only read, so later transactions can depend on it before its writes arrive. A
// snapshot has exactly the transactions that were ordered before one real instant.
//
//	opener          each shard                              coordinators of its exclusive holders
//	  |--- hold ---->| grants nothing  ------ hold -------->| order no more of these
//	  |<-------------|<------------- which are not ordered -|
//	(the instant: every shard has answered)
//	  |--- cut ----->| logs the cut; grants again -- end -->|
//	  |<-------------| logs the seal once the ordered holders have ended
//
// Each replica retains its rows when it applies the cut, and adds the writes of the ordered holders until the seal. Any
// replica then serves reads. Rows have no versions, so writes cost the same whether or not a snapshot is open.
//
// Suppose that T has read row a, and will write row b on another shard. T is ordered and releases a, and U overwrites a
// and is acknowledged. A snapshot that begins now must have U, and therefore T. The shard of b sees only an idle
// holder, but T's coordinator reports it as ordered, so the seal waits for its write. If T had not called commit, the
// snapshot would neither have it nor wait for it.
//
// A holder that is being resumed without a commit call counts as not ordered. Its client may have omitted a commit that
// had already released a read, so the shard logs the resume's generation before the cut. It then refuses the writes of
// a later resume that needs a vote of an earlier generation.
//
// A hold delays a shard's lock requests, commit requests and changes of owners for about two round trips, and does not
// stop the detector. It ends by itself, after a quarter of timers.coordinator at the latest, or at once if a holder's
// commit is being resumed, and the opener then tries again. A shard gives holds a quarter of its time at most. Before
// it holds all shards, the opener runs the same exchange without holding, so an unreachable node delays only the
// snapshot. A new leader opens no snapshot for 0.7 s, and reclaims no lock after its first one.
//
// # Lifetime and bounds
//
// A snapshot does not open while the commit call of a writer is being resumed, so continuous resumes of commits can
// keep it from opening. Other resumes do not delay it.
//
// A snapshot survives leader changes, and the loss of any node while one replica of each shard keeps running. One of a
// single tag can also be lost with its leader in its first 50 ms. An open snapshot keeps the row files of its instant
// on disk, and up to a few MiB of memory on each replica, so close it promptly. Close waits up to 0.6 s for the shards
// to replicate that, and keeps trying in the background while the client is open.
//
// Reads wait for credit and memory instead of failing, so they slow down beside other load. A page of all shards costs
// a read on each, and its snapshot three Raft commands on each: give frequent listings a tag.
//
// A node admits reads by their largest possible size, and gives one connection at most a quarter of its budget. It
// keeps up to 256 MiB of pending requests above 16 KiB, and 64 MiB for one connection, and answers further ones with
// RESOURCE_EXHAUSTED. Retry those after a backoff; the Go client paces its requests and retries. If unread responses
// fill that budget, the node closes the connections that have stopped reading. The scans of one Client share a fixed
// buffer, so many at once use smaller pages, down to about 4 KiB for each shard of each scan, and fetch a larger value
// only when they yield it. Use ScanPage for many short listings.
//
// The Go client closes the snapshot of a canceled BeginSnapshot. In other languages such a snapshot can stay open,
// because gRPC discards a response that arrives after the cancellation. A shard at its limit therefore closes its
// oldest snapshot that, after 2 s, has been neither read there nor renewed. Call RenewSnapshot once to protect a
// snapshot that you will read later; the Go client does.
//
// # Retries
//
// The client repeats a call on other nodes for up to 30 s, and a read for 30 s more if large responses have since shown
// that it needs pacing. A response that has begun to arrive has no time limit. A read returns the right rows or an
// error, and never omits one.
package snapshot
