package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// survey is the state of a group according to one complete round of reports.
type survey struct {
	voters    []model.NodeID // of the newest committed membership
	learners  []model.NodeID // likewise
	term      uint64         // the highest of any witness and the replica itself
	hasLeader bool
	// commitIndex is the highest of any voter.
	commitIndex uint64
	// logs omits learners. They cannot campaign, so no voter might ever reach their logs.
	logs []voterLog
	// learnerCommit is the highest committed position of a learner.
	learnerCommit position
}

type voterLog struct {
	node       model.NodeID
	last, lost position // see durableState.lost
}

func (s *survey) addLog(node model.NodeID, last, lost, commit position) {
	if slices.Contains(s.voters, node) {
		s.commitIndex = max(s.commitIndex, commit.Index)
		s.logs = append(s.logs, voterLog{node, last, lost})
	} else if slices.Contains(s.learners, node) {
		s.learnerCommit = selectLaterPosition(s.learnerCommit, commit)
	}
}

// isBetterThan lets the lower node ID win a tie.
func (l voterLog) isBetterThan(other voterLog) bool {
	return isBehind(other.last, l.last) || l.last == other.last && l.node < other.node
}

// findBestLog returns the most up-to-date log.
func (s *survey) findBestLog() voterLog {
	best := voterLog{node: model.MaxNodeID + 1, last: getInitialPosition()}
	for _, other := range s.logs {
		if other.isBetterThan(best) {
			best = other
		}
	}
	return best
}

func (s *survey) isEmpty() bool { return s.findBestLog().last == getInitialPosition() }

// hasLostEntries reports whether node may have acknowledged entries that no voter holds.
func (s *survey) hasLostEntries(node model.NodeID) bool {
	best := s.findBestLog().last
	return slices.ContainsFunc(s.logs, func(log voterLog) bool { return log.node == node && isBehind(best, log.lost) })
}

// isInLostQuorum reports whether node and enough others have lost entries to have committed one of them.
// Before a group's first election, a voter without any state may merely be starting for the first time.
func (s *survey) isInLostQuorum(node model.NodeID) bool {
	hadElection := s.term > getInitialPosition().Term
	return hadElection && s.hasLostEntries(node) && hasQuorum(s.voters, s.hasLostEntries)
}
