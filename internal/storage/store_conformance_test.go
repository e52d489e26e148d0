package storage_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// replicaModel is the expected content of a replica.
type replicaModel struct {
	rows, records map[string]string
	metadata      []byte
}

func (m replicaModel) clone() replicaModel {
	return replicaModel{rows: maps.Collect(maps.All(m.rows)), records: maps.Collect(maps.All(m.records)), metadata: m.metadata}
}

// replicaChecker applies random operations to a replica and to its model.
type replicaChecker struct {
	t                *testing.T
	loop             *storagetest.Loop
	random           *rand.Rand
	replica          storage.Replica
	current, durable replicaModel
	pendingCount     int
}

// generateKey returns keys that include the empty key, zero bytes, long common prefixes, and prefixes of other keys.
func (c *replicaChecker) generateKey(maxPartCount int) string {
	parts := []string{"\x00", "a", "\xff", "account/"}
	var key strings.Builder
	for range c.random.IntN(maxPartCount + 1) {
		key.WriteString(parts[c.random.IntN(len(parts))])
	}
	return key.String()
}

func (c *replicaChecker) generateValue() []byte {
	word := fmt.Appendf(nil, "%08x", c.random.Uint32())
	switch c.random.IntN(8) {
	case 0:
		return valuefile.Pointer{ValueBytes: c.random.IntN(1000)}.AppendTo(nil)
	case 1, 2:
		return bytes.Repeat(word, c.random.IntN(2<<c.random.IntN(11)))
	default:
		return bytes.Repeat(word, c.random.IntN(3))
	}
}

func (c *replicaChecker) applyRandomOperation() {
	key, start, end, value := c.generateKey(6), c.generateKey(3), c.generateKey(3), c.generateValue()
	switch choice := c.random.IntN(1000); {
	case choice < 300:
		c.current.rows[key] = string(value)
		c.replica.Write([]byte(key), model.Value{Data: value, Exists: true})
	case choice < 380:
		delete(c.current.rows, key)
		c.replica.Write([]byte(key), model.Value{})
	case choice < 500:
		c.current.records[start] = string(value)
		c.replica.PutRecord([]byte(start), value)
	case choice < 510:
		maps.DeleteFunc(c.current.records, func(key, _ string) bool { return start <= key && key < end })
		c.replica.DeleteRecords([]byte(start), []byte(end))
	case choice < 530:
		c.checkScan(start, end, c.random.IntN(30), c.random.IntN(2) == 0)
	case choice < 535:
		c.startCheckpoint()
	case choice < 600:
		c.writeDuringRead(key, value)
	default:
		c.checkRow(key)
	}
	clear(value)
}

func (c *replicaChecker) checkRow(key string) {
	expected, exists := c.current.rows[key]
	actual := c.loop.ReadRow(c.replica, key)
	require.Equal(c.t, exists, actual.Exists, "key %q", key)
	require.Equal(c.t, expected, string(actual.Data), "key %q", key)
}

// writeDuringRead lets later reads detect a stale value that the read left in a cache.
func (c *replicaChecker) writeDuringRead(key string, value []byte) {
	c.pendingCount++
	c.replica.Read(key, func(model.Value, error) { c.pendingCount-- })
	c.current.rows[key] = string(value)
	c.replica.Write([]byte(key), model.Value{Data: value, Exists: true})
}

func (c *replicaChecker) checkScan(start, end string, limit int, descending bool) {
	keys := slices.Sorted(maps.Keys(c.current.records))
	if descending {
		slices.Reverse(keys)
	}
	var expected, actual [][2]string
	for _, key := range keys {
		if start <= key && key < end && len(expected) < limit {
			expected = append(expected, [2]string{key, c.current.records[key]})
		}
	}
	c.pendingCount++
	c.replica.ScanRecords([]byte(start), []byte(end), limit, descending, func(records []storage.Record, err error) {
		require.NoError(c.t, err)
		c.pendingCount--
		for _, record := range records {
			actual = append(actual, [2]string{string(record.Key), string(record.Value)})
		}
		require.Equal(c.t, expected, actual, "range [%q, %q)", start, end)
	})
}

