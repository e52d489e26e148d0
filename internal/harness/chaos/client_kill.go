package chaos

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/edgechase/edgechase/client"
)

// lockHolderTrace is a transaction that locks two keys and stays open for longer than any fault.
const lockHolderTrace = `{"id":"client-kill","max_attempts":100,"steps":[{"op":"lock","key":%q,"mode":"exclusive"},` +
	`{"op":"lock","key":%q,"mode":"exclusive"},{"op":"sleep","duration_us":3600000000},{"op":"rollback"}]}`

// injectClientKill starts a client process that holds two locks, kills or suspends it, and
// returns an error unless the cluster releases the locks. A suspended client leaves its
// connection open, as does one whose machine loses power.
func (i *injector) injectClientKill(ctx context.Context, fault plannedFault) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	observer, err := client.ConnectConfig(ctx, i.cluster.ConfigPath)
	if err != nil {
		return err
	}
	defer observer.Close()

	tag := fault.random.IntN(i.cluster.Config.ShardCount)
	keys := []string{fmt.Sprintf("{%d}chaos/client-kill", tag), fmt.Sprintf("{%d}chaos/client-kill", tag+1)}
	holder := i.cluster.NewCommand("bench", "--config", i.cluster.ConfigPath, "--trace", "-")
	holder.Stdin = strings.NewReader(fmt.Sprintf(lockHolderTrace, keys[0], keys[1]))
	runtime.LockOSThread() // see NewCommand
	defer runtime.UnlockOSThread()
	if err := holder.Start(); err != nil {
		return err
	}
	defer func() { _, _ = holder.Process.Kill(), holder.Wait() }() // its exit status is always "killed"
	if err := waitUntilLocked(ctx, observer, keys[1]); err != nil {
		return fmt.Errorf("the client process did not lock %q: %w", keys[1], err)
	}

	signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}[fault.random.IntN(2)]
	timers := i.cluster.Config.Timers
	fault.duration = 0
	return i.runFault(ctx, fault,
		func() error { return holder.Process.Signal(signal) },
		func() error { return waitUntilReleased(ctx, observer, keys, timers.Session+timers.Unavailable) })
}

func waitUntilLocked(ctx context.Context, observer *client.Client, key string) error {
	return pollUntil(ctx, func() bool {
		txn := observer.Begin(client.TxnOptions{})
		defer txn.Rollback(ctx)
		_, err := txn.Get(ctx, key, client.WithNoWait())
		return errors.Is(err, client.ErrLockNotAvailable)
	})
}

func waitUntilReleased(ctx context.Context, observer *client.Client, keys []string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := observer.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		_, err := txn.GetMany(ctx, keys)
		return err
	})
	if err != nil {
		return fmt.Errorf("the dead client's locks on %q were not released within %v: %w", keys, timeout, err)
	}
	return nil
}
