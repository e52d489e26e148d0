// Command edgechase runs, loads, inspects and verifies edgechase clusters.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/edgechase/edgechase/internal/operator/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	status := cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}
