package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

var errNoDeadlock = errors.New("found no deadlock with that certificate or victim")

// deadlockFinder returns one deadlock, or nil.
type deadlockFinder func(context.Context, *explain.Search) *explain.Deadlock

func newDeadlocksShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show (ID | --label LABEL | --key KEY) --config FILE",
		Short: "Explain one deadlock: its edges, their records, and why the victim was chosen",
		Long: "Explain one deadlock: its edges, their records, and why the victim was chosen.\n\n" +
			"ID is a certificate ID or the victim's transaction ID. Without ID, the newest deadlock that matches the filters is shown.",
		Args: cobra.MaximumNArgs(1),
	}
	filter, flags := registerFilterFlags(command, "whose victim's"), command.Flags()
	filter.IsVictimOnly = true
	isJSON, isDOT := flags.Bool("json", false, "print JSON"), flags.Bool("dot", false, "print a Graphviz graph")
	command.MarkFlagsMutuallyExclusive("json", "dot")
	bindAdminClient(command, func(client *admin.Client, arguments []string) error {
		if hasFilter := slices.ContainsFunc([]string{"label", "class", "key", "since", "until"},
			flags.Changed); hasFilter == (len(arguments) > 0) {
			return usageError{errors.New("expected either ID, or at least one of --label, --class, --key, --since and --until")}
		}
		findDeadlock, err := selectDeadlockFinder(arguments, *filter)
		if err != nil {
			return usageError{err}
		}
		search, output := startSearch(command, client), command.OutOrStdout()
		switch deadlock := findDeadlock(command.Context(), search); {
		case deadlock == nil:
			err = errNoDeadlock
		case *isJSON:
			err = writeEscapedJSON(output, deadlock)
		case *isDOT:
			err = deadlock.WriteDOT(output)
		default:
			err = deadlock.WriteText(output)
		}
		if err == nil && len(arguments) > 0 {
			return nil // An ID has one deadlock, so unread shards cannot change the answer.
		}
		return errors.Join(err, search.Err())
	})
	return command
}

func selectDeadlockFinder(arguments []string, filter admin.CertificateFilter) (deadlockFinder, error) {
	if len(arguments) == 0 {
		return func(ctx context.Context, search *explain.Search) *explain.Deadlock {
			return search.FindNewest(ctx, filter)
		}, nil
	}
	if id, err := model.ParseCertificateID(arguments[0]); err == nil {
		return func(ctx context.Context, search *explain.Search) *explain.Deadlock {
			return search.FindCertificate(ctx, id)
		}, nil
	}
	var txn model.TxnID
	if txn.UnmarshalText([]byte(arguments[0])) != nil {
		return nil, fmt.Errorf("ID %q is neither a certificate ID (<shard>-<16 hexadecimal digits>) nor a transaction ID (24 hexadecimal digits)", arguments[0])
	}
	return func(ctx context.Context, search *explain.Search) *explain.Deadlock {
		return search.FindMember(ctx, txn, true)
	}, nil
}
