package nodehistory

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxRunsPerNode bounds the set, except within State.Retention. The transactions of a forgotten run can only be looked up as committed or unknown.
	maxRunsPerNode = 32
	// maxRetainedRunsPerNode bounds it in any case.
	maxRetainedRunsPerNode = 4096
	// runPeriodMargin covers the difference between the clock of model.NodeRun.Start and that of transaction IDs.
	runPeriodMargin = model.Timestamp(5 * time.Second)
	// AnyIncarnation stands for the unrecorded runs of a node before its first recorded one.
	AnyIncarnation = 0
)

type versionedRun struct {
	model.NodeRun
	version uint64
}

// runSet holds the latest runs of each node, oldest first.
type runSet struct {
	mutex   sync.Mutex
	byNode  map[model.NodeID][]versionedRun
	version uint64
}

func compareRuns(left, right model.NodeRun) int {
	return cmp.Or(cmp.Compare(left.Node, right.Node), cmp.Compare(left.Start, right.Start), cmp.Compare(left.Incarnation, right.Incarnation))
}

// AddRun implements replication.NodeHistory.
func (s *State) AddRun(run model.NodeRun) {
	s.runs.mutex.Lock()
	defer s.runs.mutex.Unlock()
	runs := s.runs.byNode[run.Node]
	index, isKnown := slices.BinarySearchFunc(runs, run, func(known versionedRun, run model.NodeRun) int { return compareRuns(known.NodeRun, run) })
	if isKnown || index == 0 && len(runs) >= maxRunsPerNode && s.isOldestRunExpired(slices.Concat([]versionedRun{{NodeRun: run}}, runs)) {
		return
	}
	if s.runs.byNode == nil {
		s.runs.byNode = map[model.NodeID][]versionedRun{}
	}
	s.runs.version++
	runs = slices.Insert(runs, index, versionedRun{run, s.runs.version})
	for s.isOldestRunExpired(runs) {
		runs = runs[1:]
	}
	s.runs.byNode[run.Node] = runs
	s.Changes.Notify()
}

func (s *State) isOldestRunExpired(runs []versionedRun) bool {
	return len(runs) > maxRetainedRunsPerNode || len(runs) > maxRunsPerNode && runs[1].Start+model.Timestamp(s.Retention) <= runs[len(runs)-1].Start
}

// ListRuns implements replication.NodeHistory.
func (s *State) ListRuns(afterVersion uint64) (added []model.NodeRun, version uint64) {
	s.runs.mutex.Lock()
	defer s.runs.mutex.Unlock()
	if afterVersion == s.runs.version {
		return nil, afterVersion
	}
	for _, runs := range s.runs.byNode {
		for _, run := range runs {
			if run.version > afterVersion {
				added = append(added, run.NodeRun)
			}
		}
	}
	slices.SortFunc(added, compareRuns)
	return added, s.runs.version
}

// ContainsTxn reports whether txn is known to have begun in the node's history.
func (s *State) ContainsTxn(txn model.TxnID) bool {
	s.runs.mutex.Lock()
	defer s.runs.mutex.Unlock()
	node, _ := model.SplitCoordinatorID(txn.Coordinator)
	runs := s.runs.byNode[node]
	if len(runs) > 1 && runs[0].Incarnation == AnyIncarnation && model.Timestamp(txn.Sequence) < runs[1].Start {
		return true
	}
	for index, run := range runs {
		if run.Incarnation != txn.Coordinator&model.MaxIncarnation {
			continue
		}
		// An older run must also match in time, or a crash loop would make the IDs of another history match by chance.
		if begin := model.Timestamp(txn.Sequence); index >= len(runs)-maxRunsPerNode ||
			run.Start <= begin+runPeriodMargin && begin <= runs[index+1].Start+runPeriodMargin {
			return true
		}
	}
	return false
}
