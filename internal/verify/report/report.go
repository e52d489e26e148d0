package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// Promise names one of the guarantees in docs/guarantees.md.
type Promise string

// The promises.
const (
	P1 Promise = "P1" // a victim was in a real cycle when it was aborted
	P2 Promise = "P2" // the records show every wait of that cycle
	P3 Promise = "P3" // a cycle with reachable members is broken within 2 s
	P4 Promise = "P4" // at most one victim per cycle
	P5 Promise = "P5" // commits are durable, atomic and strictly serializable
	P6 Promise = "P6" // conflicting locks are never held at once
	P7 Promise = "P7" // a victim's locks are all released before any is granted again
	P8 Promise = "P8" // each reason for ending a transaction has its own code
	P9 Promise = "P9" // a slow transaction is never killed

	// AllPromises marks missing input that could hide a violation of any promise.
	AllPromises Promise = "all"
)

// Report is the result of a check.
type Report struct {
	// OK means that Violations and Unverified are empty.
	OK         bool      `json:"ok"`
	Violations []Finding `json:"violations"`
	// Unverified lists what missing records made impossible to check.
	Unverified []Finding `json:"unverified"`
	// ViolationCounts and UnverifiedCounts include the findings that are too many to list.
	ViolationCounts  map[Promise]int `json:"violation_counts"`
	UnverifiedCounts map[Promise]int `json:"unverified_counts"`
	// ViolationGroups and UnverifiedGroups divide those counts by likely cause.
	ViolationGroups  []Group `json:"violation_groups"`
	UnverifiedGroups []Group `json:"unverified_groups"`
	// NotChecked lists the promises that need a history, if none was given.
	NotChecked []Promise `json:"not_checked"`
	// Since and Until, if set, limit the findings, the aborts and the lifetimes.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// RetainedSince is set if the start of some log is missing. It is the earliest Since that can pass.
	RetainedSince time.Time `json:"retained_since,omitzero"`

	DeadlockAborts int `json:"deadlock_aborts"`
	// UnbrokenCycles outlasted the limit of P3, or the logs, with no victim and no fault to explain it.
	UnbrokenCycles int `json:"unbroken_cycles"`
	PeakWaiters    int `json:"peak_waiters"`
	// CycleLifetimes has one sample per victim and per unbroken cycle, by number of members.
	CycleLifetimes map[string]Distribution `json:"cycle_lifetime_ms"`
	// CycleSamples are the samples of CycleLifetimes, in no particular order.
	CycleSamples []CycleSample `json:"-"`
	// UnaffectedCycleLifetimes omits the cycles with a member that a fault affected.
	UnaffectedCycleLifetimes map[string]Distribution `json:"unaffected_cycle_lifetime_ms"`
	// RecoveryCycleLifetimes has those of UnaffectedCycleLifetimes that closed within 5 s after the end of a fault.
	RecoveryCycleLifetimes map[string]Distribution `json:"recovery_cycle_lifetime_ms"`
	// VictimlessCycleLifetimes has the other cycles, by what ended them: "grant", "withdrawal" or "fault".
	VictimlessCycleLifetimes map[string]Distribution `json:"victimless_cycle_lifetime_ms"`
	// ExcusedCycleLifetimes has the cycles that outlasted the limit of P3 and are no finding, by excuse.
	ExcusedCycleLifetimes map[string]Distribution `json:"excused_cycle_lifetime_ms"`
	// CyclePhases splits the lifetimes of cycles of 2 to 6 members: "detect" ends at the
	// first pin of the successful attempt, "decide" at the abort, and "release" with the lifetime.
	CyclePhases map[string]Distribution `json:"cycle_phase_ms"`

	Records  int64 `json:"records"`
	Waits    int64 `json:"waits"`
	Attempts int64 `json:"attempts"`
	// Outcomes counts the attempts by outcome code.
	Outcomes map[string]int64 `json:"outcomes"`
	// KeysReadBack is the number of keys whose last acknowledged write was read afterwards.
	KeysReadBack int64 `json:"keys_read_back"`
	// Snapshots is the number of snapshots whose reads were checked.
	Snapshots int64 `json:"snapshots"`
	// ChangesChecked and CopiedRowsChecked are summed over the consumers of the change feed.
	ChangesChecked    int64 `json:"changes_checked"`
	CopiedRowsChecked int64 `json:"copied_rows_checked"`
	// RestoresChecked is the number of times at which all rows of an archive were checked.
	RestoresChecked int64 `json:"restores_checked"`

	ScheduledFaults int `json:"scheduled_faults"`
	// InferredFaults are evident from the logs and absent from the schedule.
	InferredFaults []history.Fault `json:"inferred_faults"`
	// Survival has one entry per scheduled fault, if there is a history.
	Survival  []FaultSurvival `json:"survival,omitempty"`
	TornTails TornTails       `json:"torn_tails"`
	// ClockSkew is the largest difference between two processes' clocks that causal order revealed.
	ClockSkew float64 `json:"clock_skew_ms"`
}

// TornTails counts the checks that met the unsynced end of a crashed or running node's log.
type TornTails struct {
	// Streams have no clean-close marker.
	Streams int `json:"streams"`
	// Aborts are decisions whose record is missing. No client was told DEADLOCK for them.
	Aborts int `json:"aborts"`
	// Pins are edges whose wait and grant were found, but not their Pin record.
	Pins int `json:"pins"`
	// Releases are grants of a victim's row while its Release on a crashed shard is missing.
	Releases int `json:"releases"`
	// Certificates are verified aborts, reported to a client, whose Certify records are missing.
	Certificates int `json:"certificates"`
}

// Finding is a violation, or something that could not be checked.
type Finding struct {
	Promise      Promise       `json:"promise"`
	Message      string        `json:"message"`
	Transactions []model.TxnID `json:"transactions"`
	// Records are the transactions' log records in timestamp order, then their client attempts.
	Records []string `json:"records"`
}

// Err returns nil if the report is OK, and otherwise a summary of it.
func (r *Report) Err() error {
	if r.OK {
		return nil
	}
	first := slices.Concat(r.Violations, r.Unverified)[0]
	return fmt.Errorf("verification failed: violations: %s; unverified: %s; first: %s: %s",
		formatCounts(r.ViolationCounts), formatCounts(r.UnverifiedCounts), first.Promise, first.Message)
}

func formatCounts[K ~string, V int | int64](counts map[K]V) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s=%d", key, counts[key]))
	}
	return strings.Join(parts, " ")
}

// Distribution summarizes durations in milliseconds. Percentiles are exact, by nearest rank.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// CycleSample is the lifetime of one cycle, which closed at StartTime in Unix nanoseconds.
type CycleSample struct {
	StartTime    int64
	MemberCount  int
	Milliseconds float64
}

// LifetimeBuckets are the ranges of cycle lengths.
var LifetimeBuckets = []struct {
	Name                   string
	MinMembers, MaxMembers int
}{
	{"all", 0, math.MaxInt}, {"2", 2, 2}, {"2-6", 2, 6}, {"7-99", 7, 99}, {"100-499", 100, 499}, {"500+", 500, math.MaxInt},
}

// ListBucketNames returns the names of LifetimeBuckets.
func ListBucketNames() (names []string) {
	for _, bucket := range LifetimeBuckets {
		names = append(names, bucket.Name)
	}
	return names
}

// The keys of Report.CyclePhases.
const (
	PhaseDetect  = "detect"
	PhaseDecide  = "decide"
	PhaseRelease = "release"
)
