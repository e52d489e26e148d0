package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/server/admin"
)

func newDeadlocksCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check ID --config FILE",
		Short: "Check one certificate against the shards' records of its waits, grants and pins",
		Long: "Check one certificate against the shards' records of its waits, grants and pins, which are replicated with it.\n\n" +
			"ID is a certificate ID or the victim's transaction ID. The exit status is 1 unless the records prove the cycle.",
		Args: cobra.ExactArgs(1),
	}
	bindReport(command, func(client *admin.Client, arguments []string) (commandReport, error) {
		findDeadlock, err := selectDeadlockFinder(arguments, admin.CertificateFilter{})
		if err != nil {
			return nil, usageError{err}
		}
		search := startSearch(command, client)
		deadlock := findDeadlock(command.Context(), search)
		if deadlock == nil {
			return nil, errors.Join(errNoDeadlock, search.Err())
		}
		return search.CheckDeadlock(command.Context(), deadlock)
	})
	return command
}
