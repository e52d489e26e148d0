package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/edgechase/edgechase/client"
)

// showDemoDeadlock makes a booking and a settlement lock two rows in opposite
// orders, and describes the result. It fails unless only the booking is aborted.
func showDemoDeadlock(ctx context.Context, output io.Writer, configPath string) error {
	const containerKey, accountKey = "{17}container/42", "{203}account/9"
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	store, err := client.ConnectConfig(ctx, configPath)
	if err != nil {
		return err
	}
	defer store.Close()

	booking := store.Begin(client.TxnOptions{Label: "booking"})
	settlement := store.Begin(client.TxnOptions{Label: "settlement", Priority: 1})
	if err := errors.Join(booking.Put(ctx, containerKey, []byte("1")), settlement.Put(ctx, accountKey, []byte("2"))); err != nil {
		return err
	}
	fmt.Fprintf(output, "The booking holds %s and the settlement holds %s. Each requests the other's row.\n",
		containerKey, accountKey)

	start := time.Now()
	settlementResult := make(chan error, 1)
	go func() { settlementResult <- settlement.Put(ctx, containerKey, []byte("2")) }()
	bookingErr := booking.Put(ctx, accountKey, []byte("1"))
	deadlock, isVictim := errors.AsType[*client.DeadlockError](bookingErr)
	if !isVictim {
		return errors.Join(errors.New("the booking was not the deadlock's victim"), bookingErr)
	}
	fmt.Fprintf(output, "After %v the booking, which has the lower priority, got DEADLOCK with certificate %s:\n",
		time.Since(start).Round(100*time.Microsecond), deadlock.CertificateID)
	for _, member := range deadlock.Cycle {
		fmt.Fprintf(output, "  %v\n", member)
	}
	if err := errors.Join(<-settlementResult, settlement.Commit(ctx)); err != nil {
		return fmt.Errorf("the settlement did not commit: %w", err)
	}
	fmt.Fprintln(output, "The booking was the only victim. The settlement committed.")
	return nil
}
