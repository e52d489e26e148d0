package cli

import (
	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/operator/explain"
)

func init() {
	registerCommand(func() *cobra.Command {
		top := &cobra.Command{
			Use:   "top --config FILE",
			Short: "Show the most loaded shards and nodes of the last second",
			Args:  cobra.NoArgs,
		}
		bindLimitedReport(top, explain.GetLoadRanking)
		return newCommandGroup("shards", "Show the load of shards", top)
	})
}
