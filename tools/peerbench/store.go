package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/harness/document"
)

// database is a table of integer balances, each with an optional document.
type database interface {
	GetName() string
	// readBalances runs outside a transaction. If keys is nil, it reads all rows.
	readBalances(ctx context.Context, keys []string) (map[string]int64, error)
	// insertRows creates those of keys that are missing, with a balance of 0.
	insertRows(ctx context.Context, keys []string) error
	newSession() session
}

// session is one attempt. Its errors carry the outcome codes of package client.
type session interface {
	// lockRow returns isDeferred, and no balance, if commitAccesses takes the lock instead.
	lockRow(ctx context.Context, key string, mode model.Mode) (balance int64, isDeferred bool, err error)
	commitAccesses(ctx context.Context, accesses []access) error
	rollBack(ctx context.Context)
}

// access is an attempt's use of one row. After a deferred lock, only the difference of the balances is meaningful.
type access struct {
	key                    string
	mode                   model.Mode
	oldBalance, newBalance int64
	// document replaces the row's document, unless it is nil. The final read checks only the balance.
	document []byte
}

func (a access) getDelta() int64 { return a.newBalance - a.oldBalance }

// store is the bench.ExternalStore of a database.
type store struct {
	database
	// initialBalances is read-only, and answers deferred locks. bench expects each row to end at
	// the first value that it saw plus the committed deltas, so any other answer would fail its final read.
	initialBalances map[string]int64
	// insertedKeys is the set of the other rows that are known to exist.
	insertedKeys sync.Map
}

func openStore(ctx context.Context, connected database) (bench.ExternalStore, error) {
	balances, err := connected.readBalances(ctx, nil)
	if err != nil {
		return nil, fmt.Errorf("read the initial balances: %w", err)
	}
	return &store{database: connected, initialBalances: balances}, nil
}

func (s *store) NewTxn(isFinalRead bool) bench.ExternalTxn {
	if isFinalRead {
		return finalRead{s.database}
	}
	return &transaction{store: s, session: s.newSession()}
}

// insertMissingRows lets the measured statements be plain updates, which cost less than upserts.
func (s *store) insertMissingRows(ctx context.Context, keys []string) error {
	missingKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, isInitial := s.initialBalances[key]
		_, isInserted := s.insertedKeys.Load(key)
		return isInitial || isInserted
	})
	if len(missingKeys) == 0 {
		return nil
	}
	if err := s.insertRows(ctx, missingKeys); err != nil {
		return addOutcome(err, client.ErrUnavailable)
	}
	for _, key := range missingKeys {
		s.insertedKeys.Store(key, nil)
	}
	return nil
}

// transaction collects the accesses of one attempt, in lock order.
type transaction struct {
	store    *store
	session  session
	accesses []access
}

func (t *transaction) LockRows(ctx context.Context, keys []string, mode model.Mode) (rows []client.Row, err error) {
	if err := t.store.insertMissingRows(ctx, keys); err != nil {
		return nil, err
	}
	for _, key := range keys {
		balance, isDeferred, err := t.session.lockRow(ctx, key, mode)
		if err != nil {
			return nil, err
		}
		if isDeferred {
			balance = t.store.initialBalances[key]
		}
		if index := t.findAccess(key); index >= 0 {
			t.accesses[index].mode = max(t.accesses[index].mode, mode)
		} else {
			t.accesses = append(t.accesses, access{key: key, mode: mode, oldBalance: balance, newBalance: balance})
		}
		rows = append(rows, encodeRow(balance))
	}
	return rows, nil
}

func (t *transaction) findAccess(key string) int {
	return slices.IndexFunc(t.accesses, func(a access) bool { return a.key == key })
}

func (t *transaction) CommitWrites(ctx context.Context, writes []client.Write) error {
	var decoder document.Decoder
	for _, write := range writes {
		digits := decoder.Decode(write.Key, write.Row.Value)
		balance, err := strconv.ParseInt(string(digits), 10, 64)
		if err != nil {
			return addOutcome(err, client.ErrInvalidArgument)
		}
		row := &t.accesses[t.findAccess(write.Key)]
		row.newBalance = balance
		if len(digits) < len(write.Row.Value) {
			row.document = write.Row.Value
		}
	}
	return t.session.commitAccesses(ctx, t.accesses)
}

func (t *transaction) RollBack(ctx context.Context) { t.session.rollBack(ctx) }

// finalRead reads the stored balances. It needs no locks, because the load has ended.
type finalRead struct{ database database }

func (r finalRead) LockRows(ctx context.Context, keys []string, _ model.Mode) (rows []client.Row, err error) {
	balances, err := r.database.readBalances(ctx, keys)
	if err != nil {
		return nil, addOutcome(err, client.ErrUnavailable)
	}
	for _, key := range keys {
		rows = append(rows, encodeRow(balances[key]))
	}
	return rows, nil
}

func (finalRead) CommitWrites(context.Context, []client.Write) error { return nil }

func (finalRead) RollBack(context.Context) {}

func encodeRow(balance int64) client.Row {
	return client.Row{Value: strconv.AppendInt(nil, balance, 10), Exists: true}
}

// addOutcome makes err match outcome. It returns nil if err is nil.
func addOutcome(err, outcome error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", outcome, err)
}
