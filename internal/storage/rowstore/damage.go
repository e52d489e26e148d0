package rowstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// damageRegistry holds the known damage of each shard. It is safe for concurrent use. It is not durable:
// damage that persists is found again after a restart, and a file that an operator has restored is used again.
type damageRegistry struct {
	logger  *slog.Logger
	monitor *diskio.Monitor
	// mutex is never held during I/O, because event loops take it.
	mutex  sync.Mutex
	shards map[model.ShardID]storage.Damage
}

func (d *damageRegistry) getDamage(shard model.ShardID) storage.Damage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.shards[shard]
}

func (d *damageRegistry) raiseDamage(shard model.ShardID, damage storage.Damage, cause error) {
	d.mutex.Lock()
	previous := d.shards[shard]
	d.shards[shard] = max(previous, damage)
	d.mutex.Unlock()
	if damage > previous {
		d.monitor.CountDamage()
		d.logger.Error("cannot read stored rows", "shard", shard, "error", cause.Error())
	}
}

func (d *damageRegistry) clearDamage(shard model.ShardID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.shards, shard)
}

func (r *replica) GetDamage() storage.Damage { return r.store.damage.getDamage(r.shard) }

// isDamageError reports whether an error of Pebble is about stored data, and not about a write or an exhausted limit.
// Pebble does not mark every malformed file as corrupt, so all errors that come from no system call count.
func isDamageError(err error) bool {
	return err != nil && (pebble.IsCorruptionError(err) || !errors.As(err, new(syscall.Errno)))
}

// classifyReadError records damage to shard, and returns err as either the error of the read or one that must stop the node.
func (s *Store) classifyReadError(shard model.ShardID, err error) (readError, fatalError error) {
	if !isDamageError(err) {
		return nil, err
	}
	s.damage.raiseDamage(shard, storage.DamagePartial, err)
	return fmt.Errorf("%w: shard %d: %w", storage.ErrCorrupt, shard, err), nil
}

// reportTableDamage ignores a table that a compaction or an import has removed since it was read.
func (s *Store) reportTableDamage(shard model.ShardID, path string, cause error) (isLive bool) {
	bounds := getShardRange(shard)
	isLive = slices.ContainsFunc(s.listTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End)),
		func(table pebble.SSTableInfo) bool { return s.getTablePath(&table) == path })
	if isLive {
		s.damage.raiseDamage(shard, storage.DamagePartial, fmt.Errorf("%s: %w", path, cause))
	}
	return isLive
}
