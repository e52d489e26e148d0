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

**Not built: staging every member of a chain.** A reader of another shard's staged value is not staged, so every second hop waits for a prepare: 2.5 round trips and a sync
on average, instead of 1.5. But staging would run ahead of the commits, and one fault could then end a hundred members of a chain.

## The first seconds

A step from idle to the peak commits 65,000-105,000 in its first second. On some hosts, loops then ran at a third of their speed for up to 8 s without any steal time,
probably because the host had reclaimed the memory of the idle guest. The balancer moved their leaders, and 4-15% of the first window was late. Later runs therefore follow 20 s of another load.
