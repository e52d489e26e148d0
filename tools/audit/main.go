// Command audit records what clients send to a cluster and receive from it, and checks the
// recording against the guarantees. It uses only the public client. See README.md.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"
)

var errViolation = errors.New("the recording violates a rule")

func main() {
	root := &cobra.Command{Use: "audit", Short: "Black-box check of a running cluster", SilenceUsage: true}
	root.AddCommand(newRecordCommand(), newCheckCommand())
	if err := root.Execute(); errors.Is(err, errViolation) {
		os.Exit(1)
	} else if err != nil {
		os.Exit(2)
	}
}

func newRecordCommand() *cobra.Command {
	var options recordOptions
	command := &cobra.Command{
		Use: "record FILE", Short: "Run the workloads and write every call and reply to FILE", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.scale < 1 || min(options.duration, options.maxHoldTime, options.completionTimeout) <= 0 {
				return fmt.Errorf("--scale %d, --duration %v, --max-hold %v and --completion-timeout %v must all be positive",
					options.scale, options.duration, options.maxHoldTime, options.completionTimeout)
			}
			if info, err := os.Stat(arguments[0]); err == nil && info.Mode().IsRegular() {
				if err := os.Chmod(arguments[0], 0o600); err != nil {
					return err
				}
			}
			file, err := os.OpenFile(arguments[0], os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
			if err != nil {
				return err
			}
			output := bufio.NewWriter(file)
			return errors.Join(recordRun(command.Context(), options, output), output.Flush(), file.Close())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.configPath, "config", "cluster.yaml", "cluster configuration file")
	flags.DurationVar(&options.duration, "duration", time.Minute, "period in which scenarios start")
	flags.DurationVar(&options.maxHoldTime, "max-hold", 15*time.Second, "longest sleep of a slow lock holder")
	flags.DurationVar(&options.completionTimeout, "completion-timeout",
		3*time.Minute, "limit on the remaining transactions and the final read")
	options.scale = 1
	flags.Func("scale", "multiply the worker count by `N` (default 1)", func(text string) (err error) {
		options.scale, err = strconv.Atoi(text) // IntVar reads zero-padded values as octal.
		return err
	})
	return command
}

func newCheckCommand() *cobra.Command {
	var faultPath string
	var recoveryTime time.Duration
	var hasSharedClock bool
	command := &cobra.Command{
		Use: "check FILE", Short: "Check the recording in FILE and print a JSON report", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			scenarios, err := readJSONLines(arguments[0], validateScenario)
			var faults faultSchedule
			if err == nil && faultPath != "" {
				faults, err = readFaultSchedule(faultPath)
			}
			if err != nil {
				return err
			}
			result := checkRecording(scenarios, faults, recoveryTime, hasSharedClock)
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			if err := encoder.Encode(result); err != nil || result.OK {
				return err
			}
			return errViolation
		},
	}
	command.Flags().StringVar(&faultPath, "faults", "", "fault schedule (faults.jsonl)")
	command.Flags().BoolVar(&hasSharedClock, "shared-clock", false, "the nodes ran on the recorder's machine, so check the instant of each abort")
	command.Flags().DurationVar(&recoveryTime, "recovery-time", 2*time.Second,
		"period after a fault's end in which it still excuses errors")
	return command
}
