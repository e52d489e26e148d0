package explain

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
)

// maxListedTxnCount bounds the IDs in each line about open commits.
const maxListedTxnCount = 10

var txnResultTexts = [...]string{
	recoveryplan.TxnCommitted: "commit",
	recoveryplan.TxnLookedUp:  "commit if their primary has committed them",
	recoveryplan.TxnAborted:   "abort, because their primary has no decision; a lost node may have acknowledged some",
	recoveryplan.TxnPartial:   "may remain partial, because a participant has no prepare",
}

// WriteRecoveryPlan writes what "edgechase recover" is about to do, and what that can lose.
func WriteRecoveryPlan(output io.Writer, plan *recoveryplan.Plan) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }
	printLine("Plan for generation %d. Lost nodes: %s. Shards to recover: %d.\n", plan.Generation, formatNodes(plan.ListLostNodes()), len(plan.Shards))
	printLine("SHARD\tVOTERS\tMISSING\tCONTINUES FROM\tNEW REPLICAS\tLOSS")
	for index := range plan.Shards {
		shard := &plan.Shards[index]
		source := fmt.Sprintf("node %d, entry %d", shard.Source, shard.Generation.Base.GetLast().Index)
		if shard.Loss == recoveryplan.LossTotal {
			source = "no copy"
		}
		printLine("%d\t%s\t%s\t%s\t%s\t%s", shard.Shard, formatNodes(shard.Voters), formatNodes(shard.MissingVoters), source, formatNodes(shard.Desired), describeLoss(shard))
	}
	if len(plan.Txns) > 0 {
		printLine("\nOpen commits that involve a shard with a loss:")
	}
	for result, text := range txnResultTexts {
		if ids := listTxnIDs(plan, recoveryplan.TxnResult(result)); len(ids) > maxListedTxnCount {
			printLine("  %d %s: %s ...", len(ids), text, strings.Join(ids[:maxListedTxnCount], " "))
		} else if len(ids) > 0 {
			printLine("  %d %s: %s", len(ids), text, strings.Join(ids, " "))
		}
	}
	printLine("\n%s", summarizeLoss(plan))
	return table.Flush()
}

func listTxnIDs(plan *recoveryplan.Plan, result recoveryplan.TxnResult) (ids []string) {
	for _, txn := range plan.Txns {
		if txn.Result == result {
			ids = append(ids, txn.Txn.String())
		}
	}
	return slices.Compact(ids)
}

func formatNodes(nodes []model.NodeID) string {
	if len(nodes) == 0 {
		return "none"
	}
	return formatRanges(slices.Sorted(slices.Values(nodes)))
}

func describeLoss(shard *recoveryplan.ShardPlan) (text string) {
	switch shard.Loss {
	case recoveryplan.LossNone:
		return "none"
	case recoveryplan.LossCopies:
		return "deletes the differing copies on nodes " + formatNodes(shard.ReplacedNodes)
	case recoveryplan.LossPossible:
		text = "any later commits"
	case recoveryplan.LossCertain:
		text = fmt.Sprintf("later commits: at least %d entries", max(shard.LostEntryCount, 1))
	case recoveryplan.LossTotal:
		text = "all rows: the shard starts empty"
	}
	if len(shard.ReplacedNodes) > 0 {
		text += "; deletes the differing copies on nodes " + formatNodes(shard.ReplacedNodes)
	}
	return text
}

func summarizeLoss(plan *recoveryplan.Plan) string {
	if !plan.CanLoseCommits() {
		return "This plan loses no commit, unless a survivor's data directory was replaced by an older copy."
	}
	text := "This plan can lose acknowledged commits. Those that also wrote other shards may remain partial, whether or not they are listed."
	if slices.ContainsFunc(plan.Shards, func(shard recoveryplan.ShardPlan) bool { return shard.Restore.IsIncomplete() }) {
		text += "\nA restore has not finished. These shards refuse transactions until you have repeated it."
	}
	return text
}

// DescribeRecoveryResult returns the last lines of "edgechase recover", with the next step.
func DescribeRecoveryResult(plan *recoveryplan.Plan) string {
	text := fmt.Sprintf("recovered: shards %s serve in generation %d", formatRanges(plan.ListShards()), plan.Generation)
	if nodes := plan.ListLostNodes(); len(nodes) > 0 {
		text += fmt.Sprintf("\nThey lack replicas: start the lost nodes, or run \"edgechase cluster remove-node --node %s\".", joinNodeIDs(nodes))
	}
	return text
}

// joinNodeIDs returns the value of a flag for nodes.
func joinNodeIDs(nodes []model.NodeID) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(nodes), "[]"), " ", ",")
}
