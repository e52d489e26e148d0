package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/verify"
)

func init() { registerCommand(newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	var options verify.Options
	var isJSON bool
	var lifetimesPath string
	command := &cobra.Command{
		Use:   "verify --data-dir DIR [--history FILE] [--since TIME] [--until TIME] [--json]",
		Short: "Check the promises from event logs, client histories and fault schedules",
		Long: "Rebuilds the lock tables and the wait-for graph from the event logs under each data directory,\n" +
			"and checks them and the histories against the promises P1 to P9. The exit status is 1 if a\n" +
			"promise is violated or missing records leave it unverified.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runVerify(command, options, isJSON, lifetimesPath)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.DataDirectories, "data-dir", nil,
		"directory to search recursively for *.events, runs.json, recoveries.json and faults.jsonl (repeatable)")
	flags.StringArrayVar(&options.HistoryPaths, "history", nil,
		"client history from bench --history (repeatable); needed for P5, P8 and P9")
	flags.StringArrayVar(&options.FaultPaths, "faults", nil, "fault schedule in JSON Lines (repeatable)")
	flags.DurationVar(&options.ClockTolerance, "clock-tolerance", verify.DefaultClockTolerance,
		"largest difference at which two wall clocks count as equal")
	flags.Func("since", "check only from `TIME` on: RFC 3339, a duration before now such as 15m, or \"retained\" for all that rotation has left",
		func(text string) error {
			if options.Range.IsSinceRetained = text == "retained"; options.Range.IsSinceRetained {
				return nil
			}
			return bindTimeFlag(&options.Range.Since)(text)
		})
	flags.Func("until", "check only before `TIME`", bindTimeFlag(&options.Range.Until))
	flags.StringVar(&lifetimesPath, "lifetimes", "", "write each cycle's start time, member count and lifetime to `FILE`, as CSV")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	requireFlags(command, "data-dir")
	return command
}

func runVerify(command *cobra.Command, options verify.Options, isJSON bool, lifetimesPath string) error {
	if options.ClockTolerance <= 0 {
		return usageError{fmt.Errorf("--clock-tolerance is %s; expected a positive duration", options.ClockTolerance)}
	}
	if command.Flags().Changed("until") && options.Range.Until <= options.Range.Since {
		return usageError{errors.New("--until must be later than --since, and than 1970")}
	}
	report, err := verify.CheckFiles(command.Context(), options)
	switch {
	case command.Context().Err() != nil:
		return command.Context().Err()
	case err != nil:
		return usageError{err}
	}
	return errors.Join(writeReport(command.OutOrStdout(), report, isJSON),
		writeLifetimes(command.Context(), lifetimesPath, report.CycleSamples), report.Err())
}

// writeLifetimes does nothing if path is empty.
func writeLifetimes(ctx context.Context, path string, samples []verify.CycleSample) error {
	if path == "" {
		return nil
	}
	content := []byte("start_unix_us,member_count,lifetime_ms\n")
	for _, sample := range samples {
		content = fmt.Appendf(content, "%d,%d,%.3f\n",
			time.Unix(0, sample.StartTime).UnixMicro(), sample.MemberCount, sample.Milliseconds)
	}
	file, err := interruptible.CreatePrivate(ctx, path)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
