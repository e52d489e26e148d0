package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	defaultSnapshotIdleTimeout = time.Minute
	maxSnapshotIdleTimeout     = time.Hour
	// A read renews its snapshot at most renewalsPerTimeout times per idle timeout.
	renewalsPerTimeout = 8
	// renewalDelayMargin is added to the timeout. A failure delays renewals by an evacuation and an election.
	renewalDelayMargin = 2 * time.Second
)

// ErrSnapshotExpired means that a snapshot was idle for too long, was closed, or was lost with all replicas of a shard.
// Its earlier reads remain right. Begin another snapshot, and read all again.
var ErrSnapshotExpired = errors.New("SNAPSHOT_EXPIRED")

// SnapshotOptions configure a snapshot.
type SnapshotOptions struct {
	// Prefix limits the snapshot to the keys that start with it. With a {tag} at its start,
	// the snapshot needs only one shard, and is much cheaper to begin.
	Prefix string
	// IdleTimeout is the time without a read, or a row from a Scan, after which the snapshot may expire: 1 s to 1 h.
	// The default is 1 minute.
	IdleTimeout time.Duration
	// WithCursor lets Snapshot.Cursor continue the snapshot with its changes. Its shards then retain them.
	WithCursor bool
}

// Snapshot is a read-only transaction on the rows of one instant. It takes no lock, waits
// for none, and has no size limit. It is safe for concurrent use.
type Snapshot struct {
	client     *Client
	token      []byte
	shardCount int
	// homeShard selects the node for the calls that concern the whole snapshot.
	homeShard       model.ShardID
	shared          *sharedSnapshot
	beginTime       time.Time
	renewalInterval time.Duration
	// renewalAge is the time.Duration from beginTime to the last renewal.
	renewalAge atomic.Int64
	isClosed   atomic.Bool
	// renewalTimer runs while pendingReadCount is positive.
	renewalTimer     *time.Timer
	pendingReadCount atomic.Int64
}

// BeginSnapshot opens a snapshot that has every commit acknowledged before the call.
// ctx applies to this call only. The caller must close the snapshot.
func (c *Client) BeginSnapshot(ctx context.Context, options SnapshotOptions) (*Snapshot, error) {
	idleTimeout := cmp.Or(options.IdleTimeout, defaultSnapshotIdleTimeout)
	if idleTimeout < time.Second || idleTimeout > maxSnapshotIdleTimeout {
		return nil, &LimitError{fmt.Sprintf("SnapshotOptions.IdleTimeout is %v, expected 1s to %v", idleTimeout, maxSnapshotIdleTimeout)}
	}
	shards := model.ListPrefixShards(options.Prefix, max(len(c.pool.routes.Load().leaders), 1))
	snapshot := &Snapshot{client: c, homeShard: shards[rand.IntN(len(shards))]}
	snapshot.beginTime, snapshot.renewalInterval = time.Now(), idleTimeout/renewalsPerTimeout
	snapshot.shared = c.snapshots.joinRequest(context.WithoutCancel(ctx), options, func(ctx context.Context) (*pb.BeginSnapshotResponse, error) {
		return callShard(ctx, c, snapshot.homeShard, (*connection).beginSnapshotUncanceled, &pb.BeginSnapshotRequest{
			Prefix: []byte(options.Prefix), TimeoutUs: encodeTimeout(idleTimeout + 2*snapshot.renewalInterval + renewalDelayMargin), WithCursor: options.WithCursor,
		})
	}, snapshot.sendRenewal)
	select {
	case <-ctx.Done():
		go snapshot.Close()
		return nil, makeContextError(ctx)
	case <-snapshot.shared.finished:
	}
	if err := snapshot.shared.err; err != nil {
		return nil, err
	}
	snapshot.token, snapshot.shardCount = snapshot.shared.response.Snapshot, int(snapshot.shared.response.ShardCount)
	snapshot.renewalTimer = time.AfterFunc(maxSnapshotIdleTimeout, snapshot.renewDuringReads)
	snapshot.renewalTimer.Stop()
	return snapshot, nil
}

// Cursor returns the ChangeOptions.Cursor of exactly those changes that the snapshot lacks. It stays valid after Close.
// Without SnapshotOptions.WithCursor, Client.ReadChanges refuses the result.
func (s *Snapshot) Cursor() string { return cmp.Or(s.shared.response.Cursor, missingCursor) }

