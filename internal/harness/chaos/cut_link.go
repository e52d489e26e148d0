package chaos

import (
	"context"
	"fmt"

	"github.com/edgechase/edgechase/internal/engine/replication"
)

// maxLineNodes is the largest number of nodes that a CutLink fault leaves connected only in a line.
const maxLineNodes = 7

// injectCutLink returns an error if the cut, which leaves all nodes connected, causes an election.
func (i *injector) injectCutLink(ctx context.Context, fault plannedFault) error {
	directions := drawLineCut(fault)
	if i.options.Overlap {
		return i.injectCut(ctx, fault, directions)
	}
	countBefore, err := i.countUnplannedElections(ctx)
	if err != nil {
		return err
	}
	if err := i.injectCut(ctx, fault, directions); err != nil {
		return err
	}
	countAfter, err := i.countUnplannedElections(ctx)
	if err == nil && countAfter > countBefore {
		return fmt.Errorf("%d elections began without a handover, expected none", countAfter-countBefore)
	}
	return err
}

// drawLineCut returns one or both directions between two nodes. Of more nodes, it separates all that are not adjacent.
func drawLineCut(fault plannedFault) (directions []direction) {
	nodes, isSymmetric := shuffleCopy(fault.random, fault.nodes), fault.random.IntN(2) == 0
	minDistance := min(len(nodes)-1, 2)
	for index := range len(nodes) - minDistance {
		node, distantNodes := nodes[index:index+1], nodes[index+minDistance:]
		directions = append(directions, listDirections(node, distantNodes)...)
		if isSymmetric {
			directions = append(directions, listDirections(distantNodes, node)...)
		}
	}
	return directions
}

// countUnplannedElections returns the candidacies on all nodes whose cause is no handover.
func (i *injector) countUnplannedElections(ctx context.Context) (count uint64, err error) {
	for _, id := range i.cluster.ListNodeIDs() {
		status, err := i.adminClient.GetNodeStatus(ctx, id)
		if err != nil {
			return 0, err
		}
		count += status.Replication.ElectionsStarted - status.Replication.ElectionsByCause[replication.CauseHandover]
	}
	return count, nil
}
