package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/edgechase/edgechase/client"
)

// Restore checks the whole source, and then loads it into an empty cluster.
func Restore(ctx context.Context, store *client.Client, source Source, progress *Progress) (Totals, error) {
	state, err := openReplay(ctx, source, progress)
	if err != nil {
		return Totals{}, classifyError(ctx, err)
	}
	defer state.removeFiles()
	totals, err := state.prepareRows(ctx)
	if err != nil {
		return Totals{}, classifyError(ctx, err)
	}
	if err = loadRows(ctx, store, totals, state.produceRows, progress); err != nil && source.Until == nil && state.source.Until != nil {
		err = fmt.Errorf("%w; if the archive grows, the same input is --until %s", err, formatTime(*state.source.Until))
	}
	return totals, err
}

// loadRows loads the rows of produce, which have totals and were checked.
func loadRows(ctx context.Context, store *client.Client, totals Totals, produce func(context.Context, rowVisitor) error, progress *Progress) error {
	progress.startStep(fmt.Sprintf("loading %d rows", totals.RowCount))
	err := store.Restore(ctx, uint64(totals.Checksum+totals.RequestRecordChecksum), func(addRow rowVisitor) error { return produce(ctx, addRow) })
	// The rows were checked, so an invalid argument is a refusal of the certificate, before the first step.
	if err != nil && !errors.Is(err, client.ErrClusterInUse) && !errors.Is(err, client.ErrInvalidArgument) {
		err = fmt.Errorf("%w; the cluster may refuse clients until this command is repeated with the same input", err)
	}
	return err
}
