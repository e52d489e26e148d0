package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/node"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/rowstore"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// injectLatentDamage restarts all nodes, each with a damaged manifest and damaged tables and value files of other shards than its peers.
func (i *injector) injectLatentDamage(ctx context.Context, fault plannedFault) error {
	return i.injectRestart(ctx, fault, func() (err error) {
		for index, id := range shuffleCopy(fault.random, fault.nodes) {
			directory := filepath.Join(i.cluster.GetNodeDirectory(id), node.RowsDirectoryName)
			isSelected := func(shard model.ShardID) bool { return int(shard)%len(fault.nodes) == index }
			err = errors.Join(err, damageRowStore(directory, isSelected, fault.random))
		}
		return err
	})
}

func damageRowStore(directory string, isSelected func(model.ShardID) bool, random *rand.Rand) error {
	manifests, manifestError := filepath.Glob(filepath.Join(directory, "MANIFEST-*"))
	tables, tableError := filepath.Glob(filepath.Join(directory, "*.sst"))
	tables = slices.DeleteFunc(tables, func(path string) bool {
		shard, err := rowstore.ReadTableShard(path) // fails for the output of an interrupted compaction
		return err != nil || !isSelected(shard)
	})
	valueFiles, valueError := filepath.Glob(filepath.Join(directory, "*.values"))
	valueFiles = slices.DeleteFunc(valueFiles, func(path string) bool {
		info, isValid := valuefile.ParseName(filepath.Base(path))
		return !isValid || !isSelected(info.Shard)
	})
	return errors.Join(manifestError, tableError, valueError,
		corruptRandomFiles(manifests, random), corruptRandomFiles(tables, random), corruptRandomFiles(valueFiles, random))
}

// waitUntilRepaired waits until every node has scrubbed its rows and has no damaged replica.
func (i *injector) waitUntilRepaired(ctx context.Context) error {
	startTime := time.Now()
	for _, id := range i.cluster.ListNodeIDs() {
		if err := i.waitUntilNodeRepaired(ctx, id, startTime); err != nil {
			return fmt.Errorf("node %d has not scrubbed and repaired its rows: %w", id, err)
		}
	}
	return nil
}

// waitUntilNodeRepaired allows recoveryTimeout beyond the time that the scrub's rate limit requires for the node's rows.
func (i *injector) waitUntilNodeRepaired(ctx context.Context, id model.NodeID, startTime time.Time) error {
	var isScrubbed, isRepaired bool
	timeout := recoveryTimeout
	err := pollUntil(ctx, func() bool {
		// A status is not one instant, so the end of the scrub counts from the next one.
		status, err := i.adminClient.GetNodeStatus(ctx, id)
		isRepaired = isScrubbed && err == nil && status.Replication.DamagedReplicas == 0
		isScrubbed = err == nil && status.Rows.ScrubCount > 0
		timeout = max(timeout, recoveryTimeout+time.Duration(status.Rows.DiskBytes/diskio.ScrubBytesPerSecond)*time.Second)
		return isRepaired || time.Since(startTime) > timeout
	})
	if err == nil && !isRepaired {
		return fmt.Errorf("timeout of %v exceeded", timeout)
	}
	return err
}
