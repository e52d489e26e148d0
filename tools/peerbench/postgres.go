package main

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

const sqlStateDeadlock = "40P01"

// postgresDatabase sends each transaction as prepared statements in one round trip, which the server commits
// implicitly. An attempt thus has no state, and the database is its own session.
type postgresDatabase struct{ pool *pgxpool.Pool }

func connectPostgres(ctx context.Context, url string) (database, error) {
	pool, err := pgxpool.New(ctx, url)
	if err != nil {
		return nil, err
	}
	_, err = pool.Exec(ctx, `CREATE TABLE IF NOT EXISTS edgechase_balances
		(key text COLLATE "C" PRIMARY KEY, balance bigint NOT NULL, document bytea) WITH (fillfactor = 70)`)
	return postgresDatabase{pool}, err
}

func (postgresDatabase) GetName() string { return "postgres" }

func (d postgresDatabase) readBalances(ctx context.Context, keys []string) (map[string]int64, error) {
	query, arguments := `SELECT key, balance FROM edgechase_balances`, []any{}
	if keys != nil {
		query, arguments = query+` WHERE key = ANY($1)`, []any{keys}
	}
	var key string
	var balance int64
	balances := map[string]int64{}
	rows, _ := d.pool.Query(ctx, query, arguments...) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&key, &balance}, func() error {
		balances[key] = balance
		return nil
	})
	return balances, err
}

func (d postgresDatabase) insertRows(ctx context.Context, keys []string) error {
	_, err := d.pool.Exec(ctx, `INSERT INTO edgechase_balances SELECT unnest($1::text[]), 0 ON CONFLICT DO NOTHING`, keys)
	return err
}

func (d postgresDatabase) newSession() session { return d }

func (postgresDatabase) lockRow(context.Context, string, model.Mode) (balance int64, isDeferred bool, err error) {
	return 0, true, nil
}

func (d postgresDatabase) commitAccesses(ctx context.Context, accesses []access) error {
	var batch pgx.Batch
	for _, row := range accesses {
		if row.mode == model.Shared {
			batch.Queue(`SELECT balance FROM edgechase_balances WHERE key = $1 FOR SHARE`, row.key)
		} else {
			batch.Queue(`UPDATE edgechase_balances SET balance = balance + $2, document = coalesce($3, document) WHERE key = $1`,
				row.key, row.getDelta(), row.document)
		}
	}
	err := d.pool.SendBatch(ctx, &batch).Close()
	if serverErr, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverErr.Code == sqlStateDeadlock {
		return addOutcome(err, client.ErrDeadlock)
	}
	return addOutcome(err, client.ErrOutcomeUnknown)
}

func (postgresDatabase) rollBack(context.Context) {}
