# Latency between machines

**Question.** [Twelve machines](peak-on-twelve-machines.md) carry the peak with a quarter of their time idle, but a commit call takes 48 ms, and the rate is not sustained.
How much of that is the network, the log's sync, the scheduler and admission? What do 6 and 24 machines sustain? One machine has no real links or steal time, so it cannot answer that.

**Method.** `gollard` with 1 KB rows, 10 million loaded, 400 shards x 3 replicas, TLS, on virtual machines of 8 cores that a user-space tunnel joins. Beside the load, a separate program
timed TCP round trips, and each node's metrics were read twice a second. Hosts stole 1 to 57% of a machine's time, and that changed within seconds. Two runs of one binary on
the same machines differed more than most settings did, so each fix below has a trace of its cause, and a comparison on one machine where that is possible.

## The network is most of the latency

| | Idle | At 120,000 a second |
|---|---|---|
| TCP round trip, median by machine | 1.6-7.6 ms | 5-17 ms; the slowest tenth take 14-35 ms |
| Log sync, mean | | 1-5 ms; 10-23 ms with over 30% steal time |

A commit on two shards takes four round trips with the client's, which gives the 30-50 ms that were measured. `ROUND_TRIP=10ms scripts/measure.sh` on six local nodes
shows the same late chains and rebookings at 5,000 a second, so those two were fixed there.

## Causes, and what each fix gains

| Cause | How it showed | Fix | Gain by itself |
|---|---|---|---|
| A member of a chain made the row that it had *waited for* its primary. Its own row was then held through both phases of the commit. | A hop took five round trips | The reply names the row that another transaction waits for, and the commit is staged there | Local, chain p50: 15.2 s before, 14.1 s with only the name, 10.4 s with staging. The hold is 4 s of that. The last ran in a quieter minute, with transfers a quarter faster. |
| A prepare waited up to 20 ms for a larger entry | Read from the code | Not if it has read a provisional value | Not measured |
| Rebookings that arrive together need the same voyage. In their order of arrival, a longer backlog gave no more independent work. | Their backlog grew at any rate, although admitted ones took 0.16 s | The client shuffles the backlog of a class that locks limit | Local, paired, p50 and p99: 1.5 and 5.6 s before; 0.95 and 4.3 s after |
| Each of a checkpoint's three files took a turn of the disk, with four shards at a time | 100 shards took 3.2 s at 57% steal time. The debt then slowed the node's log, which lagged 41 s. | Small files share a piece, and all syncs overlap | Not separable from the hosts: afterwards 0.7-2.2 s at 36-44% steal time |
| Pieces shrank for a delay that steal time caused | In a trace, checkpoints waited for their turn for most of their time. With turns disabled, a node at 37% took 0.4 s and had no debt; with them, one at 31% took 1.4 s. | The latency of a request includes the measured steal time | See the last section |
| Admission slowed the cluster to the rate of a lagging node, which hid its lag | In the simulator, half of the seeds never avoided it | The peak of the lag counts while the node lags alone | 8 of 8 seeds within 5 s |

With lock marks ignored, rebookings take 0.3 s, with 45% more victims. Their tables live for one second, so thrashing ends by itself. Admission cannot know that in the first
second of a burst, in which a permanent table would already have collapsed. So the marks stay.

**Wrong guess: only the node's extra log bytes hid its lag.** Exempting the lag from that discount fixed one of three seeds. The first version of the peak also avoided
a node whose *link* was the limit, in three of four seeds, so it no longer applies beside a full link.

## Tried on twelve machines without a visible gain

Each had one or two runs of 24-30 s. The unchanged binary's commit p50 ranged from 27 to 60 ms in such runs.

| Setting | Result |
|---|---|
| Credit windows of at least 512 KiB; no marks for capacity, or only heavy ones | Within that range. Without marks, the commit p99 rose to 211 ms. |
| Nodes at a lower priority than the tunnel | The round trip did not fall |
| Iterations at least 2 ms apart; sockets written at most once a millisecond | Within that range, and no less CPU time |
| No balancer | One loop stayed at 77% beside others at 50%, and the transfers' p99 was 5.3 s. It stays, with its 8-12 moves a second. |
| A loop's load includes its admission backlog, or its node's lag | No fewer late transfers |
| No commit waits for a lagging follower | Three of twelve nodes fell 9-26 s behind, and 31% of a window was late |

