// Package report defines the result of a check, and its text form.
//
// # JSON fields
//
// JSON field and content:
//   - ok: true if violations and unverified are empty.
//   - violations, unverified: up to 100 per promise, each with promise, message, transactions and their records.
//     violation_counts and unverified_counts have the totals. The promise all marks missing input.
//   - violation_groups, unverified_groups: all findings, grouped by likely cause.
//   - not_checked: the promises that need a history, if none was given.
//   - since, until, retained_since: the time range, where it is limited.
//   - deadlock_aborts, peak_waiters, waits, records: counts from the logs.
//   - unbroken_cycles: cycles without a victim that outlasted 2 s, or the logs, with no fault to explain it.
//   - cycle_lifetime_ms: from the enqueue of the closing wait until the victim's rows are grantable on every shard: its
//     last release or unfence. One sample per victim and per unbroken cycle, in the buckets all, 2, 2-6, 7-99, 100-499
//     and 500+ members, each with count, p50, p90, p99 and max.
//   - unaffected_cycle_lifetime_ms: the same, for cycles whose coordinators, waits and victim's locks no fault
//     affected.
//   - recovery_cycle_lifetime_ms: those unaffected cycles that closed within 5 s after the end of any fault.
//   - excused_cycle_lifetime_ms: cycles that lasted over 2 s and are no finding, with count and max for each excuse:
//     KIND of coordinator, KIND of leader or KIND of quorum for the fault that covers most of the lifetime.
//   - cycle_phase_ms: lifetimes of 2-6 members, split at the first pin of the successful attempt and at the abort:
//     detect, decide, release.
//   - victimless_cycle_lifetime_ms: cycles that an out-of-order grant, a withdrawal or a fault ended in time.
//   - attempts, outcomes, keys_read_back: counts from the histories.
//   - survival: for each scheduled fault, the attempts that were open or committing at its start, or begun_during it:
//     their total, and those lost as LOCK_LOST, UNAVAILABLE, OUTCOME_UNKNOWN or OVERLOADED. The last are also counted
//     as refused. A loss counts for the last fault that the attempt overlaps.
//   - scheduled_faults, inferred_faults, torn_tails, clock_skew_ms: see the documentation of package verify.
//
// # Groups of findings
//
// By JSON field:
//   - promise. The findings of a group share: the promise, and the check that failed.
//   - symptom. The findings of a group share: an attempt's outcome, or a late cycle's longest phase: detect until the
//     first pin of its closing wait, decide until the abort, or release.
//   - fault_kinds. The findings of a group share: the nearest preceding fault, and those that overlap it. Empty if none
//     ended in the last 30 s.
//   - timing. The findings of a group share: during those faults, or 0-2s after, 2-5s after or 5-30s after them. A
//     cycle counts from its closing wait, and an attempt at its end.
//
// Each group also has a count, a first_time, a last_time, and its earliest message as example. --since and --until with
// those times list its records. A group shows a coincidence in time, which does not prove a cause.
package report
