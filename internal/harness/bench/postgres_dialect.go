package bench

import "github.com/edgechase/edgechase/internal/base/model"

// sqlDialect has the statements that differ between servers with PostgreSQL's protocol.
type sqlDialect struct {
	createTable string
	// readSettings returns the version, the deadlock timeout and the number of free connections.
	readSettings string
	lockRow      map[model.Mode]string
}

var postgresDialect = sqlDialect{
	// The advisory lock serializes processes that create the table at the same time.
	createTable: `SELECT pg_advisory_xact_lock(hashtext('edgechase_bench'));
		CREATE TABLE IF NOT EXISTS edgechase_bench (key bytea PRIMARY KEY, value bytea) WITH (fillfactor = 70)`,
	readSettings: `SELECT current_setting('server_version'), current_setting('deadlock_timeout'),
		current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
		- (SELECT count(*) FROM pg_stat_activity WHERE datid IS NOT NULL)`,
	lockRow: map[model.Mode]string{
		model.Shared:    `SELECT value FROM edgechase_bench WHERE key = $1 FOR SHARE`,
		model.Exclusive: `SELECT value FROM edgechase_bench WHERE key = $1 FOR NO KEY UPDATE`,
	},
}

// cockroachDialect locks by writing, because CockroachDB 19.2 accepts FOR UPDATE without taking a lock.
// Its reads are validated at commit instead of locked, and it has no deadlock timeout or connection limit.
// Both statements return NULL for a missing row, because a transaction would not see one that insertPool creates.
var cockroachDialect = sqlDialect{
	createTable:  `CREATE TABLE IF NOT EXISTS edgechase_bench (key bytea PRIMARY KEY, value bytea)`,
	readSettings: `SELECT version(), 'none', 400`,
	lockRow: map[model.Mode]string{
		model.Shared: `SELECT (SELECT value FROM edgechase_bench WHERE key = $1)`,
		model.Exclusive: `INSERT INTO edgechase_bench (key) VALUES ($1)
			ON CONFLICT (key) DO UPDATE SET value = edgechase_bench.value RETURNING value`,
	},
}
