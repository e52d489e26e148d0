package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("txn", "List, inspect or cancel open transactions", newTxnListCommand(), newTxnShowCommand(), newTxnCancelCommand())
	})
}

func newTxnShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show ID --config FILE",
		Short: "Follow a transaction's wait chain to its root blockers",
		Args:  cobra.ExactArgs(1),
	}
	bindReport(command, func(client *admin.Client, arguments []string) (commandReport, error) {
		id, err := parseOpenTxnID(arguments[0])
		if err != nil {
			return nil, err
		}
		return explain.GetChain(command.Context(), client, id), nil
	})
	return command
}

func newTxnCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel ID --config FILE",
		Short: "End a transaction as CANCELED and release its locks, unless it has begun to commit",
		Args:  cobra.ExactArgs(1),
	}
	bindAdminClient(command, func(client *admin.Client, arguments []string) error {
		id, err := parseOpenTxnID(arguments[0])
		if err != nil {
			return err
		}
		switch result, err := explain.CancelTxn(command.Context(), client, id); {
		case err != nil:
			return fmt.Errorf("the cancel of transaction %s is not confirmed: %w", id, err)
		case !result.WasOpen:
			return explain.NewNotOpenError(id)
		case result.Outcome == model.OutcomeUnknown:
			return fmt.Errorf("the cancel of transaction %s is not confirmed: it has moved to another node, its client may not know this ID, "+
				"or one of its shards is unreachable", id)
		case result.Outcome != model.OutcomeCanceled:
			return fmt.Errorf("transaction %s ended as %s before the cancel took effect", id, result.Outcome)
		}
		fmt.Fprintf(command.OutOrStdout(), "transaction %s ended as %s\n", id, model.OutcomeCanceled)
		return nil
	})
	return command
}

func parseOpenTxnID(text string) (id model.TxnID, err error) {
	if err := id.UnmarshalText([]byte(text)); err != nil {
		return id, usageError{err}
	}
	return id, nil
}
