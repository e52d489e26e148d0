package cli

import (
	"context"
	"crypto/rand"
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
			"The printed URL contains a random token, which keeps out other users of this machine.",
		Args: cobra.NoArgs,
	}
	port := command.Flags().Uint16("port", 0, "local `PORT` (default: any free port)")
	bindAdminClient(command, func(client *admin.Client, _ []string) error {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", *port))
		if err != nil {
			return err
		}
		follower := config.NewFollower(command.Flag("config").Value.String(), client.GetCluster())
		// The token is in the path, because a browser sends a cookie to every port of its host.
		tokenPath, page := "/"+rand.Text(), http.NewServeMux()
		page.Handle(tokenPath+"/", http.StripPrefix(tokenPath, dashboard.NewHandler(client, follower.GetCluster)))
		server := &http.Server{
			Handler: admin.RequireKnownHost(client.GetCluster, page), ReadHeaderTimeout: dashboardHeaderTimeout,
		}
		context.AfterFunc(command.Context(), func() { _ = server.Close() })
		fmt.Fprintf(command.OutOrStdout(), "http://%s%s/\n", listener.Addr(), tokenPath)
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return command
}
