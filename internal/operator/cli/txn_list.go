package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func newTxnListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list --config FILE",
		Short: "List the oldest, longest idle or most blocking open transactions",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	order := flags.String("sort", "oldest", "`ORDER`: oldest, idle (only idle transactions) or blocking (only root blockers)")
	var label model.TextSearch
	registerLabelFlag(command, "only transactions whose label", func(parsed model.TextSearch) { label = parsed })
	limit := flags.Int("limit", 20, "list at most `N` transactions")
	bindReport(command, func(client *admin.Client, _ []string) (commandReport, error) {
		if *limit < 1 || *limit > coordinator.MaxListedTxns {
			return nil, usageError{fmt.Errorf("--limit is %d, expected 1 to %d", *limit, coordinator.MaxListedTxns)}
		}
		query := coordinator.TxnQuery{TextSearch: label, Limit: *limit, IsIdleOnly: *order == "idle"}
		switch *order {
		case "oldest", "idle":
			return explain.ListTxns(command.Context(), client, query), nil
		case "blocking":
			return explain.ListBlockingTxns(command.Context(), client, label, query.Limit), nil
		default:
			return nil, usageError{fmt.Errorf("--sort is %q, expected oldest, idle or blocking", *order)}
		}
	})
	return command
}
