// Package transport carries frames between nodes, in order and at most once.
//
// A link joins two nodes end to end, and keeps each frame until the peer acknowledges it. Its packets
// take a direct connection if one works, and otherwise a path over the connections of the backbone,
// so delivery never waits for a dial. Frames are lost only when a peer restarts,
// stays unreachable, or lets its queue overflow. Both ends then get
// Handler.HandleReset once the link works again. See docs/architecture.md#the-network.
//
// # Links
//
// Lane 0 is the main lane, 1 the bulk lane, and 2 the control lane.
//
// A link joins two nodes end to end, on one lane. A link uses a direct TCP connection if one works, and otherwise other
// nodes relay its packets over the backbone. So no frame waits for a dial, and a cut that leaves the nodes connected
// loses nothing.
//
// Guarantee and detail:
//   - Order: frames arrive in the order sent, at most once, also across reconnections and changes of path.
//   - Reconnection loses nothing: the sender keeps each frame until it is acknowledged, and resends it on each new
//     path, or after 200 ms on a relayed one.
//   - Loss is reported: after a possible loss on lane 0, both nodes get a link reset once the link works again. They
//     then repeat probes and requests. The users of the other lanes repeat on a timer.
//   - Sending never blocks: a slow receiver fills its own queue and delays no other link.
//
// The sender drops its queue, which causes a reset, in these cases only:
//
// Cause and limit:
//   - The peer restarted:
//   - No acknowledgment, and no path: 1 s, plus four round trips of a direct connection
//   - No acknowledgment, but a path exists or TCP connections are accepted, as for a paused process: 5 s
//   - Unacknowledged frames: 256 MiB for one link, 1 GiB for all
//
// A path with a wrong MTU passes heartbeats and loses entries. So if a peer reports for 750 ms that the frames of lane
// 0 do not arrive, although it reads nothing else and applies no backpressure, they take a path through another node
// for 10 s. If that does not help within 1 s, the link is blocked. Its sender logs that, keeps its queue, and exchanges
// nothing with that peer on lane 2 until the frames arrive. Leaders and clients then leave the node as in a partition,
// but both ends skip the election timeout. A link with only small frames would not notice the fault, so after 300 ms
// without progress both ends exchange 10 KiB of padding with each of their peers (above 16 nodes, those with
// heartbeats), at most every 500 ms.
//
// # Backbone
//
// Each node keeps a connection to each of its neighbors. In a cluster of up to 16 nodes, all are neighbors. In a larger
// one, let m be the least integer with m(m+1) ≥ the node count. A node's two groups are the nodes with the same ID
// modulo m, and modulo m+1. Its neighbors are those groups, the two nodes beside it in cluster.yaml, and the initial
// replicas of its shards: about 65 of 1,000 nodes. Two nodes then have about two neighbors in common.
//
//   - Routes. A node sends its neighbors its distance in hops to every node, whenever one changes. A packet takes a
//     shortest path, of at most 14 hops, or 8 above 16 nodes. A node without a path is unreachable. A slow node adds
//     two hops to its distances, so it relays only as a last resort.
//   - Failures. Each end of a connection confirms packets within 50 ms, and tests a silent backbone connection every
//     0.2-2 s. After 150 ms without a receipt, traffic takes other paths. The time in which one long packet arrives
//     does not count. Beside a control connection, neither does the time in which any bytes arrive, nor 600 ms while
//     that one works, because other paths would share a full link. A long round trip or recent late receipts extend
//     that to 300 ms. Frames between nodes that are not neighbors allow 550 ms more, so that later frames can carry
//     their receipts and acknowledgments.
//   - Congestion. Above 16 nodes, a busy node pings a random neighbor every 50 ms. If four replies in a row are late,
//     its event loops batch input for half that delay, up to 10 ms. The delay also marks transactions, and extends the
//     node's timeouts for silent leaders.
//   - Leaders. A new leader announces itself to one member of every group, which forwards that to the others. A node
//     that searches for a leader asks only the shard's replicas and its own neighbors. Above 16 nodes it does not poll
//     the replicas: each answers a second time once it serves. A leader that reaches a majority of its replicas is
//     reachable from every node that reaches one of those; any other loses its leadership. After a heal, it informs the
//     peers of 500 reset links a second.
//   - Moves. Above 16 nodes, a redirected node waits 600 ms for the next announcement before it searches. A leader
//     whose lease has lapsed redirects nothing for up to twice timers.election: it defers the messages, so a long
//     packet queue causes no searches and repeated requests. In a smaller cluster it does so for timers.heartbeat.
//   - Polls. Hundreds of coordinators can wait on one shard, and polls to each would saturate a small leader. So an
//     event loop sends 96 liveness pings at a time, first to the holders of locks, and a coordinator confirms the route
//     of a queued request once per 2 ms times the node count.
//
// By dial:
//   - First to a neighbor. When: at the start, or when the node list changes. Limit per node: 4 at a time, above 16
//     nodes.
//   - Again to a neighbor. When: after 300 ms without a receipt, every 100 ms, with a backoff of up to 3 ms per node in
//     the cluster. Limit per node: 60 a second.
//   - Shortcut. When: for a relayed link with about 3 packets a second, after a random delay of up to 12.5 ms per node;
//     for an unreachable peer, 100 ms per node. Limit per node: 2 at a time, with a backoff of up to 1 minute.
//
// A shortcut closes after 20 s without a frame. One that reaches an unreachable node joins the backbone. A stalled
// connection stays open for 5 s or until a new one replaces it, so a slow path keeps its connection, and a heal does
// not wait for TCP's retransmission backoff. A node stops dialing a peer once that peer is removed from cluster.yaml.
//
// TLS protects each connection, not each link. A relay, which has a node certificate, sees the packets that it
// forwards, and is trusted for their source.
//
// # Control connections
//
// Lane 2 follows the routes of lane 0, but crosses each hop on a second connection, which relays use too. In a cluster
// of up to 16 nodes, that opens with the hop's first control packet. In a larger one it opens at about 3 packets a
// second, or when the first connection has a backlog. Until then the hop's lanes share one connection. A link whose
// control connection stalls takes a path through another node. Up to 16 nodes, that hop then leaves the routes until its
// main connection gets a receipt, and control frames on a new relayed path are repeated every 50 ms until their first
// acknowledgment. An idle control connection closes after 20 s.
//
// # Handshake
//
//  1. The acceptor sends a plaintext greeting: edgechase, the version of this handshake (8), and 1 if TLS follows, else
//     0.
//  2. If the cluster has certificates, a mutual TLS handshake follows, and covers everything after it. Both
//     certificates must have the node role.
//  3. The dialer sends its hello, and the acceptor answers with its own.
//  4. The dialer confirms with one byte, or closes the connection if the link works again without it.
//
// By hello field:
//   - XXH64 of cluster_id. Bytes: 8. Check: equal on both nodes.
//   - Shard count. Bytes: 4. Check: equal.
//   - initial_nodes. Bytes: 4. Check: equal.
//   - Sender's node ID. Bytes: 4. Check: the ID in its certificate.
//   - Receiver's node ID. Bytes: 4. Check: the receiver's own.
//   - Lane. Bytes: 1. Check: 0, 1 or 2.
//   - Incarnation. Bytes: 8. Check: random for each start, so a change shows a restart. An acceptor refuses with 0.
//   - Generation. Bytes: 8. Check: rises with each hello. Of two connections, both nodes keep the one with the higher
//     generation from the lower node ID.
//   - Revision of the sender's node list. Bytes: 8.
//   - XXH64 of the sender's and the receiver's peer address in that list, or 0. Bytes: 8 each. Check: the node with the
//     lower revision must have the address that the other lists for it, so a replaced machine is refused.
//   - Lowest and highest cluster version of the binary; the prepared and the activated one. Bytes: 2 each. Check: after
//     each node has stored the higher prepared and activated version, both support the first and have the same active
//     one.
//
// A mismatch is logged as peer handshake refused, with the reason.
//
// # Packets
//
// Field and bytes:
//   - Payload length: 4
//   - Receipt: the number of packets read from this connection, except kinds 3 and 13 to 16: 4
//   - Kind, hop limit and lane: 1 each
//   - Source and destination node IDs: 2 each
//   - Source and destination incarnations: 8 each
//   - Sequence number of the first frame: 8
//   - Highest sequence number received: 8
//   - The source's prepared cluster version, which the destination stores before it accepts a frame: 2
//   - Payload: length
//
// By kind:
//   - 0. Scope: link. Content: frames of at most 256 MiB, each after its 4-byte length. An empty frame is a loss
//     notice.
//   - 1. Scope: link. Content: the same, between nodes that are not neighbors. Their acknowledgment and receipts may
//     wait 550 ms.
//   - 2. Scope: link. Content: the same, or nothing; acknowledged at once.
//   - 3. Scope: link. Content: an acknowledgment, if no frame has carried one within 50 ms.
//   - 4. Scope: link. Content: the answer to a wrong destination incarnation, which it repeats as its sequence number.
//     Only this replaces a known incarnation, so a late packet of a previous process cannot. A process exits instead if
//     a peer that has started during its run acknowledges frames of another incarnation.
//   - 5. Scope: link. Content: the answer to any packet of a replaced incarnation. That process exits, because it lacks
//     what its successor has acknowledged. The incarnations that a node accepted before its own restart are replaced by
//     any other that addresses its new one.
//   - 6, 7, 8. Scope: link. Content: a query on the control path about a main link whose acknowledgment is late, with
//     the first such sequence number; the same after 400 ms without progress; the same for a blocked link.
//   - 9. Scope: link. Content: a request on the control path for padding on the main link.
//   - 10. Scope: link. Content: the answer to a query: the acknowledgment, with the bytes read from the sender as its
//     sequence number.
//   - 11. Scope: connection. Content: two bytes per node ID: 4 bits of distance, and 12 of the incarnation, which show a
//     restart to idle links. Sequence number 1 asks to keep the connection open.
//   - 12, 13, 14. Scope: connection. Content: a keep-alive; a receipt; a sign that the receiver is in the middle of a
//     packet or applies backpressure.
//   - 15, 16. Scope: connection. Content: a ping, and its answer with the same sequence number.
package transport
