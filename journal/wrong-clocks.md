# One wrong wall clock

**Problem.** The hybrid logical clock took the maximum of every node's wall clock. With node 2 of 3 stepped a year ahead,
300e835 gave every later certificate an ID in 2028. Retention followed the wall clock at up to twice the monotonic rate, so it could halve.

| Option | Verdict |
|---|---|
| Receivers ignore timestamps that are too far ahead | Breaks the causal order that `verify` needs. |
| A node with a wrong clock exits | Turns a harmless fault into lost locks. |
| A wall reading in every frame header | Costs on the hot path, and a node without replicas receives no frame until it sends one. |
| Each loop polls four nodes once a second, and uses the median if its own clock is over 5 s off | Built. With good clocks, timestamps are exactly as before. |

Two clocks have no median. The tie goes to the one nearer the hybrid clock, which is behind both after an outage. A new two-node cluster can therefore start
a year behind, but never ahead. A single node has to trust itself.

Before its first contact a node has no time. Provisional transaction IDs from the wall clock would have broken "an ID precedes its
records", and refusing calls would have shown an error for a few milliseconds of each restart. The client port now starts to serve at the first contact.
Certificates that a node replays before then have old timestamps, which `verify` must not take for a clock conflict.

Retention no longer reads a wall clock. Each replica saves marks (timestamp, age), adds monotonic time to the ages, and deletes
up to the newest mark that is old enough. A cutoff that follows the timestamps at the monotonic rate is simpler, but never catches up after a jump or downtime.

**Real processes.** A build with `-overlay` shifted `time.Now` in node 2 of 3 by plus or minus a year, from its start or 4 s later, through a restart of
the cluster. In all four cases certificate IDs and times were right, and `deadlocks check` and `verify` passed. These runs had no TLS.
