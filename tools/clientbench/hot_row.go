package main

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/client"
)

// hotRowCase is a closed loop of goroutines that add 1 to one row. With two shards, each first adds 1 to a row of its own.
type hotRowCase struct {
	name                    string
	shardCount, clientCount int
	incrementRows           func(keys []string) error
}

func (b *benchmark) measureInteractiveRow(ctx context.Context) error {
	for _, variant := range []struct {
		name                     string
		shardCount, paddingBytes int
		isRouted                 bool
	}{
		{"blocking-interactive", 1, 0, false},
		{"blocking-interactive", 2, 0, false},
		{"blocking-routed", 2, 0, true},
		{"blocking-64KiB", 1, 64 << 10, false},
	} {
		padding := bytes.Repeat([]byte{' '}, variant.paddingBytes)
		incrementRows := func(keys []string) error {
			var options client.TxnOptions
			if variant.isRouted {
				options.RoutingKey = keys[len(keys)-1]
			}
			return b.store.RunTransaction(ctx, options, func(txn *client.Txn) (err error) {
				for index := 0; err == nil && index < len(keys); index++ {
					err = incrementRow(ctx, txn, keys[index], padding)
				}
				return err
			})
		}
		if err := b.measureHotRow(ctx, hotRowCase{variant.name, variant.shardCount, 64, incrementRows}); err != nil {
			return err
		}
	}
	return nil
}

func incrementRow(ctx context.Context, txn *client.Txn, key string, padding []byte) error {
	count, err := readCount(ctx, txn, key)
	if err != nil {
		return err
	}
	return txn.Put(ctx, key, append(strconv.AppendInt(nil, count+1, 10), padding...))
}

func readCount(ctx context.Context, txn *client.Txn, key string) (int64, error) {
	row, err := txn.GetForUpdate(ctx, key)
	if !row.Exists {
		return 0, err
	}
	digits, _, _ := bytes.Cut(row.Value, []byte{' '})
	return strconv.ParseInt(string(digits), 10, 64)
}

func (b *benchmark) measurePipelinedRow(ctx context.Context) (err error) {
	incrementRows := func(keys []string) error {
		steps := make([]client.Step, len(keys))
		for index, key := range keys {
			steps[index] = client.Add(key, 1)
		}
		_, err := b.store.RunSteps(ctx, client.TxnOptions{}, steps...)
		return err
	}
	for shardCount := 1; err == nil && shardCount <= 2; shardCount++ {
		err = b.measureHotRow(ctx, hotRowCase{"blocking-pipelined", shardCount, 512, incrementRows})
	}
	return err
}

func (b *benchmark) measureHotRow(ctx context.Context, c hotRowCase) error {
	var commitCount atomic.Int64
	var clients errgroup.Group
	sharedKeys, start := makeKeys(2), time.Now()
	for clientIndex := range c.clientCount {
		keys := []string{sharedKeys[1] + "/" + strconv.Itoa(clientIndex), sharedKeys[0]}[2-c.shardCount:]
		clients.Go(func() (err error) {
			for ; err == nil && time.Since(start) < b.duration; commitCount.Add(1) {
				err = c.incrementRows(keys)
			}
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		return err
	}
	fmt.Printf("%s shards=%d commits_per_second=%.0f\n", c.name, c.shardCount, float64(commitCount.Load())/time.Since(start).Seconds())
	return b.store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		count, err := readCount(ctx, txn, sharedKeys[0])
		if err == nil && count != commitCount.Load() {
			return fmt.Errorf("the hot row is %d after %d commits", count, commitCount.Load())
		}
		return err
	})
}
