package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// searchLeaderTimeout lets a failover finish before a search falls back to followers.
	searchLeaderTimeout    = 3 * time.Second
	searchProgressInterval = 5 * time.Second
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("deadlocks", "List, count, explain and check past deadlocks",
			newDeadlocksListCommand(), newDeadlocksTopCommand(), newDeadlocksShowCommand(), newDeadlocksCheckCommand())
	})
}

// registerFilterFlags adds the flags that select certificates, and returns the filter that they set.
func registerFilterFlags(command *cobra.Command, memberUsage string) *admin.CertificateFilter {
	filter, flags := &admin.CertificateFilter{End: explain.MaxTimestamp}, command.Flags()
	flags.Func("since", "only from `TIME` on: RFC 3339, or a duration before now such as 15m", bindTimeFlag(&filter.Start))
	flags.Func("until", "only before `TIME`", bindTimeFlag(&filter.End))
	requireOrderedTimes(command, &filter.Start, &filter.End)
	flags.Func("key", "only cycles through `KEY`, which may be a double-quoted Go string", func(text string) error {
		filter.Key = []byte(explain.UnquoteText(text))
		return requireNonEmpty(string(filter.Key))
	})
	registerLabelFlag(command, "only cycles "+memberUsage+" label", func(label model.TextSearch) {
		filter.Label, filter.IsLabelExact = string(label.Text), label.IsTextExact
	})
	flags.Func("class", "only cycles "+memberUsage+" class is `NAME`", func(text string) error {
		filter.Class = new(explain.UnquoteText(text))
		return requireNonEmpty(text)
	})
	return filter
}

// registerLabelFlag gives --label the same meaning in every command.
func registerLabelFlag(command *cobra.Command, usagePrefix string, setLabel func(model.TextSearch)) {
	command.Flags().Func("label", usagePrefix+" contains `TEXT` in any letter case or, if that is a double-quoted Go string, equals it", func(text string) error {
		setLabel(explain.ParseTextSearch(text))
		return requireNonEmpty(text)
	})
}

// requireNonEmpty refuses an empty filter value, which would select everything.
func requireNonEmpty(value string) error {
	if value == "" {
		return errors.New("the value is empty")
	}
	return nil
}

func bindTimeFlag(target *model.Timestamp) func(text string) error {
	return func(text string) (err error) {
		*target, err = explain.ParseTime(text)
		return err
	}
}

// requireOrderedTimes makes command refuse a --since and an --until that select nothing.
func requireOrderedTimes(command *cobra.Command, start, end *model.Timestamp) {
	command.PreRunE = func(*cobra.Command, []string) error {
		if command.Flags().Changed("since") && command.Flags().Changed("until") && *end <= *start {
			return usageError{errors.New("--until must be later than --since; a duration counts back from now, as in --since 2h --until 1h")}
		}
		return nil
	}
}

// startSearch returns a search that reports its progress on standard error if it takes long.
func startSearch(command *cobra.Command, client *admin.Client) *explain.Search {
	search, reportTime := explain.NewSearch(command.Context(), client, searchLeaderTimeout), time.Now()
	search.ReportProgress = func(reachedTime time.Time) {
		if time.Since(reportTime) >= searchProgressInterval {
			reportTime = time.Now()
			fmt.Fprintln(command.ErrOrStderr(), "searched back to", explain.FormatTime(reachedTime))
		}
	}
	return search
}
