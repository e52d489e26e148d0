package main

import (
	"context"
	"errors"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/edgechase/edgechase/internal/base/model"
)

// A document's _id is a digit, its key's shard modulo 10, and then the key. A cluster of 2, 5 or 10 shards
// that splits the collection at the digits thus keeps the rows of one tag together.
const idPrefixCount = 10

func makeID(key string) string { return fmt.Sprint(int(model.FindShard(key, idPrefixCount)), key) }

func makeFilter(key string) bson.M { return bson.M{"_id": makeID(key)} }

type mongoRow struct {
	ID      string `bson:"_id"`
	Balance int64  `bson:"balance"`
}

// mongoDatabase is the collection edgechase.balances.
type mongoDatabase struct {
	collection *mongo.Collection
	form       string
}

// connectMongo acknowledges a write once a majority has synced it, as edgechase does.
func connectMongo(url, form string) (database, error) {
	concern := &writeconcern.WriteConcern{W: writeconcern.WCMajority, Journal: new(true)}
	connected, err := mongo.Connect(options.Client().ApplyURI(url).SetWriteConcern(concern))
	if err != nil {
		return nil, err
	}
	return mongoDatabase{collection: connected.Database("edgechase").Collection("balances"), form: form}, nil
}

func (mongoDatabase) GetName() string { return "mongodb" }

func (d mongoDatabase) readBalances(ctx context.Context, keys []string) (map[string]int64, error) {
	filter := bson.M{}
	if keys != nil {
		var ids []string
		for _, key := range keys {
			ids = append(ids, makeID(key))
		}
		filter["_id"] = bson.M{"$in": ids}
	}
	cursor, err := d.collection.Find(ctx, filter, options.Find().SetProjection(bson.M{"balance": 1}))
	if err != nil {
		return nil, err
	}
	var documents []mongoRow
	err = cursor.All(ctx, &documents)
	balances := map[string]int64{}
	for _, found := range documents {
		balances[found.ID[1:]] = found.Balance
	}
	return balances, err
}

func (d mongoDatabase) insertRows(ctx context.Context, keys []string) error {
	var documents []mongoRow
	for _, key := range keys {
		documents = append(documents, mongoRow{ID: makeID(key)})
	}
	if _, err := d.collection.InsertMany(ctx, documents, options.InsertMany().SetOrdered(false)); !mongo.IsDuplicateKeyError(err) {
		return err
	}
	return nil
}

func (d mongoDatabase) newSession() session { return &mongoSession{database: d} }

func runAdminCommand(ctx context.Context, url, commandJSON string) error {
	var command bson.D
	if err := bson.UnmarshalExtJSON([]byte(commandJSON), false, &command); err != nil {
		return fmt.Errorf("command %q: %w", commandJSON, err)
	}
	connected, err := mongo.Connect(options.Client().ApplyURI(url))
	if err != nil {
		return err
	}
	return errors.Join(connected.Database("admin").RunCommand(ctx, command).Err(), connected.Disconnect(ctx))
}