**Not built then: staging every member of a chain** ([later](staged-commits.md#longer-runs-of-staged-members) seven of eight). A reader of another shard's staged value is not staged, so every second hop waits for a prepare: 2.5 round trips and a sync
on average, instead of 1.5. But staging would run ahead of the commits, and one fault could then end a hundred members of a chain.

## The first seconds

A step from idle to the peak commits 65,000-105,000 in its first second. On some hosts, loops then ran at a third of their speed for up to 8 s without any steal time,
probably because the host had reclaimed the memory of the idle guest. The balancer moved their leaders, and 4-15% of the first window was late. Later runs therefore follow 20 s of another load.

## Where the time goes

Each column is one run, on its own machines, after 20 s of another load. The twelve ran 2ffba343, the six 6101a840, and the 24 an earlier commit (88c64df2) that lacked the fix for steal time.
Latencies are those of the first generator. Only the six machines' run at 60,000 was checked by `verify`, which passed with nothing unverified. That run and the twelve machines' ended with a final read, which matched.

| | 6 x 8 | 6 x 8 | 12 x 8 | 24 x 8 |
|---|---|---|---|---|
| Offered, a second | 60,000 | 120,000 | 120,000 | 220,000 |
| Fault | One of three zones killed at 30 s | | One node killed at 330 s | |
| Limit: the last arrival | 60 s | 30 s | 600 s | 50 s |
| Ended: half; 90%; all | 31; 56; 67 s | 24; 39 s; 0.05% were abandoned at 61 s | 301; 542; 606 s | 26; 46; 57 s |
| Commits a second | All; 23,000-46,000 for 4 s after the fault | 76,000-99,000 from the sixth second | All; 100,000 in the second of the fault | All |
| Transfer: p50; p99 | 0.16; **4.8 s** | 6.5; **23 s** | 0.10; 0.44 s | 0.11; **2.5 s** |
| Windows with late transfers | 5 of 6 | All | **9 to 28 of 60,** by generator | 4 of 5 |
| Chain: p50; p99 | 6.3; **23 s** | | 9.8; **20 s** | 2.5; **20 s** |
| Commit call: p50; p99, ms | 51; 202 | 62; 197 | 41; 142 | 50; 216 |
| Cycles of 2-6 members: p50; p99; longest, ms | 38; 160; 847 | | | |
| Median server until the 90%: computing; kernel; disk; idle; stolen | 34; 25; 2; 22; 16% | 41; 27; 3; 19; 10% | 39; 29; 3; 22; 6% | 31; 30; 6; 25; 7% |
| Its event loops are busy; a log sync is open | 58%; 56% | 73%; 51% | 60%; 47% | 42%; 67% |
| Per commit: process CPU; written | 388 µs; 8.0 KB | 375 µs; 8.9 KB | 385 µs; 8.0 KB | 382 µs; 8.2 KB |
| Attempts that ended as `LOCK_LOST` | 275 | 0 | 82, of about 130,000 open | 0 in the first generator |
| Why the last were last | Four machines barely carry the rate; chains | CPU; then rebookings, which locks limit | Chains, and holders that sleep | Chains; a follower with 45% steal time slowed its shards for 6 s |

**No rate of this table is sustained.** One run of 30 s at 130,000 a second on twelve quieter machines was, by its first generator, with round trips of 6 ms and no final read. The next four on those machines were not.
In the ten minutes no node was avoided for its lag, where earlier runs of 30 s often had one. Its machines had at most 16% steal time on average, so that does not prove the last fix.

### What stands in the way

| Gap | Measurement |
|---|---|
| A chain of 300 has 10 s for its hops after the hold, or 33 ms each | A hop takes 2.5 round trips, a sync and about five queues: 39 ms at the median with round trips of 7 ms, and more if its generator's machine is slow |
| A machine whose steal time jumps to 40% | Its leaders leave within 2-3 s, and its backlog drains in as many more. One percent of a window is 1.2 s of one node's arrivals. |
| A lagging follower slows its shards until it is avoided, which takes 3-6 s | 12-15% of those windows were late. The bound on its lag is for P3. |
| A generator's own machine | The one with round trips of 16 ms had 28 late windows, and those with 7-12 ms had 9-13. |
| A commit takes 380 µs here, and 250 on one machine | The kernel, with the tunnel, takes 42% of the busy time. Six machines would need 280 µs for the peak. |
