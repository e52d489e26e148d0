package explain

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// addClusterVersion reports an upgrade that is under way, and as a problem the nodes that their peers refuse for their version.
func (s *Status) addClusterVersion(results []nodeResult[admin.NodeReport]) {
	states := map[model.NodeID]clusterversion.State{}
	counts := map[clusterversion.State]int{}
	var reference clusterversion.State // the most common one
	var highest clusterversion.Version
	for index := range results {
		if result := &results[index]; result.err == nil {
			state := result.value.ClusterVersion
			states[result.node], highest = state, max(highest, state.Highest)
			if counts[state]++; counts[state] > counts[reference] {
				reference = state
			}
		}
	}
	for _, state := range states { // After an interrupted finalization, the next handshakes pass its first round on.
		if state.Prepared <= reference.Highest {
			reference.Prepared = max(reference.Prepared, state.Prepared)
		}
	}
	s.ClusterVersion = reference.GetActive()
	if mismatched := selectNodes(states, func(state clusterversion.State) bool { return reference.CheckPeer(state) != nil }); len(mismatched) > 0 {
		state := states[mismatched[0]]
		s.Problems = append(s.Problems, fmt.Sprintf("version mismatch: nodes %s cannot connect to the others; node %d supports cluster versions %d to %d, and most nodes use %d and require %d",
			formatRanges(mismatched), mismatched[0], state.Lowest, state.Highest, reference.GetActive(), reference.GetRequired()))
	} else if outdated := selectNodes(states, func(state clusterversion.State) bool { return state.Highest < highest }); len(outdated) > 0 {
		s.PendingUpgrade = fmt.Sprintf("cluster version %d is active; nodes %s need an upgrade for version %d", s.ClusterVersion, formatRanges(outdated), highest)
	} else if len(selectNodes(states, func(state clusterversion.State) bool { return state.GetActive() < highest })) > 0 {
		s.PendingUpgrade = fmt.Sprintf(`the nodes that answer support cluster version %d; "cluster finalize-upgrade" activates it`, highest)
	}
}

func selectNodes(states map[model.NodeID]clusterversion.State, isSelected func(clusterversion.State) bool) (nodes []model.NodeID) {
	for node, state := range states {
		if isSelected(state) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
