// Package cli implements the edgechase command. Each file defines one command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/interruptible"
)

// Exit statuses.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// usageError marks an error as bad usage or input.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// commandConstructors lists the top-level commands.
var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Each command's file calls it from init.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// NewRootCommand returns the tree of all commands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "edgechase",
		Short:         "A sharded, replicated transactional store with edge-chasing deadlock detection",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	wrapIntegerFlags(root)
	return root
}

// Run executes the command line arguments and returns the exit status.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	var isParsed atomic.Bool // An abandoned command still runs.
	root := NewRootCommand()
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups(), validatePathFlags(command))
		isParsed.Store(err == nil)
		return err
	}
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(interruptible.NewWriter(ctx, stderr))
	defer flushStderr(root)
	err := executeCommand(ctx, root)
	if err == nil {
		return exitSuccess
	}
	_, _ = fmt.Fprintln(root.ErrOrStderr(), "edgechase:", err)
	if !isParsed.Load() || errors.As(err, new(usageError)) {
		return exitUsage
	}
	return exitFailure
}

// validatePathFlags refuses an empty path, as an unset shell variable gives. The error of a system call would not name the flag.
func validatePathFlags(command *cobra.Command) error {
	for _, name := range []string{"config", "cursor-file", "data-dir", "input", "input-dir", "output", "output-dir"} {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty; expected a path", name)
		}
	}
	return nil
}

// newCommandGroup returns a command that requires one of subcommands.
func newCommandGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return usageError{fmt.Errorf(`a subcommand is required; see "%s --help"`, command.CommandPath())}
		},
	}
	group.AddCommand(subcommands...)
	return group
}

// requireFlags makes the named flags of command mandatory.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

const configFlagUsage = "the cluster's configuration `FILE`"

// registerConfigFlag adds the mandatory flag --config, which sets path.
func registerConfigFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "config", "", configFlagUsage)
	requireFlags(command, "config")
}
