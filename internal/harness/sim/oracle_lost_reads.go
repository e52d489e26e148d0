package sim

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

// maxLossDistance is the bound of docs/commit.md on how often the loss of a staged commit passes to another shard.
const maxLossDistance = 6

// lostRead describes the longest path on which the loss of a staged commit has reached a reader.
type lostRead struct {
	// shard has the row that was read, and distance counts the changes of shard before it.
	shard    model.ShardID
	distance int
}

func (o *lockOracle) observeLostRead(record *eventlog.Record) {
	read := lostRead{shard: record.Shard}
	if cause, isReader := o.lostReaders[record.Holder]; isReader {
		if read.distance = cause.distance; cause.shard != read.shard {
			read.distance++
		}
	}
	if read.distance >= o.lostReaders[record.Txn].distance {
		o.lostReaders[record.Txn] = read
	}
	if read.distance > maxLossDistance {
		o.reportViolation(verify.P9, "the loss of a staged commit has passed %d times to another shard, and ends %s", read.distance, record.Txn)
	}
}

func (o *lockOracle) hasLostRead(txn model.TxnID) bool {
	_, exists := o.lostReaders[txn]
	return exists
}
