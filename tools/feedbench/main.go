// Command feedbench consumes a change feed, and prints its rate, delay and CPU time as JSON. See docs/changes.md.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// consumer reads one feed until ctx ends, or until it has all changes up to endTime.
type consumer struct {
	options        client.Options
	prefix, cursor string
	endTime        time.Time

	changeCount, byteCount int
	// delays has a sample of the times from a commit to its arrival, and resolvedDelays the age of the resolved time just before each batch.
	delays, resolvedDelays []time.Duration
	resolvedTime           time.Time
}

var modes = map[string]func(*consumer, context.Context, *client.Client) error{
	"cursor": (*consumer).printCursor, "grpc": (*consumer).readGRPC, "changes": (*consumer).readChanges, "transactions": (*consumer).readTransactions,
}

func (c *consumer) recordChange(byteCount int, commitTime time.Time) {
	const allSamplesCount, samplingPeriod = 10_000, 16
	if c.changeCount, c.byteCount = c.changeCount+1, c.byteCount+byteCount; c.changeCount < allSamplesCount || c.changeCount%samplingPeriod == 0 {
		c.delays = append(c.delays, time.Since(commitTime))
	}
}

func (c *consumer) recordBatch(resolvedTime time.Time) (isFinished bool) {
	if c.resolvedTime.Unix() > 0 {
		c.resolvedDelays = append(c.resolvedDelays, time.Since(c.resolvedTime))
	}
	c.resolvedTime = resolvedTime
	return resolvedTime.After(c.endTime)
}

func (c *consumer) printCursor(ctx context.Context, store *client.Client) error {
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{Prefix: c.prefix, WithCursor: true})
	if err == nil {
		fmt.Println(snapshot.Cursor())
		snapshot.Close()
	}
	return err
}

func (c *consumer) readGRPC(ctx context.Context, _ *client.Client) error {
	channel, err := grpc.NewClient(c.options.Addresses[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer channel.Close()
	stream, err := pb.NewChangeServiceClient(channel).ReadChanges(ctx, &pb.ReadChangesRequest{Prefix: []byte(c.prefix), Cursor: c.cursor})
	for err == nil {
		var response *pb.ReadChangesResponse
		response, err = stream.Recv()
		for _, change := range response.GetChanges() {
			c.recordChange(len(change.Key)+len(change.Value), time.Unix(0, int64(change.CommitTimestamp)))
		}
		if c.recordBatch(time.Unix(0, int64(response.GetResolvedTimestamp()))) {
			break
		}
	}
	return err
}

func (c *consumer) makeOptions() client.ChangeOptions {
	return client.ChangeOptions{Prefix: c.prefix, Cursor: c.cursor, OnRetry: func(err error) { log.Print(err) }}
}

func (c *consumer) readChanges(ctx context.Context, store *client.Client) error {
	for batch, err := range store.ReadChanges(ctx, c.makeOptions()) {
		for _, change := range batch.Changes {
			c.recordChange(len(change.Key)+len(change.Value), change.CommitTime)
		}
		if err != nil || c.recordBatch(batch.ResolvedTime) {
			return err
		}
	}
	return nil
}

func (c *consumer) readTransactions(ctx context.Context, store *client.Client) error {
	for batch, err := range store.ReadTransactions(ctx, c.makeOptions()) {
		for _, transaction := range batch.Transactions {
			for _, change := range transaction.Changes {
				c.recordChange(len(change.Key)+len(change.Value), change.CommitTime)
			}
		}
		if err != nil || c.recordBatch(batch.ResolvedTime) {
			return err
		}
	}
	return nil
}

// computePercentiles returns the median, the 99th percentile and the maximum in milliseconds.
func computePercentiles(samples []time.Duration) []int64 {
	if slices.Sort(samples); len(samples) == 0 {
		return nil
	}
	return []int64{samples[len(samples)/2].Milliseconds(), samples[len(samples)*99/100].Milliseconds(), samples[len(samples)-1].Milliseconds()}
}

func run(configPath, mode string, duration time.Duration, c *consumer) (err error) {
	if modes[mode] == nil {
		return fmt.Errorf("-mode is %q, expected cursor, grpc, changes or transactions", mode)
	}
	if c.options, err = client.LoadOptions(configPath); err != nil {
		return err
	}
	store, err := client.Connect(context.Background(), c.options)
	if err != nil {
		return err
	}
	defer store.Close()
	startTime := time.Now()
	c.endTime = startTime.Add(duration)
	if err := modes[mode](c, context.Background(), store); err != nil || mode == "cursor" {
		return err
	}
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"changes": c.changeCount, "bytes": c.byteCount, "ms": time.Since(startTime).Milliseconds(),
		"delay_ms": computePercentiles(c.delays), "resolved_delay_ms": computePercentiles(c.resolvedDelays),
		"cpu_ms": time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Milliseconds(), "peak_memory_mib": usage.Maxrss >> 10,
	})
}

func main() {
	var c consumer
	configPath := flag.String("config", "", "the cluster's configuration file")
	mode := flag.String("mode", "changes", "cursor prints a new cursor; grpc (plaintext only), changes and transactions read the feed")
	duration := flag.Duration("duration", 0, "read until the resolved time is this long after the start")
	flag.StringVar(&c.prefix, "prefix", "", "the prefix of the keys")
	flag.StringVar(&c.cursor, "cursor", "", "the cursor to continue")
	flag.Parse()
	if err := run(*configPath, *mode, *duration, &c); err != nil {
		log.Fatal(err)
	}
}
