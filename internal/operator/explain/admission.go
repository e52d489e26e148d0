package explain

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const maxDescribedClasses = 8

var resourceDescriptions = [wire.MarkCauseCount]string{
	wire.CauseLocks: "row contention on", wire.CauseCPU: "the CPU of", wire.CauseDisk: "the disk of", wire.CauseLink: "the link of",
}

func listDelayedClasses(results []nodeResult[admin.NodeReport]) []admission.DelayedClass {
	total := admission.Stats{DelayedClasses: []admission.DelayedClass{}}
	for index := range results {
		total.Add(results[index].value.Status.Stats.Admission)
	}
	return total.DelayedClasses
}

// isOverloaded reports whether the CPU, the disk or a link of node is what limits a class.
func (s *Status) isOverloaded(node model.NodeID) bool {
	return slices.ContainsFunc(s.DelayedClasses, func(class admission.DelayedClass) bool {
		return class.Bottleneck.Node == node && class.Bottleneck.IsCapacity()
	})
}

// DescribeDelayedClasses returns one line for each of the classes with the most delayed transactions.
func (s *Status) DescribeDelayedClasses() (lines []string) {
	for _, class := range s.DelayedClasses[:min(len(s.DelayedClasses), maxDescribedClasses)] {
		cause := "in a burst, or for a shard's leader"
		if bottleneck := class.Bottleneck; bottleneck.Node != 0 {
			cause = fmt.Sprintf("by %s node %d", resourceDescriptions[bottleneck.Resource], bottleneck.Node)
		}
		if class.InClients > 0 {
			cause += fmt.Sprintf("; clients hold %d of them", class.InClients)
		}
		lines = append(lines, fmt.Sprintf("class %q: %d delayed %s", class.Name, class.DelayedTransactions, cause))
	}
	return lines
}
