package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/dashboard"
)

const dashboardHeaderTimeout = 5 * time.Second

func init() { registerCommand(newDashboardCommand) }

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard --config FILE",
		Short: "Serve the read-only status page on this machine, for a browser without a client certificate",
		Long: "Serve the admin ports' read-only status page on 127.0.0.1, in plaintext, until interrupted.\n" +
			"Every user of this machine can then read the keys and labels on the page.",
		Args: cobra.NoArgs,
	}
	port := command.Flags().Uint16("port", 0, "local `PORT` (default: any free port)")
	bindAdminClient(command, func(client *admin.Client, _ []string) error {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", *port))
		if err != nil {
			return err
		}
		follower := config.NewFollower(command.Flag("config").Value.String(), client.GetCluster())
		page := dashboard.NewHandler(client, follower.GetCluster)
		server := &http.Server{
			Handler: admin.RequireKnownHost(client.GetCluster, page), ReadHeaderTimeout: dashboardHeaderTimeout,
		}
		context.AfterFunc(command.Context(), func() { _ = server.Close() })
		fmt.Fprintf(command.OutOrStdout(), "http://%s/\n", listener.Addr())
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return command
}
