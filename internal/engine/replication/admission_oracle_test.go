package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

// isSkipSafe reports whether each awaited node is a possible voter, and each quorum with the replica
// that could include one of those also includes a witness that has reported as recovered.
func isSkipSafe(survey *rejoin.Survey) bool {
	memberships := append([][]model.NodeID{survey.Voters}, survey.PendingVoters...)
	for _, node := range survey.AwaitedNodes {
		if !slices.Contains(slices.Concat(memberships...), node) {
			return false
		}
	}
	for index, voters := range memberships {
		recoveredCount := 0
		for _, report := range survey.Reports {
			if report.IsRecovered && slices.Contains(voters, report.Node) {
				recoveredCount++
			}
		}
		quorumSize := len(voters)/2 + 1
		if index == 0 && len(voters) == 4 && !survey.IsSettled {
			quorumSize = 2 // of the three earlier voters
		}
		skipsVoter := slices.ContainsFunc(voters, func(node model.NodeID) bool { return slices.Contains(survey.AwaitedNodes, node) })
		if skipsVoter && len(voters)-recoveredCount >= quorumSize {
			return false
		}
	}
	return true
}