func (c *replicaChecker) startCheckpoint() {
	c.current.metadata = fmt.Append(nil, c.random.Uint64())
	c.durable = c.current.clone()
	c.pendingCount++
	c.replica.Checkpoint(c.current.metadata, func() { c.pendingCount-- })
}

// importFrom copies source while both replicas keep changing.
func (c *replicaChecker) importFrom(source *replicaChecker, shouldCommit bool) {
	export, exported, target := source.replica.OpenExport(), source.current.clone(), c.replica.OpenImport()
	for range 200 {
		source.applyRandomOperation()
		c.applyRandomOperation()
	}
	source.startCheckpoint()
	source.awaitPending()
	c.loop.CopyChunks(export, target)
	if !shouldCommit {
		target.Abort()
		return
	}
	c.startCheckpoint()
	exported.metadata = []byte("imported")
	c.loop.AwaitCallback(func(done func()) { storagetest.CommitImport(target, exported.metadata, done) })
	c.current, c.durable = exported, exported.clone()
}

func (c *replicaChecker) destroyReplica() {
	c.startCheckpoint()
	c.loop.AwaitCallback(c.replica.Destroy)
	c.current, c.durable = replicaModel{}.clone(), replicaModel{}
}

func (c *replicaChecker) awaitPending() {
	c.loop.RunUntil(func() bool { return c.pendingCount == 0 })
}

func TestStoreMatchesModel(t *testing.T) {
	runOnAllDisks(t, func(t *testing.T, disk testDisk, loop *storagetest.Loop) {
		random := rand.New(rand.NewPCG(3, 3))
		var checkers [3]replicaChecker
		for range 5 {
			store := disk.openStore()
			for shard := range checkers {
				durable := checkers[shard].durable
				replica, metadata := store.OpenReplica(model.ShardID(shard))
				require.Equal(t, durable.metadata, metadata)
				checkers[shard] = replicaChecker{t: t, loop: loop, random: random, replica: replica, current: durable.clone(), durable: durable}
			}
			for step := range 10_000 {
				switch checker := &checkers[random.IntN(len(checkers))]; step {
				case 1000, 3000, 9000:
					checker.importFrom(&checkers[random.IntN(len(checkers))], step != 1000)
				case 2000:
					checker.destroyReplica()
				default:
					checker.applyRandomOperation()
				}
			}
			for shard := range checkers {
				checkers[shard].awaitPending()
			}
			disk.restartNode()
		}
	})
}

func TestStoreTransfersLargestRows(t *testing.T) {
	runOnAllDisks(t, func(t *testing.T, disk testDisk, loop *storagetest.Loop) {
		const rowCount = byte(40)
		store := disk.openStore()
		source, _ := store.OpenReplica(0)
		for number := range rowCount {
			value := bytes.Repeat([]byte{number}, model.MaxValueBytes)
			source.Write(value[:model.MaxKeyBytes], model.Value{Data: value, Exists: true})
		}
		replica, _ := store.OpenReplica(1)
		target := replica.OpenImport()
		loop.CopyChunks(source.OpenExport(), target)
		loop.AwaitCallback(func(done func()) { storagetest.CommitImport(target, []byte("imported"), done) })

		disk.restartNode()
		replica, _ = disk.openStore().OpenReplica(1)
		for number := range rowCount {
			value := bytes.Repeat([]byte{number}, model.MaxValueBytes)
			require.True(t, bytes.Equal(value, loop.ReadRow(replica, string(value[:model.MaxKeyBytes])).Data), "row %d", number)
		}
	})
}

func TestStoreRejectsMalformedChunk(t *testing.T) {
	runOnAllDisks(t, func(t *testing.T, disk testDisk, loop *storagetest.Loop) {
		replica, _ := disk.openStore().OpenReplica(0)
		replica.OpenExport() // Neither an open export nor an open import may prevent Close.
		loop.AwaitCallback(func(done func()) {
			replica.OpenImport().WriteChunk([]byte("not a chunk"), func(err error) {
				require.ErrorContains(t, err, "malformed")
				done()
			})
		})
	})
}
