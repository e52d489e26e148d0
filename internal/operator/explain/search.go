package explain

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// MaxTimestamp is the End of a filter without an upper bound.
	MaxTimestamp = model.Timestamp(math.MaxInt64)

	leaderPollInterval = 100 * time.Millisecond
)

// memberWindows are the ends of the periods after a transaction's begin that FindMember searches in turn.
var memberWindows = []time.Duration{10 * time.Second, 5 * time.Minute, time.Hour, math.MaxInt64}

// Search reads the certificates of a cluster. Check Err after using its results.
type Search struct {
	// ReportProgress, if not nil, is told the time back to which all shards have been read.
	ReportProgress func(time.Time)
	// Deadline, unless it is zero, ends a listing after the round of reads in which it passes.
	// UnreadEnd is then the End of a filter that continues the listing.
	Deadline  time.Time
	UnreadEnd model.Timestamp

	client       *admin.Client
	sources      map[model.ShardID][]certificateSource
	unreadShards map[model.ShardID]bool
	staleShards  map[model.ShardID]bool
	firstError   error
}

// NewSearch locates the replicas. It waits up to leaderTimeout for the shards that can elect a leader.
func NewSearch(ctx context.Context, client *admin.Client, leaderTimeout time.Duration) *Search {
	client = client.WithFailFast()
	s := &Search{client: client, unreadShards: map[model.ShardID]bool{}, staleShards: map[model.ShardID]bool{}}
	for deadline := time.Now().Add(leaderTimeout); ; time.Sleep(client.ScalePollInterval(leaderPollInterval)) {
		isLastAttempt := !time.Now().Before(deadline)
		s.sources, s.firstError = findSources(ctx, client)
		if isLastAttempt || !s.isAwaitingElection() {
			return s
		}
	}
}

func (s *Search) isAwaitingElection() bool {
	for _, replicas := range s.sources {
		if !replicas[0].isServing && 2*len(replicas) > s.client.GetCluster().GetReplicaCount() {
			return true
		}
	}
	return false
}

// Err returns an error that names the shards whose certificates may be missing from the results.
func (s *Search) Err() error {
	err := errors.Join(
		newShardsError("could not read the certificates of shards", slices.Sorted(maps.Keys(s.unreadShards))),
		newShardsError("certificates may be missing for shards read from a follower", slices.Sorted(maps.Keys(s.staleShards))))
	if err == nil {
		return nil
	}
	return errors.Join(err, s.firstError)
}

// ListDeadlocks yields the deadlocks that match filter, newest first. It buffers under two pages per shard.
func (s *Search) ListDeadlocks(ctx context.Context, filter admin.CertificateFilter) iter.Seq[*Deadlock] {
	if filter.Txn != nil {
		filter.Start = max(filter.Start, model.Timestamp(filter.Txn.Sequence))
	}
	cursors := make([]*certificateCursor, s.client.GetCluster().ShardCount)
	for shard := range cursors {
		cursors[shard] = s.newCursor(model.ShardID(shard), filter)
	}
	return s.mergeCursors(ctx, cursors)
}

// FindCertificate returns the deadlock with id, or nil.
func (s *Search) FindCertificate(ctx context.Context, id model.CertificateID) *Deadlock {
	if int(id.Shard) >= s.client.GetCluster().ShardCount {
		return nil
	}
	cursor := s.newCursor(id.Shard, admin.CertificateFilter{Start: id.DecidedAt, End: id.DecidedAt + 1})
	return getFirst(s.mergeCursors(ctx, []*certificateCursor{cursor}))
}

// FindMember returns a deadlock with txn, which must be the victim if isVictimOnly is set, or nil. It searches forward
// from the transaction's begin, so an old transaction costs no more than a recent one.
func (s *Search) FindMember(ctx context.Context, txn model.TxnID, isVictimOnly bool) *Deadlock {
	filter := admin.CertificateFilter{Txn: &txn, IsVictimOnly: isVictimOnly}
	for _, window := range memberWindows {
		filter.Start = filter.End
		filter.End = model.Timestamp(txn.Sequence) + model.Timestamp(window)
		if deadlock := s.FindNewest(ctx, filter); deadlock != nil {
			return deadlock
		}
	}
	return nil
}

// FindNewest returns the newest deadlock that matches filter, or nil.
func (s *Search) FindNewest(ctx context.Context, filter admin.CertificateFilter) *Deadlock {
	return getFirst(s.ListDeadlocks(ctx, filter))
}

func getFirst(deadlocks iter.Seq[*Deadlock]) *Deadlock {
	for deadlock := range deadlocks {
		return deadlock
	}
	return nil
}

func (s *Search) newCursor(shard model.ShardID, filter admin.CertificateFilter) *certificateCursor {
	query := admin.CertificateQuery{CertificateFilter: filter, Shard: shard, ScanCount: firstScanCount}
	if filter.Txn != nil || filter.Class != nil || filter.Label != "" || filter.IsLabelExact || len(filter.Key) > 0 || len(filter.Text) > 0 {
		query.ScanCount = firstFilteredScanCount
	}
	return &certificateCursor{query: query, sources: s.sources[shard]}
}

// mergeCursors works in rounds, so that shards are read in parallel. After each
// round it yields the certificates that are newer than any that is still unread.
func (s *Search) mergeCursors(ctx context.Context, cursors []*certificateCursor) iter.Seq[*Deadlock] {
	return func(yield func(*Deadlock) bool) {
		for {
			unreadEnd := s.advanceCursors(ctx, cursors)
			for _, certificate := range takeCertificates(cursors, unreadEnd) {
				if !yield(describeCertificate(certificate)) {
					return
				}
			}
			if unreadEnd == 0 {
				return
			}
			if !s.Deadline.IsZero() && time.Now().After(s.Deadline) {
				s.UnreadEnd = unreadEnd
				return
			}
			if s.ReportProgress != nil {
				s.ReportProgress(convertTimestamp(unreadEnd))
			}
		}
	}
}

// advanceCursors returns the exclusive upper bound of the certificates that remain to be read, or 0.
func (s *Search) advanceCursors(ctx context.Context, cursors []*certificateCursor) (unreadEnd model.Timestamp) {
	fillBuffers(ctx, s.client, cursors)
	for _, cursor := range cursors {
		s.firstError = cmp.Or(s.firstError, cursor.err)
		if cursor.isPossiblyStale {
			s.staleShards[cursor.query.Shard] = true
		}
		if cursor.canAdvance() {
			unreadEnd = max(unreadEnd, cursor.query.End)
		} else if !cursor.isComplete() {
			s.unreadShards[cursor.query.Shard] = true
		}
	}
	return unreadEnd
}

// takeCertificates removes the buffered certificates decided at or after start, and returns them newest first.
func takeCertificates(cursors []*certificateCursor, start model.Timestamp) (certificates []*model.Certificate) {
	for _, cursor := range cursors {
		for len(cursor.buffer) > 0 && cursor.buffer[0].ID.DecidedAt >= start {
			certificates = append(certificates, cursor.buffer[0])
			cursor.buffer = cursor.buffer[1:]
		}
	}
	slices.SortFunc(certificates, func(left, right *model.Certificate) int {
		return cmp.Or(cmp.Compare(right.ID.DecidedAt, left.ID.DecidedAt), cmp.Compare(left.ID.Shard, right.ID.Shard))
	})
	return certificates
}
