package main

import (
	"context"
	"errors"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// mongoSession takes no shared locks, because MongoDB has none: they are plain reads, and the pipelined form omits them.
type mongoSession struct {
	database mongoDatabase
	// transaction is nil until a statement needs one.
	transaction *mongo.Session
}

// enterTransaction returns the context for a statement of the transaction.
func (s *mongoSession) enterTransaction(ctx context.Context) (_ context.Context, err error) {
	if s.transaction == nil {
		if s.transaction, err = s.database.collection.Database().Client().StartSession(); err == nil {
			err = s.transaction.StartTransaction()
		}
	}
	return mongo.NewSessionContext(ctx, s.transaction), addOutcome(err, client.ErrUnavailable)
}

func (s *mongoSession) lockRow(ctx context.Context, key string, mode model.Mode) (balance int64, isDeferred bool, err error) {
	if s.database.form == formPipelined {
		return 0, true, nil
	}
	if ctx, err = s.enterTransaction(ctx); err != nil {
		return 0, false, err
	}
	var found mongoRow
	if mode == model.Exclusive && s.database.form == formInteractive {
		// Only a statement that changes a document locks it.
		err = s.database.collection.FindOneAndUpdate(ctx, makeFilter(key), bson.M{"$inc": bson.M{"locks": 1}}).Decode(&found)
	} else {
		err = s.database.collection.FindOne(ctx, makeFilter(key)).Decode(&found)
	}
	return found.Balance, false, classifyMongoError(err, client.ErrUnavailable)
}

func (s *mongoSession) commitAccesses(ctx context.Context, accesses []access) (err error) {
	updates := s.makeUpdates(accesses)
	if s.transaction == nil && len(updates) == 1 {
		// The update of one document is atomic without a transaction, and the server retries its conflicts.
		_, err = s.database.collection.BulkWrite(ctx, updates)
		return addOutcome(err, client.ErrOutcomeUnknown)
	}
	if ctx, err = s.enterTransaction(ctx); err != nil {
		return err
	}
	if len(updates) > 0 {
		if _, err := s.database.collection.BulkWrite(ctx, updates, options.BulkWrite().SetOrdered(false)); err != nil {
			return classifyMongoError(err, client.ErrUnavailable)
		}
	}
	if err = s.transaction.CommitTransaction(ctx); err == nil {
		s.transaction.EndSession(ctx)
	}
	return classifyMongoError(err, client.ErrOutcomeUnknown)
}

func (s *mongoSession) makeUpdates(accesses []access) (updates []mongo.WriteModel) {
	for _, row := range accesses {
		if row.getDelta() == 0 && row.document == nil {
			continue
		}
		update, fields := bson.M{}, bson.M{}
		if s.database.form == formPipelined {
			update["$inc"] = bson.M{"balance": row.getDelta()}
		} else {
			fields["balance"] = row.newBalance
		}
		if row.document != nil {
			fields["document"] = row.document
		}
		if len(fields) > 0 {
			update["$set"] = fields
		}
		updates = append(updates, mongo.NewUpdateOneModel().SetFilter(makeFilter(row.key)).SetUpdate(update))
	}
	return updates
}

func (s *mongoSession) rollBack(ctx context.Context) {
	if s.transaction != nil {
		s.transaction.EndSession(ctx)
	}
}

// classifyMongoError reports a write conflict as LOCK_TIMEOUT: it is a wait with a timeout of zero,
// and bench retries it after the same backoff as a deadlock.
func classifyMongoError(err, defaultOutcome error) error {
	if labeled, hasLabels := errors.AsType[mongo.LabeledError](err); hasLabels && labeled.HasErrorLabel("TransientTransactionError") {
		return addOutcome(err, client.ErrLockTimeout)
	}
	return addOutcome(err, defaultOutcome)
}
