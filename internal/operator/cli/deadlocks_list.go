package cli

import (
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const defaultDeadlockLimit = 20

func newDeadlocksListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list --config FILE",
		Short: "List past deadlocks, newest first, with each member's label, key and shard",
		Args:  cobra.NoArgs,
	}
	filter, flags := registerFilterFlags(command, "with a member whose"), command.Flags()
	flags.Func("txn", "only cycles with the transaction `ID`", func(text string) error {
		filter.Txn = new(model.TxnID)
		return filter.Txn.UnmarshalText([]byte(text))
	})
	flags.BoolVar(&filter.IsVictimOnly, "victim", false, "apply --label, --class and --txn to the victim only")
	limit := flags.Uint("limit", 0,
		fmt.Sprintf("list at most `N` deadlocks; 0 lists all (default %d, or 0 with --json)", defaultDeadlockLimit))
	isJSON := flags.Bool("json", false, "print a JSON array, with one deadlock per line")
	bindAdminClient(command, func(client *admin.Client, _ []string) error {
		writeDeadlocks := writeDeadlockSummaries
		if *isJSON {
			writeDeadlocks = writeDeadlockArray
		} else if !flags.Changed("limit") {
			*limit = defaultDeadlockLimit
		}
		search := startSearch(command, client)
		if mismatch := client.GetConfigMismatch(); mismatch != nil {
			return mismatch
		}
		deadlocks := limitDeadlocks(search.ListDeadlocks(command.Context(), *filter), *limit, command.ErrOrStderr())
		return errors.Join(writeDeadlocks(command.OutOrStdout(), deadlocks), search.Err())
	})
	return command
}

// limitDeadlocks yields the first limit deadlocks, or all if it is 0, and writes a notice if there are more.
func limitDeadlocks(deadlocks iter.Seq[*explain.Deadlock], limit uint, notices io.Writer) iter.Seq[*explain.Deadlock] {
	return func(yield func(*explain.Deadlock) bool) {
		var count uint
		for deadlock := range deadlocks {
			count++
			if limit > 0 && count > limit {
				fmt.Fprintf(notices, "truncated to the newest %d deadlocks; --limit 0 lists all\n", limit)
				return
			}
			if !yield(deadlock) {
				return
			}
		}
	}
}

func writeDeadlockSummaries(output io.Writer, deadlocks iter.Seq[*explain.Deadlock]) error {
	isEmpty := true
	for deadlock := range deadlocks {
		isEmpty = false
		if err := deadlock.WriteSummary(output); err != nil {
			return err
		}
	}
	if isEmpty {
		fmt.Fprintln(output, "No deadlock found.")
	}
	return nil
}

func writeDeadlockArray(output io.Writer, deadlocks iter.Seq[*explain.Deadlock]) error {
	fmt.Fprint(output, "[")
	separator := "\n"
	for deadlock := range deadlocks {
		encoded, err := explain.EncodeJSON(deadlock)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(output, "%s%s", separator, encoded); err != nil {
			return err
		}
		separator = ",\n"
	}
	_, err := fmt.Fprintln(output, "\n]")
	return err
}
