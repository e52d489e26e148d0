package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/textinput"
	"github.com/edgechase/edgechase/internal/operator/backup"
)

func init() { registerCommand(newChangesCommand) }

// cursorSaveInterval bounds the syncs of a cursor file, and the changes that are printed again after a crash.
const cursorSaveInterval = time.Second

type changesFlags struct {
	configPath, cursorPath string
	options                client.ChangeOptions
	printsTransactions     bool
}

func newChangesCommand() *cobra.Command {
	var flags changesFlags
	command := &cobra.Command{
		Use:   "changes --config FILE [--prefix P] [--cursor C | --cursor-file FILE] [--transactions]",
		Short: "Print committed changes as JSON Lines, until interrupted",
		Long: `Print each committed change as a line of JSON, with the changes of each row in order, until interrupted.
Without a cursor, the feed starts when "reading changes" appears on standard error.
Some lines have a "cursor", which continues after that line.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runChanges(command, &flags) },
	}
	registerConfigFlag(command, &flags.configPath)
	command.Flags().StringVar(&flags.options.Prefix, "prefix", "", "print only the keys that start with `P`")
	command.Flags().StringVar(&flags.options.Cursor, "cursor", "", "continue after the cursor `C` of the same prefix")
	command.Flags().StringVar(&flags.cursorPath, "cursor-file", "", "continue after the cursor in `FILE` if that exists, and save the cursor there each second and at the end")
	command.Flags().BoolVar(&flags.printsTransactions, "transactions", false, "print whole transactions in the order of their commits")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	return command
}

func runChanges(command *cobra.Command, flags *changesFlags) error {
	options, err := client.LoadOptions(flags.configPath)
	if err = cmp.Or(err, flags.loadCursor(command)); err != nil {
		return usageError{err}
	}
	requireCleanup(command)
	ctx, stderr := command.Context(), command.ErrOrStderr()
	const maxConnectedNodes = 3
	options.MaxNodes = maxConnectedNodes
	store, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer store.Close()
	saver := cursorSaver{path: flags.cursorPath}
	printer := backup.ChangePrinter{Output: command.OutOrStdout(), OnBatch: func(cursor string) (err error) {
		isFirst := saver.cursor == ""
		if saver.cursor = cursor; time.Since(saver.saveTime) >= cursorSaveInterval {
			err = saver.saveCursor()
		}
		if isFirst && err == nil {
			fmt.Fprintln(stderr, "reading changes")
		}
		return err
	}}
	flags.options.OnRetry = func(err error) { fmt.Fprintln(stderr, "retrying:", err) }
	printFeed := printer.PrintChanges
	if flags.printsTransactions {
		printFeed = printer.PrintTransactions
	}
	switch err := printFeed(ctx, store, flags.options); {
	case ctx.Err() != nil:
		return saver.saveCursor()
	case errors.Is(err, client.ErrInvalidArgument):
		return usageError{err}
	default:
		return cmp.Or(err, saver.saveCursor())
	}
}

// loadCursor refuses an empty cursor, with which the feed would skip all changes up to now.
func (f *changesFlags) loadCursor(command *cobra.Command) error {
	if command.Flags().Changed("cursor") && f.options.Cursor == "" {
		return errors.New("--cursor is empty; omit it to start with the next commit")
	}
	if !command.Flags().Changed("cursor-file") {
		return nil
	}
	const maxCursorBytes = 256 << 10
	switch info, err := os.Stat(f.cursorPath); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("--cursor-file: %w", err)
	case !info.Mode().IsRegular() || info.Size() > maxCursorBytes:
		return fmt.Errorf("--cursor-file %q is not a regular file of at most %d bytes", f.cursorPath, maxCursorBytes)
	}
	file, err := os.Open(f.cursorPath)
	if err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	defer file.Close()
	lines := textinput.NewScanner(file, 2*maxCursorBytes)
	for lines.Scan() {
		f.options.Cursor += strings.TrimSpace(lines.Text())
	}
	if lines.Err() == nil && f.options.Cursor == "" {
		return fmt.Errorf("--cursor-file %q is empty; delete it to start with the next commit", f.cursorPath)
	}
	return lines.Err()
}

// cursorSaver keeps the last cursor in the file at path, unless that is empty.
type cursorSaver struct {
	path, cursor string
	saveTime     time.Time
}

func (s *cursorSaver) saveCursor() error {
	if s.saveTime = time.Now(); s.path == "" || s.cursor == "" {
		return nil
	}
	if err := renameio.WriteFile(s.path, []byte(s.cursor+"\n"), 0o600, renameio.WithTempDir(filepath.Dir(s.path))); err != nil {
		return fmt.Errorf("save the cursor: %w", err)
	}
	return nil
}
