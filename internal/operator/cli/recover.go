package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/placement"
)

func init() { registerCommand(newRecoverCommand) }

type recoverFlags struct {
	lostNodes                 []model.NodeID
	isDryRun, acceptsDataLoss bool
}

func newRecoverCommand() *cobra.Command {
	var f recoverFlags
	var lostNodes []string
	command := &cobra.Command{
		Use:   "recover --config FILE --lost-nodes LIST [--dry-run] [--accept-data-loss]",
		Short: "Continue the shards that have no quorum",
		Long: `Reads all surviving replicas, prints a plan with its possible loss, and continues each shard without a quorum from its best copy.
Other shards keep serving. The command can be interrupted and repeated.

If the lost nodes can be started with their disks, do that instead: it loses nothing. Otherwise make sure that they are stopped.
One that returns later rejoins by itself, and gives up the commits that only it has.`,
	}
	bindOperation(command, func(ctx context.Context, operator *placement.Operator) (_ *placement.View, message string, err error) {
		if f.lostNodes, err = parseLostNodes(lostNodes); err == nil {
			message, err = f.runRecovery(ctx, operator, command.OutOrStdout())
		}
		return nil, message, err
	})
	command.Flags().StringSliceVar(&lostNodes, "lost-nodes", nil, "comma-separated `IDs` of the nodes that are stopped; all others must answer")
	command.Flags().BoolVar(&f.isDryRun, "dry-run", false, "print the plan, and change nothing")
	command.Flags().BoolVar(&f.acceptsDataLoss, "accept-data-loss", false, "apply the plan even if it can lose acknowledged commits")
	return command
}

func parseLostNodes(values []string) (nodes []model.NodeID, _ error) {
	for _, value := range values {
		id, err := strconv.ParseUint(strings.TrimSpace(value), 10, 32)
		if err != nil {
			return nil, usageError{fmt.Errorf("--lost-nodes has %q; expected node IDs", value)}
		}
		nodes = append(nodes, model.NodeID(id))
	}
	return nodes, nil
}

func (f *recoverFlags) runRecovery(ctx context.Context, operator *placement.Operator, output io.Writer) (message string, _ error) {
	plan, err := operator.PlanRecovery(ctx, f.lostNodes)
	switch {
	case err != nil:
		return "", fmt.Errorf("nothing was changed: %w", err)
	case len(plan.Shards) == 0:
		return "nothing to recover: every shard has a quorum", nil
	}
	if err := explain.WriteRecoveryPlan(output, plan); err != nil {
		return "", err
	}
	switch {
	case f.isDryRun:
		return "dry run: nothing was changed", nil
	case plan.CanLoseCommits() && !f.acceptsDataLoss:
		return "", errors.New("nothing was changed, because the plan can lose commits; bring back the missing disks, or add --accept-data-loss")
	}
	if plan, err = operator.ApplyRecovery(ctx, plan); err != nil {
		return "", fmt.Errorf("the recovery is incomplete; run the command again: %w", err)
	}
	return explain.DescribeRecoveryResult(plan), nil
}