// MaxCommitTime returns an upper bound for the Change.CommitTime of the snapshot's transactions. Changes after
// its cursor can have an earlier one. It requires SnapshotOptions.WithCursor.
func (s *Snapshot) MaxCommitTime() time.Time {
	return time.Unix(0, int64(s.shared.response.MaxCommitTimestamp))
}

// Close frees the snapshot. It may be repeated. If the cluster does not confirm that at once,
// the client keeps trying in the background, and finally leaves the snapshot to expire.
func (s *Snapshot) Close() {
	if s.isClosed.Swap(true) || !s.client.snapshots.leaveRequest(s.shared) {
		return
	}
	if <-s.shared.finished; s.shared.response != nil {
		s.shared.confirmationTimer.Stop()
		finished, request := make(chan struct{}), &pb.EndSnapshotRequest{Snapshot: s.shared.response.Snapshot}
		go func() {
			defer close(finished)
			_, _ = callShard(s.client.pool.ctx, s.client, s.homeShard, (*connection).EndSnapshot, request)
		}()
		select {
		case <-finished:
		case <-time.After(suspectTimeout):
		}
	}
}

// startRead renews the snapshot if that is due. If renewals fail, a later read reports the expiry.
func (s *Snapshot) startRead() error {
	if s.isClosed.Load() {
		return fmt.Errorf("%w: the snapshot is closed", ErrSnapshotExpired)
	}
	age, renewalAge := int64(time.Since(s.beginTime)), s.renewalAge.Load()
	if age-renewalAge >= int64(s.renewalInterval) && s.renewalAge.CompareAndSwap(renewalAge, age) {
		go s.sendRenewal(s.token)
	}
	return nil
}

// renewUntilFinished keeps a read that waits for a node or a window from counting as idle time.
func (s *Snapshot) renewUntilFinished() (finishRead func()) {
	if s.pendingReadCount.Add(1) == 1 {
		s.renewalTimer.Reset(s.renewalInterval)
	}
	return func() {
		s.pendingReadCount.Add(-1)
		_ = s.startRead()
	}
}

func (s *Snapshot) renewDuringReads() {
	if s.pendingReadCount.Load() > 0 && s.startRead() == nil {
		s.renewalTimer.Reset(s.renewalInterval)
	}
}

func (s *Snapshot) sendRenewal(token []byte) {
	_, _ = callShard(s.client.pool.ctx, s.client, s.homeShard, (*connection).RenewSnapshot, &pb.RenewSnapshotRequest{Snapshot: token})
}

// Get reads one row.
func (s *Snapshot) Get(ctx context.Context, key string) (Row, error) {
	rows, err := s.GetMany(ctx, []string{key})
	if err != nil {
		return Row{}, err
	}
	return rows[0], nil
}

// GetMany reads up to MaxTxnLocks rows of up to MaxReadBytes, and returns them in the order of keys.
func (s *Snapshot) GetMany(ctx context.Context, keys []string) ([]Row, error) {
	if err := s.startRead(); err != nil || len(keys) == 0 {
		return nil, err
	}
	keyBytes := 0
	for _, key := range keys {
		if err := cmp.Or(checkKey(key), checkLimit("key count", len(keys), MaxTxnLocks)); err != nil {
			return nil, err
		}
		keyBytes += len(key)
	}
	defer s.renewUntilFinished()()
	estimateBytes := func() int { return s.client.rowSize.estimateReadBytes(len(keys), keyBytes) }
	response, err := readWhole(ctx, s.client, model.FindShard(keys[0], s.shardCount), estimateBytes, (*connection).GetRows, func() *pb.GetRowsRequest {
		request := &pb.GetRowsRequest{Snapshot: s.token, Keys: make([][]byte, len(keys))}
		for index, key := range keys {
			request.Keys[index] = []byte(key)
		}
		return request
	})
	if err != nil {
		return nil, err
	}
	s.client.rowSize.addSample(response.SizeVT() / len(keys))
	rowsByKey, rows := map[string]Row{}, make([]Row, len(keys))
	for _, row := range response.Rows {
		rowsByKey[string(row.Key)] = Row{Value: row.Value, Exists: true}
	}
	for index, key := range keys {
		rows[index] = rowsByKey[key].clone()
	}
	return rows, nil
}
