package rowstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// Options configures Open.
type Options struct {
	// Directory is created if it does not exist.
	Directory string
	// MustExist means that the node has had a store. If none is found, each shard that
	// is opened before FinishStartup has storage.DamageTotal until it is replaced.
	MustExist bool
	// PredatesValueFiles reports whether a release without value files may have written rows of the replica that has
	// this checkpoint metadata. If it is nil, that is assumed.
	PredatesValueFiles func(metadata []byte) bool
	// CacheBytes bounds the row caches, key indexes and block cache. Memory is allocated on demand.
	CacheBytes int64
	// ReplicaCount is about the number of replicas that the node will have. It only tunes the compactions.
	ReplicaCount int
	// MaxLogBytes is the limit of the Raft log that holds the writes until their checkpoint, or 0 for none. It scales the debt.
	MaxLogBytes int64
	Logger      *slog.Logger
	// Fatal is called, on any goroutine, with an error that must stop the node.
	Fatal func(error)
	// Scheduler is shared by all users of the disk. If it is nil, one is created.
	Scheduler *diskio.Scheduler
}

// Store is the row store of one node. It is safe for concurrent use.
type Store struct {
	options       Options
	pebbleOptions *pebble.Options
	database      *pebble.DB
	directory     directory
	// scrubFileSystem bypasses the scheduler, because the scrub takes its own turns.
	scrubFileSystem  vfs.FS
	stagingDirectory string
	// These are the constants of the same names, except in tests.
	minValueFileBytes      int64
	toleratedExcessBytes   int64
	fileBytesPerStepRow    int64
	minSweptRows           int
	maxSegmentKeyCount     int
	chainCompactionTimeout time.Duration
	scrubPositionInterval  time.Duration

	caches                   cacheBudget
	blocks                   blockCache
	lostShards               lostShardSet
	damage                   damageRegistry
	values                   valueRegistry
	diskBytes                atomic.Int64
	tableBytes               atomic.Int64
	freeBytes                atomic.Int64
	checkpointBacklogBytes   atomic.Int64
	dirtyBytes               atomic.Int64
	levelZeroDepth           atomic.Int64
	compactedBytes           atomic.Uint64
	monitor                  diskio.Monitor
	isRunning                atomic.Bool
	stagedFileCount          atomic.Uint64
	diskReadCount            atomic.Uint64
	readAheadBytes           atomic.Int64
	suspendedCompactionCount atomic.Int64

	readPool     *valuefile.ReadPool
	scanSlots    chan struct{}
	preloadMutex sync.Mutex
	closed       <-chan struct{}
	cancel       context.CancelFunc // closes closed
	goroutines   sync.WaitGroup
	// resources has each open resource as a key.
	resources sync.Map

	mutex            sync.Mutex
	isClosed         bool
	handles          []*handle
	metadata         map[model.ShardID][]byte
	shardValues      map[model.ShardID]*shardValues
	commits          []*commit // including those in progress
	lastCommitNumber uint64
}

// resource is a view or an import, which must be released before the database closes.
type resource interface{ release() error }

// Open recovers or creates a store. If no copy of the manifest is
// usable, it removes no table and returns an error that wraps storage.ErrCorrupt.
func Open(options Options) (*Store, error) {
	return openOnFileSystem(options, vfs.Default)
}

