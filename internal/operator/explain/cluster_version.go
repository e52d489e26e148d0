package explain

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// maxDirectQueries bounds the connections of queryRefusedNodes, because half of a large cluster may be unreachable.
const maxDirectQueries = 16

// queryRefusedNodes returns results with the direct answers of some nodes that a proxy has not reached, which may refuse their version.
func queryRefusedNodes(ctx context.Context, client *admin.Client, results []nodeResult[admin.NodeReport]) []nodeResult[admin.NodeReport] {
	direct := client.WithoutProxy()
	if direct == nil {
		return results
	}
	results = slices.Clone(results)
	var failed []*nodeResult[admin.NodeReport]
	for index := range results {
		if results[index].err != nil && len(failed) < maxDirectQueries {
			failed = append(failed, &results[index])
		}
	}
	runParallel(len(failed), func(index int) {
		failed[index].value, failed[index].err = direct.GetNodeReport(ctx, failed[index].node)
	})
	return results
}

// addClusterVersion reports an upgrade that is under way, and as a problem the nodes that their peers refuse for their version.
func (s *Status) addClusterVersion(results []nodeResult[admin.NodeReport]) {
	states := map[model.NodeID]clusterversion.State{}
	counts := map[clusterversion.State]int{}
	var reference clusterversion.State // the most common of those with the highest Prepared, which never falls
	var highest clusterversion.Version
	for index := range results {
		if result := &results[index]; result.err == nil {
			state := result.value.ClusterVersion
			states[result.node], highest = state, max(highest, state.Highest)
			if counts[state]++; cmp.Or(cmp.Compare(state.Prepared, reference.Prepared), counts[state]-counts[reference]) > 0 {
				reference = state
			}
		}
	}
	s.ClusterVersion = reference.GetActive()
	if mismatched := selectNodes(states, func(state clusterversion.State) bool { return reference.CheckPeer(state) != nil }); len(mismatched) > 0 {
		state := states[mismatched[0]]
		s.Problems = append(s.Problems, fmt.Sprintf("version mismatch: nodes %s cannot connect to the others; node %d supports cluster versions %d to %d, and the others use %d and require %d",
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
