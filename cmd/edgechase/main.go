// Command edgechase runs, loads, inspects and verifies edgechase clusters.
package main

import (
	"os"

	"github.com/edgechase/edgechase/internal/operator/cli"
)

func main() {
	os.Exit(cli.Run(cli.WatchSignals(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
