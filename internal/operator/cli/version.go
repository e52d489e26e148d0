package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/version"
)

func init() { registerCommand(newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "edgechase %s %s %s/%s\n",
				version.Get(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
