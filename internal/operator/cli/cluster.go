package cli

import "github.com/spf13/cobra"

func init() { registerCommand(newClusterCommand) }

func newClusterCommand() *cobra.Command {
	return newCommandGroup("cluster", "Run a local cluster, prepare one for several machines, or change its nodes",
		newClusterUpCommand(), newClusterInitCommand(), newCreateCommand(), newIssueCertificateCommand(), newClusterCheckCommand(),
		newAddNodeCommand(), newDrainCommand(), newRemoveNodeCommand(), newReplaceNodeCommand(),
		newRebalanceCommand(), newWaitCommand(), newCheckStopCommand(), newFinalizeUpgradeCommand())
}
