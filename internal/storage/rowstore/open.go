package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// lostMarkerFile means that this store replaces a lost one, so a shard without metadata may once have had rows.
	lostMarkerFile = "LOST"
	// commitNumberFile holds the number of a durable commit. It tells a damaged manifest
	// from one with a torn final write. It is not synced, because it may lag.
	commitNumberFile  = "COMMITTED"
	commitNumberBytes = 8
)

// storedTable is an SSTable that the manifest lists.
type storedTable struct {
	name                  string
	firstShard, lastShard model.ShardID
	keyVersion            byte
}

func (s *Store) openDatabase() error {
	if err := s.removeUnneededFiles(); err != nil {
		return err
	}
	manifest, err := s.repairManifest()
	if err != nil {
		return err
	}
	if manifest != nil {
		err = s.prepareExistingDatabase(manifest.isComplete)
	} else if s.options.MustExist {
		err = s.directory.replaceFile(lostMarkerFile, nil)
	}
	if err != nil {
		return err
	}
	if err := s.values.adoptStoredFiles(func(shard model.ShardID) bool { return s.damage.getDamage(shard) == storage.DamageTotal }); err != nil {
		return err
	}
	s.lostShards.loadMarker(s.directory)
	if s.database, err = pebble.Open(s.options.Directory, s.pebbleOptions); err != nil {
		return err
	}
	if err := s.convertShards(); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// removeUnneededFiles empties the staging directory, and removes Pebble's settings and its unused
// write-ahead log. Pebble writes both at each start, but refuses to open intact data if they are damaged.
func (s *Store) removeUnneededFiles() error {
	fileSystem := s.directory.fileSystem
	if err := errors.Join(fileSystem.RemoveAll(s.stagingDirectory), fileSystem.MkdirAll(s.stagingDirectory, 0o700),
		s.directory.syncParent()); err != nil {
		return err
	}
	names, err := fileSystem.List(s.options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") || strings.HasSuffix(name, ".log") {
			err = errors.Join(err, fileSystem.Remove(s.directory.getPath(name)))
		}
	}
	return err
}

// prepareExistingDatabase inspects the database read-only. A writable one deletes
// every table that its manifest does not list, although the manifest may be what is damaged.
func (s *Store) prepareExistingDatabase(isManifestComplete bool) error {
	options := s.makeMaintenanceOptions()
	options.ReadOnly = true
	database, err := pebble.Open(s.options.Directory, options)
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	tables := listStoredTables(database)
	if err := errors.Join(s.loadMetadata(database, tables), database.Close()); err != nil {
		return err
	}
	if !isManifestComplete {
		if err := s.checkTornManifest(tables); err != nil {
			return err
		}
	}
	for _, table := range tables {
		// An empty file fails each read like a missing one, but Pebble can list and compact the other tables.
		if !s.directory.hasFile(table.name) {
			err = errors.Join(err, s.directory.replaceFile(table.name, nil))
		}
	}
	if err != nil {
		return err
	}
	return s.splitTables(tables)
}

// listStoredTables works with missing files, unlike listTables, but only while the database cannot change.
func listStoredTables(database *pebble.DB) (tables []storedTable) {
	for _, level := range database.DebugCurrentVersion().Levels {
		for table := range level.All() {
			tables = append(tables, storedTable{
				name:       formatTableName(uint64(table.TableBacking.DiskFileNum)),
				keyVersion: table.Largest().UserKey[0],
				firstShard: parseShard(table.Smallest().UserKey),
				lastShard:  parseShard(table.Largest().UserKey),
			})
		}
	}
	return tables
}

// loadMetadata reads the metadata of all shards, so that OpenReplica needs no I/O.
func (s *Store) loadMetadata(database *pebble.DB, tables []storedTable) error {
	shards := map[model.ShardID]bool{}
	for _, table := range tables {
		if table.keyVersion != formatVersion {
			return fmt.Errorf("table %s has format version %d, expected %d", table.name, table.keyVersion, formatVersion)
		}
		for shard := table.firstShard; shard <= table.lastShard; shard++ {
			shards[shard] = true
		}
	}
	for shard := range shards {
		if err := s.loadShardMetadata(database, shard); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) loadShardMetadata(database *pebble.DB, shard model.ShardID) error {
	value, err := s.readMetadata(database, shard)
	if err != nil || !value.Exists {
		return err
	}
	stored, err := parseShardMetadata(shard, value.Data)
	if err != nil {
		return err
	}
	s.metadata[shard], s.lastCommitNumber = stored.replica, max(s.lastCommitNumber, stored.commitNumber)
	s.values.addFiles(stored.valueFiles...)
	s.getShardValues(shard).sweep = stored.sweep
	if s.needsConversion(stored) {
		s.values.unconverted.Store(shard, stored)
	}
	// Earlier releases kept the second copy in this file. It is never read, because nothing ties it to the tables.
	return s.removeStagedFiles([]string{s.directory.getPath(fmt.Sprintf("%d.metadata", shard))})
}

// checkTornManifest returns an error unless the invalid end of the manifest is a write that never took effect.
func (s *Store) checkTornManifest(tables []storedTable) error {
	for _, table := range tables {
		if !s.directory.hasFile(table.name) {
			return fmt.Errorf("%w: the manifest is incomplete, and lists the missing table %s", storage.ErrCorrupt, table.name)
		}
	}
	content, err := s.directory.readFile(commitNumberFile)
	if len(content) == commitNumberBytes && binary.LittleEndian.Uint64(content) > s.lastCommitNumber {
		return fmt.Errorf("%w: the manifest ends at commit %d, expected at least %d",
			storage.ErrCorrupt, s.lastCommitNumber, binary.LittleEndian.Uint64(content))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func encodeCommitNumber(number uint64) []byte { return binary.LittleEndian.AppendUint64(nil, number) }

func (s *Store) saveCommitNumber(number uint64) error {
	return s.monitor.RetryWhileFull(func() error {
		file, err := s.directory.fileSystem.OpenReadWrite(s.directory.getPath(commitNumberFile), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(encodeCommitNumber(number), 0)
		return errors.Join(err, file.Close())
	})
}
