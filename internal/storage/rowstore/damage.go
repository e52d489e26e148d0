package rowstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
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
	shards map[model.ShardID]shardDamage
	// importCount covers all shards, so that a read needs no lock to find its readSource.
	importCount atomic.Uint64
}

type shardDamage struct {
	damage storage.Damage
	// importNumber is damageRegistry.importCount after the shard's last import.
	importNumber uint64
}

// readSource identifies the files of a shard between two imports. A read can outlast them, and must not mark their successors as damaged.
type readSource struct {
	registry    *damageRegistry
	shard       model.ShardID
	importCount uint64
}

// getSource must precede the read, and the opening of its view.
func (d *damageRegistry) getSource(shard model.ShardID) readSource {
	return readSource{d, shard, d.importCount.Load()}
}

func (d *damageRegistry) getDamage(shard model.ShardID) storage.Damage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.shards[shard].damage
}

func (s readSource) raiseDamage(damage storage.Damage, cause error) {
	d := s.registry
	d.mutex.Lock()
	known := d.shards[s.shard]
	isRaised := damage > known.damage && s.importCount >= known.importNumber
	if isRaised {
		d.shards[s.shard] = shardDamage{damage, known.importNumber}
	}
	d.mutex.Unlock()
	if isRaised {
		d.monitor.CountDamage()
		d.logger.Error("cannot read stored rows", "shard", s.shard, "error", cause.Error())
	}
}

// recordImport clears the damage of shard. Its replaced tables and value files must no longer be listed.
func (d *damageRegistry) recordImport(shard model.ShardID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.shards[shard] = shardDamage{importNumber: d.importCount.Add(1)}
}

func (r *replica) GetDamage() storage.Damage { return r.store.damage.getDamage(r.shard) }

// isDamageError reports whether an error of Pebble is about stored data, and not about a write or an exhausted limit.
// Pebble does not mark every malformed file as corrupt, so all errors that come from no system call count.
func isDamageError(err error) bool {
	return err != nil && (pebble.IsCorruptionError(err) || !errors.As(err, new(syscall.Errno)))
}

// classifyError records damage, and returns err as either the error of the read or one that must stop the node.
func (s readSource) classifyError(err error) (readError, fatalError error) {
	if !isDamageError(err) {
		return nil, err
	}
	s.raiseDamage(storage.DamagePartial, err)
	return fmt.Errorf("%w: shard %d: %w", storage.ErrCorrupt, s.shard, err), nil
}

// classifyReadError is classifyError for the reads of a checkpoint or a conversion, which no import can overlap.
func (s *Store) classifyReadError(shard model.ShardID, err error) (readError, fatalError error) {
	return s.damage.getSource(shard).classifyError(err)
}

// reportTableDamage ignores a table that a compaction or an import has removed since it was read.
func (s *Store) reportTableDamage(shard model.ShardID, path string, cause error) (isLive bool) {
	source, bounds := s.damage.getSource(shard), getShardRange(shard)
	isLive = slices.ContainsFunc(s.listTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End)),
		func(table pebble.SSTableInfo) bool { return s.getTablePath(&table) == path })
	if isLive {
		source.raiseDamage(storage.DamagePartial, fmt.Errorf("%s: %w", path, cause))
	}
	return isLive
}
