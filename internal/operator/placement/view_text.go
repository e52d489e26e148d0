package placement

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
)

// WriteTable writes the replica and leader counts of each node.
func (v *View) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := fmt.Fprintln(table, "NODE\tADMIN ADDRESS\tSTATE\tREPLICAS\tLEADERS\tVERSION")
	for _, node := range v.nodes {
		_, rowError := fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%s\n", node.ID, node.AdminAddress, node.describeState(),
			len(node.placement.Replicas), len(node.placement.ServingShards), node.placement.Version)
		err = errors.Join(err, rowError)
	}
	return errors.Join(err, table.Flush())
}

func (n *nodeView) describeState() string {
	switch {
	case n.err != nil:
		return "down"
	case n.IsDrained:
		return "drained"
	default:
		return "up"
	}
}
