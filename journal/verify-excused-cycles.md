# `verify` hid the late cycles that it excused, and refused a shortened deadlock error

- **Found by** a model's review of the checks; the second by the developer who limited the size of deadlock replies.
- **Symptom.** A pass did not say how many cycles had lasted over 2 s, nor why they were accepted. An error with `omitted_member_count`
  above 0 was a P2 violation.
- **Cause.** An excused cycle was dropped without a count. The error's members were compared with a hash of the whole cycle.
- **Fix.** `excused_cycle_lifetime_ms` has the count and the lifetimes for each excuse, once per closing wait. Histories record the omitted count
  (format 3; 1 and 2 are still read), and `verify` compares the listed prefix and the total.
- **Cost.** A byte per attempt, and 16 bytes per member of a cycle of over 1,000.
- **Tests.** `TestExcusedCyclesAreCounted`, `TestDeadlockErrorWithOmittedMembers`.
