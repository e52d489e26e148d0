package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// connectionTimeout ends an attempt that gets no connection as OVERLOADED. Without it, a
// barrier with more parties than there are connections would never open.
const connectionTimeout = 10 * time.Second

const (
	insertRowSQL      = `INSERT INTO edgechase_bench (key) VALUES ($1) ON CONFLICT DO NOTHING`
	updateRowSQL      = `UPDATE edgechase_bench SET value = $2 WHERE key = $1`
	setLockTimeoutSQL = `SELECT set_config('lock_timeout', $1, true)`

	sqlStateSerializationFailure = "40001"
	sqlStateDeadlock             = "40P01"
	sqlStateLockNotAvailable     = "55P03"
)

// postgresTxn makes one round trip per row lock and one per commit, as the edgechase client does.
type postgresTxn struct {
	target      *postgresTarget
	connection  *pgxpool.Conn
	lockTimeout time.Duration
}

func (t *postgresTxn) lockRows(ctx context.Context, keys []string, mode model.Mode, limit lockLimit) ([]client.Row, error) {
	rows := make([]client.Row, 0, len(keys))
	for len(rows) < len(keys) {
		key := []byte(keys[len(rows)])
		value, isFound, err := t.lockRow(ctx, key, mode, limit)
		if isFound {
			rows = append(rows, client.Row{Value: value, Exists: value != nil})
		} else if err == nil {
			_, err = t.target.insertPool.Exec(ctx, insertRowSQL, key)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", classifyLockError(ctx, limit, err), err)
		}
	}
	return rows, nil
}

func (t *postgresTxn) lockRow(ctx context.Context, key []byte, mode model.Mode, limit lockLimit) (value []byte, isFound bool, err error) {
	var batch pgx.Batch
	if t.connection == nil {
		acquireContext, cancel := context.WithTimeout(ctx, connectionTimeout)
		defer cancel()
		if t.connection, err = t.target.pool.Acquire(acquireContext); err != nil {
			return nil, false, err
		}
		batch.Queue("BEGIN ISOLATION LEVEL READ COMMITTED")
	}
	if limit.timeout != t.lockTimeout {
		t.lockTimeout = limit.timeout
		milliseconds := (limit.timeout + time.Millisecond - 1).Milliseconds()
		batch.Queue(setLockTimeoutSQL, strconv.FormatInt(milliseconds, 10))
	}
	query := t.target.dialect.lockRow[mode]
	if limit.noWait {
		query += " NOWAIT"
	}
	batch.Queue(query, key).Query(func(rows pgx.Rows) error {
		if isFound = rows.Next(); !isFound {
			return nil
		}
		return rows.Scan(&value)
	})
	err = t.connection.SendBatch(ctx, &batch).Close()
	return value, isFound, err
}

func getSQLState(err error) string {
	if serverErr, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return serverErr.Code
	}
	return ""
}

// classifyAbort returns nil unless the server aborted the transaction because of another one.
// CockroachDB has one code for victims and for failed read validations.
func classifyAbort(err error) error {
	switch sqlState := getSQLState(err); {
	case sqlState == sqlStateDeadlock,
		sqlState == sqlStateSerializationFailure && strings.Contains(err.Error(), "TransactionAbortedError"):
		return client.ErrDeadlock
	case sqlState == sqlStateSerializationFailure:
		return client.ErrLockLost
	default:
		return nil
	}
}

func classifyLockError(ctx context.Context, limit lockLimit, err error) error {
	if abortError := classifyAbort(err); abortError != nil {
		return abortError
	}
	switch sqlState := getSQLState(err); {
	case sqlState == sqlStateLockNotAvailable && limit.noWait:
		return client.ErrLockNotAvailable
	case sqlState == sqlStateLockNotAvailable:
		return client.ErrLockTimeout
	case ctx.Err() != nil:
		return client.ErrCanceled
	case errors.Is(err, context.DeadlineExceeded):
		return client.ErrOverloaded
	default:
		return client.ErrUnavailable
	}
}

func (t *postgresTxn) commitWrites(ctx context.Context, writes []client.Write) error {
	if t.connection == nil {
		return nil
	}
	var batch pgx.Batch
	for _, write := range writes {
		batch.Queue(updateRowSQL, []byte(write.Key), write.Row.Value)
	}
	batch.Queue("COMMIT")
	if err := t.connection.SendBatch(ctx, &batch).Close(); err != nil {
		return fmt.Errorf("%w: %w", cmp.Or(classifyAbort(err), client.ErrOutcomeUnknown), err)
	}
	t.releaseConnection()
	return nil
}

func (t *postgresTxn) rollBack(ctx context.Context) {
	if t.connection != nil {
		// If this fails, the pool closes the connection, which also rolls back.
		_, _ = t.connection.Exec(ctx, "ROLLBACK")
		t.releaseConnection()
	}
}

func (t *postgresTxn) releaseConnection() {
	t.connection.Release()
	t.connection, t.lockTimeout = nil, 0
}
