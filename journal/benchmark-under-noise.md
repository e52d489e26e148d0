# Noise made the link benchmark call a healthy node slow

**Found by** a model's review of tests that were changed after they failed, or that fail for rare seeds.

## Pauses of all nodes

`TestRandomPausesOfAllNodesMakeNoNodeSlow` started its benchmarks 1.1 s after the pauses. With both at once, seed 27 of 600 avoided a node after 760 ms.
The discount for CPU waits was the upper quartile of eleven samples, which was 0, 12 and 21 ms during three runs whose transfers met pauses of 40 to 90 ms.
It is now at least the larger of the last two samples, and the test starts both at once. A pause therefore hides a slow link for 200 ms longer.

## Jitter

`TestRandomCleanStops` failed for 2 of 1,500 seeds. Its network keeps up to 60 ms of jitter after the faults. The benchmark takes the jitter of a 2 KiB
transfer for its duration, and multiplies it by 256. A node that is slow for that reason keeps all benchmarks running, is judged by its undiscounted
results, and so never completes its probation. Its leaderships do not return; nothing is lost.

The spread of a run's two empty transfers does not bound the jitter, and a node's own round trips also vary when its link is really slow. Its peers
already report the upper quartile of their round trips to other nodes, so each transfer is now discounted by the excess of that over the run's latency.
The cost: a slow link that adds less than the network's jitter to a transfer is found only at a larger step. The test is `TestJitterOfAllLinksMakesNoNodeSlow`.
