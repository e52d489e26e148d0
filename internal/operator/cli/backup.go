package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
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
	// store is nil if the command has no --config.
	store     *client.Client
	clusterID string
	progress  *backup.Progress
	// summaryOutput receives the line that reports success.
	summaryOutput io.Writer
}

// bindRowTransfer adds --config to command, and makes it call run and report its result after verb.
func bindRowTransfer(command *cobra.Command, verb string, run func(context.Context, *rowTransfer) (fmt.Stringer, error)) {
	configPath := command.Flags().String("config", "", configFlagUsage)
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) (err error) {
		start, transfer := time.Now(), new(rowTransfer)
		if command.Flags().Changed("config") {
			if err := transfer.connect(command, *configPath); err != nil {
				return err
			}
			defer transfer.store.Close()
		}
		requireCleanup(command)
		var stopProgress func()
		transfer.summaryOutput = command.OutOrStdout()
		transfer.progress, stopProgress = backup.StartProgress(command.ErrOrStderr())
		result, err := run(command.Context(), transfer)
		stopProgress()
		if errors.As(err, new(backup.InputError)) || errors.Is(err, client.ErrClusterInUse) || errors.Is(err, client.ErrInvalidArgument) {
			return usageError{err}
		} else if err == nil {
			_, err = fmt.Fprintf(transfer.summaryOutput, "%s %v in %.1f s\n", verb, result, time.Since(start).Seconds())
		}
		return err
	}
}

func (t *rowTransfer) connect(command *cobra.Command, configPath string) error {
	options, err := client.LoadOptions(configPath)
	if err != nil {
		return usageError{err}
	}
	const maxConnectedNodes = 32
	t.clusterID, options.MaxNodes = options.ClusterID, maxConnectedNodes
	if isFollowing, _ := command.Flags().GetBool("follow"); isFollowing {
		t.store, err = client.ConnectConfig(command.Context(), configPath) // It follows changes to the node list.
	} else {
		t.store, err = client.Connect(command.Context(), options)
	}
	return err
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup --config FILE --output-dir DIR [--follow]", Short: "Write a consistent copy of a running cluster's rows"}
	command.Long = command.Short + `.

With --follow, it then prints a line that starts with "following", and archives all changes until SIGINT or SIGTERM.
restore and export can read such an archive at any time that it covers. The same command continues an existing archive.`
	directory := command.Flags().String("output-dir", "", "the `DIR` to write to: new, empty, with an incomplete backup, or with an archive to continue")
	isFollowing := command.Flags().Bool("follow", false, "archive changes after the backup, until interrupted")
	bindRowTransfer(command, "backed up", func(ctx context.Context, transfer *rowTransfer) (fmt.Stringer, error) {
		if !*isFollowing {
			return backup.Backup(ctx, transfer.store, transfer.clusterID, *directory, transfer.progress)
		}
		covered, err := backup.Follow(ctx, transfer.store, transfer.clusterID, *directory, transfer.progress, func(covered backup.TimeRange) {
			fmt.Fprintf(transfer.summaryOutput, "following changes; the archive covers %v\n", covered)
		})
		return archiveSummary(covered), err
	})
	requireFlags(command, "config", "output-dir")
	return command
}

type archiveSummary backup.TimeRange

func (s archiveSummary) String() string { return "all changes from " + backup.TimeRange(s).String() }

