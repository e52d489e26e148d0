package backup

import (
	"context"
	"io"
	"time"

	"github.com/go-faster/jx"

	"github.com/edgechase/edgechase/client"
)

// changeTimeLayout is RFC 3339 with a fixed width, so that the text sorts like the time.
const changeTimeLayout = "2006-01-02T15:04:05.000000000Z"

// ChangePrinter writes a feed as JSON Lines, with the keys and values of Export.
type ChangePrinter struct {
	Output io.Writer
	// OnBatch gets the cursor of each batch, once its lines are written. An error ends the feed.
	OnBatch func(cursor string) error

	lines jx.Writer
	// timeText is the text of formattedTime.
	formattedTime time.Time
	timeText      []byte
}

// PrintChanges prints client.Client.ReadChanges until an error.
func (p *ChangePrinter) PrintChanges(ctx context.Context, store *client.Client, options client.ChangeOptions) error {
	for batch, err := range store.ReadChanges(ctx, options) {
		if err != nil {
			return err
		}
		for index := range batch.Changes {
			p.encodeChange(&batch.Changes[index])
		}
		if err := p.finishBatch(batch.Cursor, batch.ResolvedTime); err != nil {
			return err
		}
	}
	return nil
}

// PrintTransactions prints client.Client.ReadTransactions until an error.
func (p *ChangePrinter) PrintTransactions(ctx context.Context, store *client.Client, options client.ChangeOptions) error {
	for batch, err := range store.ReadTransactions(ctx, options) {
		if err != nil {
			return err
		}
		for _, transaction := range batch.Transactions {
			for index := range transaction.Changes {
				p.encodeChange(&transaction.Changes[index])
			}
			p.lines.RawStr(`,"last_in_txn":true`)
		}
		if err := p.finishBatch(batch.Cursor, batch.ResolvedTime); err != nil {
			return err
		}
	}
	return nil
}

// encodeChange leaves its line open for more fields.
func (p *ChangePrinter) encodeChange(change *client.Change) {
	line := &p.lines
	if len(line.Buf) > 0 {
		line.RawStr("}\n")
	}
	if encodeField(line, `{"key`, []byte(change.Key)); change.IsDeleted {
		line.RawStr(`,"deleted":true`)
	} else {
		encodeField(line, `,"value`, change.Value)
	}
	if change.IsIncrement {
		line.RawStr(`,"delta":`)
		line.Int64(change.Delta)
	}
	line.RawStr(`,"txn_id":`)
	line.Str(change.TxnID)
	p.encodeTime(`,"commit_time":`, change.CommitTime)
}

func (p *ChangePrinter) encodeTime(opening string, value time.Time) {
	if !value.Equal(p.formattedTime) {
		p.formattedTime, p.timeText = value, value.UTC().AppendFormat(p.timeText[:0], `"`+changeTimeLayout+`"`)
	}
	p.lines.RawStr(opening)
	p.lines.Raw(p.timeText)
}

// finishBatch adds cursor and resolvedTime to the last line, if there is one, and writes all lines.
func (p *ChangePrinter) finishBatch(cursor string, resolvedTime time.Time) error {
	if len(p.lines.Buf) > 0 {
		if !resolvedTime.IsZero() {
			p.encodeTime(`,"resolved_time":`, resolvedTime)
		}
		p.lines.RawStr(`,"cursor":`)
		p.lines.Str(cursor)
		p.lines.RawStr("}\n")
		if _, err := p.Output.Write(p.lines.Buf); err != nil {
			return err
		}
		p.lines.Reset()
	}
	return p.OnBatch(cursor)
}
