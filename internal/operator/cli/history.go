package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/verify/history"
)

func init() { registerCommand(newHistoryCommand) }

func newHistoryCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "history FILE",
		Short: "Print a client history as JSON Lines",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := os.Open(arguments[0])
			if err != nil {
				return usageError{err}
			}
			defer file.Close()
			output := bufio.NewWriter(command.OutOrStdout())
			if err = history.Dump(output, file); err != nil {
				err = usageError{fmt.Errorf("%s: %w", arguments[0], err)}
			}
			return errors.Join(err, output.Flush())
		},
	}
}
