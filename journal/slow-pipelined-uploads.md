# A pipelined first call with a slow upload never committed

**Found by** an independent model tester of the clients. With three values of 1 MiB on a link of 5 Mbit/s, every attempt of `RunSteps` ended as `OVERLOADED` on an idle cluster.

**Cause.** The call carries a reserved ID. A node renews the range every 900 ms when it sends a placement, which it also does during an upload, and it kept only four ranges. The ID expired before the call's last byte arrived.

**Fix.** An input's calls arrive in the order of their IDs, so a range is now dropped once a later one has been used. No safety depended on the expiry: without placements, a range never expired, and a lookup's refusal is permanent.

**Rejected.** Keeping ranges only while a request is partly received: a call can also wait in the client's socket behind other uploads.

**Cost and limit.** An idle input keeps 256 ranges, or 2 KiB. That covers 229 s, or 4 MiB at 18 KiB/s. A slower call still ends as `OVERLOADED`, unless a lock call precedes it.

**Tests.** `TestPipelinedCallKeepsItsIDDuringASlowUpload`, `TestReservedRangesAreBounded`.
