package cli

import (
	"errors"

	"github.com/chzyer/readline"
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/shell"
)

func init() { registerCommand(newShellCommand) }

func newShellCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "shell --config FILE",
		Short: "Run transactions interactively",
		Long: "Run transactions interactively, or from a script on standard input, which stops at its first error.\n\n" +
			shell.FormatHelp(),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runShell(command, configPath) },
	}
	registerConfigFlag(command, &configPath)
	return command
}

func runShell(command *cobra.Command, configPath string) error {
	options, err := client.LoadOptions(configPath)
	if err != nil {
		return usageError{err}
	}
	store, err := client.Connect(command.Context(), options)
	if err != nil {
		return err
	}
	defer store.Close()
	requireCleanup(command)
	interpreter := shell.New(store, command.OutOrStdout())
	defer interpreter.Close(command.Context())
	if readline.DefaultIsTerminal() {
		ignoreSIGINT(command) // It cancels only the current line.
		return interpreter.RunTerminal(command.Context(), command.InOrStdin(), command.ErrOrStderr())
	}
	err = interpreter.RunScript(command.Context(), command.InOrStdin())
	if errors.Is(err, shell.ErrInvalidCommand) || errors.Is(err, client.ErrInvalidArgument) {
		return usageError{err}
	}
	return err
}