func openOnFileSystem(options Options, fileSystem vfs.FS) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Scheduler = cmp.Or(options.Scheduler, diskio.NewScheduler(diskio.Caps{}))
	ctx, cancel := context.WithCancel(context.Background())
	store := &Store{
		options:                options,
		scrubFileSystem:        classifyingFileSystem{fileSystem},
		stagingDirectory:       fileSystem.PathJoin(options.Directory, "staging"),
		maxSegmentKeyCount:     maxSegmentKeyCount,
		minValueFileBytes:      minValueFileBytes,
		toleratedExcessBytes:   toleratedExcessBytes,
		fileBytesPerStepRow:    fileBytesPerStepRow,
		minSweptRows:           minSweptRows,
		chainCompactionTimeout: chainCompactionTimeout,
		scrubPositionInterval:  scrubPositionInterval,
		readPool:               valuefile.NewReadPool(computeMaxParallelReads()),
		scanSlots:              make(chan struct{}, maxParallelScans),
		closed:                 ctx.Done(),
		cancel:                 cancel,
		damage:                 damageRegistry{logger: options.Logger, shards: map[model.ShardID]shardDamage{}},
		metadata:               map[model.ShardID][]byte{},
		shardValues:            map[model.ShardID]*shardValues{},
		values: valueRegistry{
			shards: map[model.ShardID][]valuefile.Info{}, referenceCounts: map[uint64]int{}, lengths: map[uint64]int64{},
			descriptors: map[descriptorKey]*sharedFile{}, maxDescriptorCount: computeMaxOpenTables() / 4,
		},
	}
	store.damage.monitor = &store.monitor
	store.openBlockCache()
	store.pebbleOptions = store.makePebbleOptions(fileSystem)
	store.directory = directory{fileSystem: store.pebbleOptions.FS, path: options.Directory}
	store.values.directory = store.directory
	defer store.blocks.Unref() // The database has its own reference.
	if err := store.openDatabase(); err != nil {
		return nil, fmt.Errorf("open row store %s: %w", options.Directory, err)
	}
	store.isRunning.Store(true)
	store.monitor.SetRetrying(true)
	store.startGoroutine(store.runMetricsSampler)
	store.startGoroutine(store.runDiskProbes)
	store.startGoroutine(func() error { return store.runChainCompactions(ctx) })
	store.startGoroutine(func() error { return store.runTableMerges(ctx) })
	store.startGoroutine(func() error {
		return store.monitor.RunScrubs(ctx, options.Scheduler, diskshare.FirstScrub, store.scrubFiles)
	})
	return store, nil
}

// startGoroutine runs work unless the store is closed. An error from work stops the node.
func (s *Store) startGoroutine(work func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	s.goroutines.Go(func() {
		if err := work(); err != nil {
			s.reportFailure(err)
		}
	})
}

// reportFailure calls Options.Fatal with the first error between Open and Close.
func (s *Store) reportFailure(err error) {
	if s.isRunning.CompareAndSwap(true, false) {
		s.options.Fatal(fmt.Errorf("row store %s: %w", s.options.Directory, err))
	}
}

// Close discards the writes and checkpoints that are not yet durable, and closes the database.
// It must be called once, after the last call on any handle.
func (s *Store) Close() (err error) {
	s.isRunning.Store(false)
	s.monitor.SetRetrying(false)
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.cancel()
	s.goroutines.Wait()
	for key := range s.resources.Range {
		if open, isResource := key.(resource); isResource {
			err = errors.Join(err, open.release())
		}
	}
	for _, values := range s.shardValues {
		err = errors.Join(err, values.closeHeads())
	}
	s.values.closeDescriptors(s.values.listAllFiles())
	return errors.Join(err, s.database.Close())
}

// handle implements storage.Store.
type handle struct {
	store    *Store
	post     func(func())
	replicas map[model.ShardID]*replica

	reads readQueue
}

// NewHandle returns a handle for one event loop. post must run its arguments
// on that loop in order, and be safe to call from any goroutine.
func (s *Store) NewHandle(post func(func())) storage.Store {
	created := &handle{store: s, post: post, replicas: map[model.ShardID]*replica{}, reads: readQueue{submitted: make(chan *diskRead, computeMaxParallelReads())}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handles = append(s.handles, created)
	return created
}

func (h *handle) OpenReplica(shard model.ShardID) (storage.Replica, []byte) {
	if previous := h.replicas[shard]; previous != nil {
		previous.clearMemory()
	}
	opened := &replica{store: h.store, handle: h, shard: shard}
	opened.addLayer()
	h.replicas[shard] = opened
	h.store.mutex.Lock()
	metadata, isStored := h.store.metadata[shard]
	h.store.mutex.Unlock()
	if !isStored && h.store.lostShards.addShard(shard) {
		h.store.damage.getSource(shard).raiseDamage(storage.DamageTotal, errors.New("the node's row store was lost"))
	}
	return opened, bytes.Clone(metadata)
}

// runOffLoop runs work on a new goroutine and then, if it succeeds, done on the loop.
func (h *handle) runOffLoop(work func() error, done func()) {
	h.store.startGoroutine(func() error {
		err := work()
		if err == nil {
			h.post(done)
		}
		return err
	})
}
