# Resumes could advance the cluster's clock without bound

**Found by** an independent model tester, as a lead from reading the code. In a unit test, ten resumes with a forged lock point advanced a coordinator's timestamps by 90 s.

**Cause.** A lock point was accepted up to 10 s ahead of the node's timestamp, which the previous resume had already advanced.

**Fix.** A resume advances the timestamp to at most 10 s after the agreed time. With a later lock point, it waits until the timestamp has passed it.

**Cost.** That wait, of up to 20 s, and only while timestamps are already far ahead of the wall clocks.

**Test.** `TestResumesAdvanceTheClockByABoundedTime`.
