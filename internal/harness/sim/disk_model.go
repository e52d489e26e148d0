package sim

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	logRecordOverheadBytes = 24
	eventRecordBytes       = 40
)

// diskPlan is the parameters of one node's disk. A rate of 0 is unlimited.
type diskPlan struct {
	bytesPerSecond, operationsPerSecond int64
	sliceTime                           time.Duration
	// maxLogBytes is Limits.RaftLogMiB. The backlog of compactions may reach half of it.
	maxLogBytes int64
	// compactionPercent of the checkpointed bytes are written again.
	compactionPercent int64
}

// diskModel gives the operations of a memstore.Disk their duration, and derives storage.GetDebt from the bytes
// that remain to be written. Log syncs, event log syncs, row reads, checkpoints and compactions share one device.
type diskModel struct {
	diskPlan
	device                   diskDevice
	scheduler                diskScheduler
	checkpoints, compactions backgroundWriter
	reads                    diskReader

	// logEnd, submittedLogEnd and syncedLogEnd are offsets in the log that all shards share.
	logEnd, submittedLogEnd, syncedLogEnd int64
	entryOffsets                          [][]entryOffset // by shard, for the entries that are not truncated
	syncCallbacks                         []func()
	isSyncing                             bool
	lastSyncTime                          time.Duration
	replicas                              []*modeledReplica
}

type entryOffset struct {
	index  uint64
	offset int64
}

func newDiskModel(n *node, parameters diskPlan) *diskModel {
	m := &diskModel{diskPlan: parameters, entryOffsets: make([][]entryOffset, n.plan.shardCount)}
	m.device = diskDevice{node: n, bytesPerSecond: m.bytesPerSecond, operationsPerSecond: m.operationsPerSecond, sliceTime: m.sliceTime}
	m.scheduler = diskScheduler{device: &m.device, turns: slotQueue{slotCount: 1}}
	m.reads = newDiskReader(&m.scheduler)
	m.checkpoints = backgroundWriter{scheduler: &m.scheduler, class: diskshare.Checkpoint, normalBytes: storage.ComputeNormalBacklogBytes(m.maxLogBytes)}
	m.compactions = backgroundWriter{scheduler: &m.scheduler, class: diskshare.Compaction, normalBytes: m.maxLogBytes / 6}
	return m
}

// countEntriesBelow returns how many of the shard's entries have an index below index.
func (m *diskModel) countEntriesBelow(shard model.ShardID, index uint64) int {
	count, _ := slices.BinarySearchFunc(m.entryOffsets[shard], index, func(entry entryOffset, index uint64) int {
		return cmp.Compare(entry.index, index)
	})
	return count
}

func (m *diskModel) appendToLog(shard model.ShardID, state []byte, entries []raftpb.Entry) {
	m.logEnd += logRecordOverheadBytes + int64(len(state))
	if len(entries) > 0 {
		m.entryOffsets[shard] = m.entryOffsets[shard][:m.countEntriesBelow(shard, entries[0].Index)]
	}
	for index := range entries {
		m.entryOffsets[shard] = append(m.entryOffsets[shard], entryOffset{entries[index].Index, m.logEnd})
		m.logEnd += int64(entries[index].Size())
	}
}

func (m *diskModel) truncateLog(shard model.ShardID, index uint64) {
	m.entryOffsets[shard] = m.entryOffsets[shard][m.countEntriesBelow(shard, index+1):]
}

// syncLog is a group commit: one write for all that was appended while the previous one was in progress.
func (m *diskModel) syncLog(done func()) {
	m.syncCallbacks = append(m.syncCallbacks, done)
	m.startLogSync()
}

func (m *diskModel) startLogSync() {
	if m.isSyncing || len(m.syncCallbacks) == 0 {
		return
	}
	m.isSyncing = true
	m.waitForSyncInterval(&m.lastSyncTime, 1, func() { m.scheduler.waitForProbe(m.writeLog) })
}