// registerSourceFlags adds --input-dir and the flags that select a time of an archive.
func registerSourceFlags(command *cobra.Command) *backup.Source {
	source, flags := new(backup.Source), command.Flags()
	flags.StringVar(&source.Directory, "input-dir", "", "the `DIR` that backup wrote")
	flags.Func("until", "the RFC 3339 `TIME` whose rows to take from an archive of backup --follow (default: its latest)", func(text string) error {
		instant, err := time.Parse(time.RFC3339, text)
		if source.Until = &instant; err != nil {
			return errors.New("expected an RFC 3339 time with a zone, such as 2027-01-10T14:30:00Z or 2027-01-10T15:30:00.25+01:00")
		}
		return nil
	})
	flags.BoolVar(&source.IgnoresLaterDamage, "ignore-later-damage", false, "do not read or check the archive's changes after --until")
	return source
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore --config FILE --input-dir DIR [--until TIME]", Short: "Load a backup, or an archive at one time, into an empty cluster"}
	command.Long = command.Short + ".\n\n" + loadDescription + "\nThe changed rows of a large archive are sorted in $TMPDIR."
	source := registerSourceFlags(command)
	bindRowTransfer(command, "restored", func(ctx context.Context, transfer *rowTransfer) (fmt.Stringer, error) {
		return backup.Restore(ctx, transfer.store, *source, transfer.progress)
	})
	requireFlags(command, "config", "input-dir")
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export (--config FILE | --input-dir DIR [--until TIME]) [--output FILE] [--prefix PREFIX]",
		Short: "Write a consistent copy of rows as JSON Lines",
	}
	command.Long = command.Short + ".\n\nIt reads a running cluster, or without one a backup or an archive, whose rows it sorts in $TMPDIR if they are many."
	path := command.Flags().String("output", "-", "the `FILE` to create or replace once the export is complete; - is standard output")
	prefix := command.Flags().String("prefix", "", "export only the keys that start with `PREFIX`")
	source := registerSourceFlags(command)
	bindRowTransfer(command, "exported", func(ctx context.Context, transfer *rowTransfer) (_ fmt.Stringer, err error) {
		var totals backup.Totals
		writeRows := func(output io.Writer) (err error) {
			if transfer.store == nil {
				totals, err = backup.ExportSource(ctx, *source, *prefix, output, transfer.progress)
			} else {
				totals, err = backup.Export(ctx, transfer.store, *prefix, output, transfer.progress)
			}
			return err
		}
		switch existing, statErr := os.Lstat(*path); {
		case *path == "-":
			transfer.summaryOutput = command.ErrOrStderr()
			err = writeRows(command.OutOrStdout())
		case statErr == nil && !existing.Mode().IsRegular():
			err = usageError{fmt.Errorf("--output %q is not a regular file; redirect standard output instead", *path)}
		case isInDirectory(*path, source.Directory):
			err = usageError{fmt.Errorf("--output %q is in --input-dir, where it could replace a file of the backup; use another directory", *path)}
		default:
			err = backup.WriteFileAtomically(*path, writeRows)
		}
		return totals, err
	})
	command.MarkFlagsOneRequired("config", "input-dir")
	for _, name := range []string{"input-dir", "until", "ignore-later-damage"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	return command
}

// isInDirectory reports whether directory is the parent of path, under any name. It is false for an empty directory name.
func isInDirectory(path, directory string) bool {
	parentInfo, parentErr := os.Stat(filepath.Dir(path))
	directoryInfo, directoryErr := os.Stat(directory)
	return parentErr == nil && directoryErr == nil && os.SameFile(parentInfo, directoryInfo)
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{Use: "import --config FILE --input FILE", Short: "Load JSON Lines into an empty cluster"}
	command.Long = command.Short + `. Each line is {"key":"...","value":"..."}, with key_base64 or value_base64` +
		"\nfor binary data. A compressed copy is kept in $TMPDIR meanwhile.\n\n" + loadDescription
	path := command.Flags().String("input", "", "the `FILE` to read; - is standard input")
	bindRowTransfer(command, "imported", func(ctx context.Context, transfer *rowTransfer) (fmt.Stringer, error) {
		input := command.InOrStdin()
		if *path != "-" {
			file, err := interruptible.Open(ctx, *path)
			if err != nil {
				return nil, usageError{err}
			}
			defer file.Close()
			input = file
		}
		cancelableInput := readline.NewCancelableStdin(input) // A pipe may block a read for any time.
		defer cancelableInput.Close()
		defer context.AfterFunc(ctx, func() { _ = cancelableInput.Close() })()
		return backup.Import(ctx, transfer.store, cancelableInput, transfer.progress)
	})
	requireFlags(command, "config", "input")
	return command
}
