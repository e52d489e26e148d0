package explain

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const maxDescribedClasses = 8

func listDelayedClasses(results []nodeResult[admin.NodeReport]) []admission.DelayedClass {
	total := admission.Stats{DelayedClasses: []admission.DelayedClass{}}
	for index := range results {
		total.Add(results[index].value.Status.Stats.Admission)
	}
	return total.DelayedClasses
}

// DescribeDelayedClasses returns one line for each of the classes with the most delayed transactions.
func (s *Status) DescribeDelayedClasses() (lines []string) {
	for _, class := range s.DelayedClasses[:min(len(s.DelayedClasses), maxDescribedClasses)] {
		cause := "in a burst, or for a shard's leader"
		if bottleneck := class.Bottleneck; bottleneck.Node != 0 {
			cause = fmt.Sprintf("by the %s of node %d", bottleneck.Resource, bottleneck.Node)
		}
		lines = append(lines, fmt.Sprintf("class %q: %d delayed %s", class.Name, class.DelayedTransactions, cause))
	}
	return lines
}
