// Package balancer moves shard leaders from loaded event loops to those with spare capacity.
//
// A load is the share of a resource's capacity that is in demand: 1 means saturated, and a queue raises it further.
// Work is a weighted count of the messages that a shard receives per second. It is exact, but knows nothing of a machine's speed.
//
//	Agent, per event loop    measures the loop and the work of its shards, and starts the handovers
//	└ planner, on loop 0     exchanges NodeLoads with the node's Raft peers, and offers them shards
//	  └ assessMove           decides whether one move is worth making; both nodes call it
//
// The target of a move must accept its offer, and counts the shard's cost from then on. So many leaders
// cannot overload one target, although each acts on an old report, and no node coordinates them.
//
// No promise of safety depends on this package: a wrong decision causes only a planned handover.
//
// # Loads and moves
//
// "shards top", status and the status page name the hot shards and the limiting node.
// A shard is hot with a load of 20%
// and four times the mean requests of the others. The most loaded node is the limiting one from 90% on.
//
// A load is the busy share of an event loop or of the node's cores, steal time included. A loop's queue delay adds to
// it, so it can exceed 100%. The load of disk reads is 20% for each doubling of the cache misses in flight: 40% with 3,
// and 80% with 15. A shard's work is a weighted count of its messages and bytes. Five times a second, each node reports
// both to the leaders of its replicas. A leader offers a shard for one of three reasons:
//
// By reason:
//
//   - Relief. Condition: an event loop's input and new transactions wait for 20 ms, while most peers' loads are 20
//     points lower. It sheds shards until its earlier rate would load it no more than them. Starts after: 0.2 s with
//     20% steal time or spare nodes. Otherwise once it is 0.1 s behind its earlier rate and still falling behind, or
//     after 0.5 s, so that a pause moves nothing. A loop that was saturated before must have lost a quarter of its rate.
//
//   - Condition: its load is over 72%, and 12 points over the mean of its peers. The target stays under it. Starts
//     after: 0.4 s to several seconds: the larger the excess, the sooner.
//
//   - Work. Condition: its loop leads 1.5 times the work that the target's then would. Starts after: 2 s.
//
//   - Count. Condition: its node leads at least two shards more than the target, as after a restart. Starts after: 0.6
//     s.
//
//   - The target checks each offer against its own load and the offers that it has accepted, so many leaders cannot
//     overload one node. It takes up to 40 shards, or 25 points of load, per second, and for relief 80 shards or 100
//     points.
//
//   - A new leader has a cold cache. So where misses reach the disks, a node takes only about 15% of a peer's misses
//     per second, and none for 5 s after a read load of 70%.
//
//   - For work and count, a target must stay under the source's load or under 40%, and must not have needed relief in
//     the last 5 s.
//
//   - A shard with most of its loop's work stays until its neighbors have left, and then moves only to a faster node.
//
//   - A loop with under about 100 transactions a second only evens out the counts. An even load moves nothing.
//
//   - A shard stays for 3 s after a move, for 5 s after a failover, during a resolution or a change of its replicas,
//     and while it has over 20,000 locks. A target must have been healthy for 3 s, and caught up. With more nodes than
//     shards, a starved leader needs only 0.2 s of that, and waits for no resolution while its packets queue.
//
// Moving leaders does not lower a disk's writes, because a follower writes the same bytes, and it relieves a link only
// in part. A node whose disk or link limits the cluster is avoided instead. A shard cannot move to another loop of the
// same node.
package balancer
