package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/chzyer/readline"
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/operator/backup"
)

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
	registerCommand(newExportCommand)
	registerCommand(newImportCommand)
}

const loadDescription = `The cluster must be running and empty, and may have any number of nodes and shards. The whole input is
checked first. The cluster then refuses clients until all rows are loaded; if the command is interrupted, run it again.`

// rowTransfer is a running backup, restore, export or import.
type rowTransfer struct {
	store     *client.Client
	clusterID string
	progress  *backup.Progress
	// summaryOutput receives the line that reports success.
	summaryOutput io.Writer
}

// bindRowTransfer adds --config to command, and makes it call run and report the rows after verb.
func bindRowTransfer(command *cobra.Command, verb string, run func(context.Context, *rowTransfer) (backup.Totals, error)) {
	var configPath string
	registerConfigFlag(command, &configPath)
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		options, err := client.LoadOptions(configPath)
		if err != nil {
			return usageError{err}
		}
		requireCleanup(command)
		start, transfer := time.Now(), &rowTransfer{clusterID: options.ClusterID, summaryOutput: command.OutOrStdout()}
		const maxConnectedNodes = 32
		options.MaxNodes = maxConnectedNodes
		if transfer.store, err = client.Connect(command.Context(), options); err != nil {
			return err
		}
		defer transfer.store.Close()
		var stopProgress func()
		transfer.progress, stopProgress = backup.StartProgress(command.ErrOrStderr())
		totals, err := run(command.Context(), transfer)
		stopProgress()
		if errors.As(err, new(backup.InputError)) || errors.Is(err, client.ErrClusterInUse) || errors.Is(err, client.ErrInvalidArgument) {
			return usageError{err}
		} else if err == nil {
			_, err = fmt.Fprintf(transfer.summaryOutput, "%s %v in %.1f s\n", verb, totals, time.Since(start).Seconds())
		}
		return err
	}
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup --config FILE --output-dir DIR", Short: "Write a consistent copy of a running cluster's rows"}
	directory := command.Flags().String("output-dir", "", "the `DIR` to write to: new, empty, or with an incomplete backup")
	requireFlags(command, "output-dir")
	bindRowTransfer(command, "backed up", func(ctx context.Context, transfer *rowTransfer) (backup.Totals, error) {
		return backup.Backup(ctx, transfer.store, transfer.clusterID, *directory, transfer.progress)
	})
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore --config FILE --input-dir DIR", Short: "Load a backup into an empty cluster"}
	command.Long = command.Short + ".\n\n" + loadDescription
	directory := command.Flags().String("input-dir", "", "the `DIR` that backup wrote")
	requireFlags(command, "input-dir")
	bindRowTransfer(command, "restored", func(ctx context.Context, transfer *rowTransfer) (backup.Totals, error) {
		return backup.Restore(ctx, transfer.store, *directory, transfer.progress)
	})
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{Use: "export --config FILE [--output FILE] [--prefix PREFIX]", Short: "Write a consistent copy of rows as JSON Lines"}
	path := command.Flags().String("output", "-", "the `FILE` to create or replace once the export is complete; - is standard output")
	prefix := command.Flags().String("prefix", "", "export only the keys that start with `PREFIX`")
	bindRowTransfer(command, "exported", func(ctx context.Context, transfer *rowTransfer) (totals backup.Totals, err error) {
		writeRows := func(output io.Writer) (err error) {
			totals, err = backup.Export(ctx, transfer.store, *prefix, output, transfer.progress)
			return err
		}
		switch existing, statErr := os.Lstat(*path); {
		case *path == "-":
			transfer.summaryOutput = command.ErrOrStderr()
			err = writeRows(command.OutOrStdout())
		case statErr == nil && !existing.Mode().IsRegular():
			err = usageError{fmt.Errorf("--output %q is not a regular file; redirect standard output instead", *path)}
		default:
			err = backup.WriteFileAtomically(*path, writeRows)
		}
		return totals, err
	})
	return command
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{Use: "import --config FILE --input FILE", Short: "Load JSON Lines into an empty cluster"}
	command.Long = command.Short + `. Each line is {"key":"...","value":"..."}, with key_base64 or value_base64` +
		"\nfor binary data. A compressed copy is kept in $TMPDIR meanwhile.\n\n" + loadDescription
	path := command.Flags().String("input", "", "the `FILE` to read; - is standard input")
	requireFlags(command, "input")
	bindRowTransfer(command, "imported", func(ctx context.Context, transfer *rowTransfer) (backup.Totals, error) {
		input := command.InOrStdin()
		if *path != "-" {
			file, err := interruptible.Open(ctx, *path)
			if err != nil {
				return backup.Totals{}, usageError{err}
			}
			defer file.Close()
			input = file
		}
		cancelableInput := readline.NewCancelableStdin(input) // A pipe may block a read for any time.
		defer cancelableInput.Close()
		defer context.AfterFunc(ctx, func() { _ = cancelableInput.Close() })()
		return backup.Import(ctx, transfer.store, cancelableInput, transfer.progress)
	})
	return command
}
