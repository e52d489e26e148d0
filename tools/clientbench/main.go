// Command clientbench times the calls that "edgechase bench" does not: lock calls on many shards
// through each client interface, and a hot row through the blocking one. It prints one line per case.
package main

import (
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
	flag.Parse()
	if err := runGroups(context.Background(), *configPath, *duration, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func runGroups(ctx context.Context, configPath string, duration time.Duration, names []string) error {
	store, err := client.ConnectConfig(ctx, configPath)
	if err != nil {
		return err
	}
	defer store.Close()
	b := &benchmark{store, duration}
	groups := map[string]func(context.Context) error{
		"locks": b.measureLockCalls, "interactive": b.measureInteractiveRow, "pipelined": b.measurePipelinedRow,
	}
	for _, name := range names {
		if groups[name] == nil {
			return fmt.Errorf("group %q is not locks, interactive or pipelined", name)
		}
		if err := groups[name](ctx); err != nil {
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
