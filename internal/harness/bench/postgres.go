package bench

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/edgechase/edgechase/client"
)

// insertConnectionCount is the number of connections that create missing rows.
const insertConnectionCount = 8

// PostgresOptions select a PostgreSQL server as the target.
type PostgresOptions struct {
	URL string
	// Connections limits the open transactions. 0 takes all of the server's free connections.
	Connections uint16
}

// Validate reports a malformed URL.
func (o PostgresOptions) Validate() error {
	_, err := pgxpool.ParseConfig(o.URL)
	return err
}

// PostgresSummary describes the server, and how its connection limit capped the load.
type PostgresSummary struct {
	Version         string `json:"version"`
	DeadlockTimeout string `json:"deadlock_timeout"`
	Connections     int32  `json:"connections"`
	// ConnectionWaits counts the attempts that found every connection in use.
	ConnectionWaits int64 `json:"connection_waits"`
}

// postgresTarget runs each attempt on one connection, against the table edgechase_bench.
type postgresTarget struct {
	runContext context.Context
	// PostgreSQL cannot lock a missing row. insertPool creates it, with a NULL value and
	// outside the transaction, where the insert would act as an exclusive lock.
	pool, insertPool *pgxpool.Pool
	dialect          sqlDialect
	summary          PostgresSummary
}

func connectPostgres(ctx context.Context, options PostgresOptions) (target, error) {
	poolConfig, err := pgxpool.ParseConfig(options.URL)
	if err != nil {
		return nil, err
	}
	insertConfig := poolConfig.Copy()
	insertConfig.MaxConns = insertConnectionCount
	// The commit of the transaction that writes the row also flushes the insert.
	insertConfig.ConnConfig.RuntimeParams["synchronous_commit"] = "off"
	postgres := &postgresTarget{runContext: ctx}
	if postgres.insertPool, err = pgxpool.NewWithConfig(ctx, insertConfig); err != nil {
		return nil, err
	}
	if err := postgres.openPool(ctx, poolConfig, int32(options.Connections)); err != nil {
		postgres.close()
		return nil, fmt.Errorf("connect to PostgreSQL: %w", err)
	}
	return postgres, nil
}

// openPool creates the table and opens every connection, so that the load does not pay for them.
func (p *postgresTarget) openPool(ctx context.Context, poolConfig *pgxpool.Config, connectionCount int32) error {
	var version string
	if err := p.insertPool.QueryRow(ctx, "SELECT version()").Scan(&version); err != nil {
		return err
	}
	p.dialect = postgresDialect
	if strings.HasPrefix(version, "CockroachDB") {
		p.dialect = cockroachDialect
	}
	if _, err := p.insertPool.Exec(ctx, p.dialect.createTable); err != nil {
		return err
	}
	var freeCount int32
	err := p.insertPool.QueryRow(ctx, p.dialect.readSettings).Scan(&p.summary.Version, &p.summary.DeadlockTimeout, &freeCount)
	if err != nil {
		return err
	}
	poolConfig.MaxConns = cmp.Or(connectionCount, max(freeCount-insertConnectionCount, 1))
	p.summary.Connections = poolConfig.MaxConns
	if p.pool, err = pgxpool.NewWithConfig(ctx, poolConfig); err != nil {
		return err
	}
	for range poolConfig.MaxConns {
		connection, err := p.pool.Acquire(ctx)
		if err != nil {
			return err
		}
		defer connection.Release()
	}
	return nil
}

func (p *postgresTarget) newTxnFactory(post func(func())) (txnFactory, error) {
	return func(handler client.ResultHandler) targetTxn {
		return &goroutineTxn{runContext: p.runContext, post: post, handler: handler, calls: &postgresTxn{target: p}}
	}, nil
}

func (p *postgresTarget) addToSummary(summary *Summary) {
	// Each acquisition in openPool found the pool empty too.
	stats := p.pool.Stat()
	p.summary.ConnectionWaits = stats.EmptyAcquireCount() + stats.CanceledAcquireCount() - int64(p.summary.Connections)
	summary.Target, summary.Postgres = "postgres", &p.summary
	if p.summary.ConnectionWaits > 0 {
		summary.addWarning("concurrency was capped: %d attempts waited for one of %d connections", p.summary.ConnectionWaits, p.summary.Connections)
	}
}

func (p *postgresTarget) close() {
	if p.pool != nil {
		p.pool.Close()
	}
	p.insertPool.Close()
}
