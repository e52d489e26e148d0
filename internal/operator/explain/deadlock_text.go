package explain

import (
	"bufio"
	"fmt"
	"io"
	"strings"
)

// maxSummaryMembers is the number of members that WriteSummary lists.
const maxSummaryMembers = 6

// dotEscaper escapes a quoted Graphviz label, which interprets backslashes and character entities.
var dotEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "&", "&amp;", "\n", `\n`)

// WriteSummary writes a heading, and one line for each of the first members.
func (d *Deadlock) WriteSummary(output io.Writer) error {
	t := newTable(output)
	fmt.Fprintf(t, "%s  %s  %d members\n", FormatTime(d.Time), d.ID, len(d.Members))
	role := "  victim"
	for _, member := range d.Members[:min(len(d.Members), maxSummaryMembers)] {
		t.writeRow(role, member.Txn, QuoteText(member.Label),
			fmt.Sprintf("waited for %s on shard %d", QuoteText(member.Key), member.Shard))
		role = ""
	}
	if omittedCount := len(d.Members) - maxSummaryMembers; omittedCount > 0 {
		t.writeRow("", fmt.Sprintf("and %d more", omittedCount))
	}
	return t.Flush()
}

// FormatDecisionTime returns DecisionSeconds in milliseconds, with the unit.
func (d *Deadlock) FormatDecisionTime() string { return fmt.Sprintf("%.1f ms", 1000*d.DecisionSeconds) }

// WriteText writes the victim, the members, and each edge with its records.
func (d *Deadlock) WriteText(output io.Writer) error {
	t := newTable(output)
	fmt.Fprintf(t, "Deadlock %s at %s, decided %s after the cycle closed\n",
		d.ID, FormatTime(d.Time), d.FormatDecisionTime())
	fmt.Fprintf(t, "Victim: %s %s\nReason: %s\n\n", d.Victim, QuoteText(d.Members[0].Label), d.Reason)
	t.writeRow("MEMBER", "TRANSACTION", "LABEL", "PRIORITY", "FIRST ATTEMPT", "CLASS")
	for index, member := range d.Members {
		t.writeRow(index+1, member.Txn, QuoteText(member.Label), member.Priority, FormatTime(member.FirstAttemptTime), formatClass(member.Class))
	}
	t.writeRow("\nWAITER", "HOLDER", "SHARD", "KEY", "REQUESTED", "HELD", "NODE", "WAIT RECORD", "GRANT RECORD")
	for index, member := range d.Members {
		t.writeRow(index+1, (index+1)%len(d.Members)+1, member.Shard, QuoteText(member.Key),
			member.WaitMode, member.HolderMode, member.Node, member.WaitRecord, member.GrantRecord)
	}
	fmt.Fprintf(t, "\nAbort record: %d on node %d\n", d.AbortRecord, d.Members[0].Node)
	return t.Flush()
}

// WriteDOT writes the cycle as a Graphviz graph.
func (d *Deadlock) WriteDOT(output io.Writer) error {
	formatLabel := func(format string, arguments ...any) string {
		return `label="` + dotEscaper.Replace(fmt.Sprintf(format, arguments...)) + `"`
	}
	buffer := bufio.NewWriter(output)
	fmt.Fprintf(buffer, "digraph deadlock {\n  %s;\n  node [shape=box];\n  \"%s\" [color=red, penwidth=2];\n",
		formatLabel("Deadlock %s at %s\nVictim (red): %s", d.ID, FormatTime(d.Time), d.Reason), d.Victim)
	for _, member := range d.Members {
		fmt.Fprintf(buffer, "  \"%s\" [%s];\n", member.Txn,
			formatLabel("%s\n%s\npriority %d", QuoteText(member.Label), member.Txn, member.Priority))
		fmt.Fprintf(buffer, "  \"%s\" -> \"%s\" [%s];\n", member.Txn, member.Holder,
			formatLabel("%s\nshard %d\nrequested %s\nheld %s",
				QuoteText(member.Key), member.Shard, member.WaitMode, member.HolderMode))
	}
	fmt.Fprintln(buffer, "}")
	return buffer.Flush()
}
