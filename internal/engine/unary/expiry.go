package unary

import (
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/requestrecord"
	"github.com/edgechase/edgechase/internal/storage"
)

// ExpiryClass is the class and the label of the transactions that delete records.
const ExpiryClass = "request expiry"

const (
	// passesPerRetention trades reads for space: a record is read that often, and outlives the retention by up to its inverse.
	passesPerRetention = 4
	// maxFirstDelay lets a node that restarts often make passes too.
	maxFirstDelay = 10 * time.Minute
	// pausePerPage, as a multiple of the time that a page took, leaves most of the loop and the disk to other work.
	pausePerPage      = 2
	expiryLockTimeout = time.Second
)

// expiryPageLimit also bounds one deleting transaction.
var expiryPageLimit = storage.PageLimit{RowCount: 256, ByteCount: 512 << 10}

// Shards is the replicas of one event loop.
type Shards interface {
	GetServingShards() []model.ShardID
	// ReadRequestRecords passes done an empty page if the records cannot be read.
	ReadRequestRecords(shard model.ShardID, startKey []byte, limit storage.PageLimit, done func(storage.RowPage))
}

// expirer deletes the expired records of the shards that its loop leads. It finds them without locks, so each deletion expects
// the value that was found: the record may have been deleted and written again since. What fails is left to the next pass.
type expirer struct {
	context   *loop.Context
	runner    *Runner
	shards    Shards
	retention time.Duration

	passStartTime time.Duration
	// remainingShards starts with the one that the pass is reading.
	remainingShards []model.ShardID
}

func startExpirer(r *Runner, shards Shards, retention time.Duration) {
	e := &expirer{context: r.context, runner: r, shards: shards, retention: retention}
	e.context.Schedule(min(retention/passesPerRetention, maxFirstDelay), e.startPass)
}

func (e *expirer) startPass() {
	e.passStartTime, e.remainingShards = e.context.Now(), e.shards.GetServingShards()
	e.readPage(nil)
}

func (e *expirer) readPage(startKey []byte) {
	startTime := e.context.Now()
	if len(e.remainingShards) == 0 {
		e.context.Schedule(max(e.passStartTime+e.retention/passesPerRetention-startTime, 0), e.startPass)
		return
	}
	e.shards.ReadRequestRecords(e.remainingShards[0], startKey, expiryPageLimit, func(page storage.RowPage) {
		if !page.HasMore {
			e.remainingShards = e.remainingShards[1:]
		}
		e.deleteExpired(page.Rows, func(Result) {
			e.context.Schedule(pausePerPage*(e.context.Now()-startTime), func() { e.readPage(page.NextKey) })
		})
	})
}

func (e *expirer) deleteExpired(records model.RowList, done func(Result)) {
	retention := seededbug.SelectValue(seededbug.EarlyRecordExpiry, e.retention, 0)
	var steps []*pb.Step
	for key, value := range records.ListRows {
		if requestrecord.DecodeTime(value)+model.Timestamp(retention) < e.context.GetAgreedTime() {
			steps = append(steps,
				&pb.Step{Kind: pb.StepKind_STEP_KIND_EXPECT, Key: key, Value: value}, &pb.Step{Kind: pb.StepKind_STEP_KIND_DELETE, Key: key})
		}
	}
	if steps == nil {
		done(Result{})
		return
	}
	e.runner.StartCall(&Call{Done: done, Request: Request{call: &pb.Call{
		Operation: pb.Operation_OPERATION_COMMIT_STEPS, Begin: true, Steps: steps,
		Label: ExpiryClass, Class: ExpiryClass, TimeoutUs: uint64(expiryLockTimeout.Microseconds()),
	}}})
}