// waitForSyncInterval calls start no earlier than factor times the policy's interval after lastSyncTime, which it updates.
func (m *diskModel) waitForSyncInterval(lastSyncTime *time.Duration, factor int, start func()) {
	n := m.device.node
	if *lastSyncTime = max(*lastSyncTime+time.Duration(factor)*m.scheduler.policy.GetSyncInterval(), n.now); *lastSyncTime > n.now {
		n.schedule(*lastSyncTime-n.now, start)
	} else {
		start()
	}
}

func (m *diskModel) writeLog() {
	callbacks, byteCount := m.syncCallbacks, m.logEnd-m.submittedLogEnd
	m.syncCallbacks, m.submittedLogEnd = nil, m.logEnd
	startTime := m.device.node.now
	m.device.transfer(byteCount, 1, func() {
		m.scheduler.policy.RecordLogSync(int(roundUpToBlock(byteCount)), m.device.node.now-startTime, m.device.node.now)
		m.scheduler.policy.SetLogLag(float64(m.getLogBytes()) / float64(m.getNormalLogBytes()))
		m.syncedLogEnd, m.isSyncing = m.submittedLogEnd, false
		for _, done := range callbacks {
			done()
		}
		m.startLogSync()
	})
}

// getLogBytes counts from the oldest entry of any shard, because segments are released oldest first.
func (m *diskModel) getLogBytes() int64 {
	start := m.logEnd
	for _, entries := range m.entryOffsets {
		if len(entries) > 0 {
			start = min(start, entries[0].offset)
		}
	}
	return m.logEnd - start
}

func (m *diskModel) getNormalLogBytes() int64 { return m.maxLogBytes / 8 * 5 }

// getReclaimIndex asks for the entries before the last half of the limit, in whole segments.
func (m *diskModel) getReclaimIndex(shard model.ShardID) uint64 {
	const segmentsPerLimit = 16
	segmentBytes, entries := m.maxLogBytes/segmentsPerLimit, m.entryOffsets[shard]
	count, _ := slices.BinarySearchFunc(entries, divideRoundingUp(m.logEnd-m.maxLogBytes/2, segmentBytes)*segmentBytes,
		func(entry entryOffset, offset int64) int { return cmp.Compare(entry.offset, offset) })
	if count == 0 {
		return 0
	}
	return entries[count-1].index
}

func (m *diskModel) writeCheckpoint(byteCount int64, done func()) {
	m.checkpoints.addJob(byteCount, func() {
		if m.compactionPercent > 0 {
			m.compactions.addJob(byteCount*m.compactionPercent/100, func() {})
		}
		done()
	})
}

// isCaughtUp reports whether background work lags too little to take more than a small share of the disk.
func (m *diskModel) isCaughtUp() bool {
	const maxLag = 0.5
	return max(m.checkpoints.getLag(), m.compactions.getLag()) < maxLag && m.getDebt() == 0
}

// getUncheckpointedBytes returns the size of the writes whose checkpoint has not started or not completed.
func (m *diskModel) getUncheckpointedBytes() int64 {
	byteCount := m.checkpoints.backlogBytes + m.checkpoints.submittedBytes
	for _, replica := range m.replicas {
		byteCount += int64(replica.GetDirtyBytes()) - replica.backlogBytes
	}
	return byteCount
}

// getOwedBytes returns what checkpoints and compactions must still write for the rows so far.
func (m *diskModel) getOwedBytes() int64 {
	return m.getUncheckpointedBytes()*(100+m.compactionPercent)/100 + m.compactions.backlogBytes - m.checkpoints.submittedBytes
}

// getDebt has the ramps of packages wal and rowstore, scaled to maxLogBytes.
func (m *diskModel) getDebt() float64 { return max(m.getLogDebt(), m.getStoreDebt()) }

func (m *diskModel) getLogDebt() float64 {
	return storage.ComputeDebt(m.getLogBytes(), m.getNormalLogBytes(), m.maxLogBytes/8*7)
}

func (m *diskModel) getStoreDebt() float64 {
	return max(storage.ComputeDebt(m.checkpoints.backlogBytes, m.checkpoints.normalBytes, 2*m.checkpoints.normalBytes),
		storage.ComputeDebt(m.compactions.backlogBytes, m.compactions.normalBytes, m.maxLogBytes/2))
}
