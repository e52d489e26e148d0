// Package wire defines the messages that nodes exchange, and their framing.
//
// A frame is what one event loop sends to one node in one flush: the sender's
// 8-byte Timestamp, a Lane byte, then envelopes. An envelope is a 4-byte payload
// length, a Kind byte, a 2-byte Route, the source loop index byte, and the payload.
// Integers are little-endian.
//
// # Frames
//
// A frame is all that one event loop sends to one node at once: the sender's 8-byte hybrid logical clock, the lane
// byte, then envelopes.
//
// By envelope field:
//   - Payload length. Bytes: 4.
//   - Kind. Bytes: 1. Meaning: see below.
//   - Route. Bytes: 2. Meaning: a shard or a loop index, from which the receiver selects an event loop; 65535 means all
//     loops.
//   - Source loop. Bytes: 1.
//   - Payload. Bytes: length. Meaning: the fields in the order of the message's Code method; see internal/base/codec.
//
// By kinds:
//   - 1-84, in a range of 7 per feature. Receiver: shard leader. Defined in: internal/engine/wire.
//   - 85-168, likewise. Receiver: coordinator. Defined in: internal/engine/wire.
//   - 169-183. Receiver: router. Defined in: internal/engine/wire.
//   - 184-199. Receiver: health agent. Defined in: internal/engine/health.
//   - 200-255. Receiver: Raft replica. Defined in: internal/engine/replication.
//
// internal/engine/wire/testdata/messages.golden has the bytes of each message of that package. A malformed frame or
// message is logged and discarded.
//
// # Control information
//
// The messages and fields for each purpose:
//   - Results: LockReply, ClaimReply and CommitReply each have their own Status type. LockReply.Failure has the
//     client's outcome.
//   - Byte credits: a CreditMarker follows row values on lane 0, and its receiver returns it. A larger message than its
//     window is cut into Fragment messages, and delivered once it is complete. A Raft acknowledgment reports the
//     follower's sync delay, the bytes that its log wrote meanwhile, its storage debt and input delay.
//   - Admission: LockRequest and CommitRequest carry the transaction's Class. A Mark names a congested resource and its
//     node, and a WaiterNotice a row with a new waiter. Both may be lost.
//   - Provisional values: a shard returns one only if LockRequest.AcceptsProvisional is set.
//   - Cancels: a RevocationRequest is answered once no resume can follow. Later claims get ClaimCanceled, and a
//     LockRequest that lists the ID in PreviousTxns is refused. LivenessQuery.RequestsAbort asks a coordinator to abort
//     transactions that have not begun to commit. An AbandonNotice expires a transaction that its client has given up,
//     and has no reply.
//   - Intents: a new leader that may have missed some sends an IntentReportRequest to its replicas, and accepts the
//     IntentReport of a listed one.
//   - Liveness: a LivenessPing uses lane 2 if the previous one is unanswered. A LivenessQuery is an audit. An EndNotice
//     causes one for a transaction, and a LossNotice for its sender's node. A VictimQuery ends the prepare of a victim
//     whose coordinator has just restarted.
//   - Change feed: a FeedRead has a position in the log of one shard, and any replica answers with a FeedPage. While a
//     shard has a reader, it sends a PromiseQuery about each prepare that is older than 0.5 s. The primary's Promise is
//     below the commit timestamp, which a Decision carries. Both may be lost.
//   - Restart tokens: a stopping replica offers its token to one voter, whose reports then carry it.
//   - Histories: replica queries and reports carry the shard's history ID, its generation, and the sender's committed
//     position. LeaderInfo and the list of created shards carry the ID's cluster part, and LeaderInfo the generation's
//     number.
package wire
