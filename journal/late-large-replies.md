# Readers of a large row with a deadline made no progress on a full link

- **Found by** an independent check of overload.
- **Symptom.** Reads of one 1 MiB row with a deadline of 2 s arrived at five times the link's capacity. After 3 s none finished in time.
- **Cause.** A node cannot see the queue toward its client, and a first call is too small for the client's upload window. So every call was answered, behind seconds of replies to calls that had expired.
- **Fix.** The Go client remembers each class's recent reply size. A first call with a deadline counts it against the upload window, if it is at least 16 KiB, and waits there while it holds nothing.
- **Result.** Through a link of 20 MiB/s, `Get` and `RunSteps` each finished 20 reads a second instead of none, in one run of 15 s each.
- **Cost.** Such calls that wait for a lock delay the other calls with a deadline of their class, each for up to 2 s.
- **Test.** `TestReadsWithADeadlineWaitWhileLargeRepliesAreOutstanding`.

## Later calls, and other clients

- **Symptom.** With the large read in the second call, at five times a link of 20 MiB/s, real processes committed 1 transaction in 19 s.
- **Cause.** The node stops reading a stream with 4 MiB of unsent replies. It later read seconds of expired calls at once, took their deadlines for fresh ones, and queued 128 MiB of replies.
- **Fix.** Each session measures the rate at which its output drains, and the replies per transaction of each class. On a saturated link it refuses the transactions with a deadline that exceed that rate.
- **Result.** 20 commits a second in two runs. Another client of the same class kept its rate.
- **Failed attempt.** Marks for the queue toward the client, in a limiter of its own for slow streams. The simulated p99 of admitted transactions fell from 5-8 s to 2 s, but real processes still committed nothing: the marks came only after each burst.
- **Test.** `TestLargeRepliesToLaterCallsMeetTheirDeadlineOnAFullLink`.

## The simulated cases of full links

These compare the load with the capacity of a closed loop. Admission gives the slow node's own transactions a small share of its link, so the clients gather there only slowly,
and meanwhile the others commit more than any uniform load could. The limits below are computed from the bytes that cross that link.

| Case | Limit of the link | Measured capacity, by seed and build | Result |
|---|---|---|---|
| 64 KiB reads | 222/s | 220 to 363/s | With 363, the offered work needs the link for 36 s, and took 37 s. The check allows 30 s. It passed in all eight runs with under 280. |
| 1 MiB reads | 30/s | 27 to 42/s | Goodput was 30-39/s before the refusals, and 31-39/s with them. One seed of six stays below 85%. |
| 1 MiB writes | 35/s | 28 to 37/s | Goodput is 28-34/s, with the link idle for a tenth of the time. Two seeds of eight were below 85% before the refusals, and none of four with them. |

So the first two fail when the measurement exceeds what the link can sustain. In the two large cases, single lock replies also wait up to 12 s for credit, because the windows of a full link do not share it equally.
Limiting the first burst of large transactions changed neither. Equal shares were not built.
The 1 MiB reads then failed, with 32/s against 85% of a measured 41/s. That is more than the link carries for a uniform load, so the check now demands at most the link's whole computed limit, without the 85%. The load is unchanged.
`TestBacklogOfLargeReadsEndsAfterAnOverloadOfALink` stays an expected failure. The case of 1 MiB writes is back in `TestOverloadsKeepAllPromises`, with its single seed.

## Refusals on an idle link

- **Found by** an independent model tester of that fix. After one delay of 0.3 s toward a client, 20-55% of its large reads were refused for up to 8 s.
- **Cause.** The stall lowered the measured rate, and an idle link gives no new samples. The expected backlog grew at that rate, although the output was empty.
- **Fix.** The expected backlog is reset when the output is empty and a large reply has followed the last accepted transaction.
- **Test.** `TestShortStallOfAnIdleLinkCausesNoLaterRefusal`. The tester's script passes, with up to two refusals around the stall itself.

## Refusals long after a slow link had recovered

- **Found by** an independent model tester. After 3 s at 200 or 400 KiB/s, 3 of 12 clients had up to 89% of their calls refused for 25-35 s, on an idle link.
- **Cause.** A fast link gives no samples, so the slow rate stayed. Each reply that was seen in the output for an instant, divided by that rate, renewed the saturation. Nothing shortened it when a backlog drained early.
- **Fix.** Only a backlog that has really lasted 100 ms saturates a link, and the saturation ends at most 5 s after it has drained. From then on, a backlog that takes less than half its estimated time discards the rate.
- **Result.** In the tester's script, 0 of 12 clients are affected in two runs. Refusals at the old rate remain for those 5 s.
- **Cost.** None was measurable. With 100 reads of 1 MiB a second on links of 8 and 20 MiB/s, nine clients committed 2,050 transactions in 30 s, against 1,896 before. Single clients varied from 25% fewer to 64% more.
- **Failed attempt.** Discarding the rate at any early drain. It passed the tester's script and the simulator, but real clients on a full link of 20 MiB/s committed half as much. The probable cause is that socket buffers take a reply at once.
- **Test.** `TestRefusalsEndAfterASlowLinkRecovers`.
