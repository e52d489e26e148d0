// Command clientbench times the calls that "edgechase bench" does not: lock calls on many shards through each
// client interface, and hot rows and ledger traffic through the blocking one. It prints one line per case.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/edgechase/edgechase/client"
)

// benchmark needs a cluster with at least 400 shards. Its keys name their shard in a tag.
type benchmark struct {
	store    *client.Client
	duration time.Duration
}

func main() {
	configPath := flag.String("config", "cluster.yaml", "path of the cluster's configuration")
	duration := flag.Duration("duration", time.Second, "duration of each case")
	firstAddress := flag.String("first-address", "", "client address that replaces that of the first node, to bypass its delay proxy")
	flag.Parse()
	if err := runGroups(context.Background(), *configPath, *firstAddress, *duration, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func runGroups(ctx context.Context, configPath, firstAddress string, duration time.Duration, names []string) error {
	options, err := client.LoadOptions(configPath)
	if err != nil {
		return err
	}
	options.Addresses[0] = cmp.Or(firstAddress, options.Addresses[0])
	store, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer store.Close()
	b := &benchmark{store, duration}
	groups := map[string]func(context.Context) error{
		"locks": b.measureLockCalls, "interactive": b.measureInteractiveRow, "pipelined": b.measurePipelinedRow,
	}
	for _, name := range names {
		measure := groups[name]
		if measure == nil {
			measure = func(ctx context.Context) error { return b.measureLedgerCase(ctx, name) }
		}
		if err := measure(ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// makeKeys returns a new key on each of the first shardCount shards.
func makeKeys(shardCount int) []string {
	keys := make([]string, shardCount)
	for shard := range keys {
		keys[shard] = fmt.Sprintf("{%d}clientbench/%d", shard, time.Now().UnixNano())
	}
	return keys
}
