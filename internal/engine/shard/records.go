package shard

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// System record keys are a prefix byte and big-endian integers.
const (
	// certificatePrefix, decision Timestamp: the encoded certificate.
	certificatePrefix = 'c'
	// commitPrefix, bucket, applied index: commitEntryBytes for each committed transaction.
	// The bucket is the high half of TxnID.Sequence, and an entry is the rest of the ID.
	commitPrefix     = 'o'
	commitEntryBytes = 8

	maxRecentCommits = 4096
	// expiryPassesPerRetention is how often in one Limits.OutcomeRetention expired records are deleted.
	expiryPassesPerRetention = 6
)

// retentionState is saved with the rows, but each replica advances its own.
type retentionState struct {
	// clock follows the wall clock at no more than twice the monotonic rate,
	// so that a clock step cannot delete all records at once.
	clock int64
	// firstCommitBucket is the first bucket whose commit records are complete.
	firstCommitBucket uint64
	// recentBuckets has, for the current period between expiry passes and the previous ones, a lower bound
	// on the buckets that received commits. It expires records while Timestamps are ahead of the wall
	// clock. It is not saved, and 0 means unknown.
	recentBuckets [expiryPassesPerRetention + 1]uint64
}

func (s *retentionState) Code(c *codec.Codec) {
	codec.Int(c, &s.clock)
	codec.Int(c, &s.firstCommitBucket)
}

// restoreRetention also keeps new transactions out of expired buckets, in case no event log has the last Timestamp.
func (r *replica) restoreRetention(encoded []byte) error {
	if err := codec.Unmarshal(encoded, &r.state.retention); err != nil {
		return err
	}
	r.context.ObserveTimestamp(model.Timestamp(r.state.retention.firstCommitBucket << 32))
	return nil
}

func makeRecordKey(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, number)
}

func getCommitBucket(sequence uint64) uint64 { return sequence >> 32 }

func appendCommitEntry(entries []byte, txn model.TxnID) []byte {
	return binary.BigEndian.AppendUint64(entries, txn.Sequence<<32|uint64(txn.Coordinator))
}

func (r *replica) storeRecentCommits() {
	var entries []byte
	for len(r.state.recentCommits) > 0 {
		bucket := getCommitBucket(r.state.recentCommits[len(r.state.recentCommits)-1].Sequence)
		r.state.retention.recentBuckets[0] = min(r.state.retention.recentBuckets[0], bucket)
		entries = entries[:0]
		r.state.recentCommits = slices.DeleteFunc(r.state.recentCommits, func(txn model.TxnID) bool {
			isInBucket := getCommitBucket(txn.Sequence) == bucket
			if isInBucket {
				entries = appendCommitEntry(entries, txn)
			}
			return isInBucket
		})
		r.rows.PutRecord(binary.BigEndian.AppendUint64(makeRecordKey(commitPrefix, bucket), r.appliedIndex), entries)
	}
}

// findCommit passes done the outcome of a transaction whose primary is this shard, and that can no longer commit.
func (r *replica) findCommit(txn model.TxnID, done func(model.Outcome)) {
	if slices.Contains(r.state.recentCommits, txn) {
		done(model.OutcomeCommitted)
		return
	}
	bucket, expected := getCommitBucket(txn.Sequence), appendCommitEntry(nil, txn)
	outcome := model.OutcomeLockLost
	if bucket < r.state.retention.firstCommitBucket {
		outcome = model.OutcomeUnknown
	}
	const unlimited = 1 << 30
	r.rows.ScanRecords(makeRecordKey(commitPrefix, bucket),
		makeRecordKey(commitPrefix, bucket+1), unlimited, false, func(records []storage.Record, err error) {
			if err != nil {
				outcome = model.OutcomeUnknown
			}
			for _, record := range records {
				for entry := range slices.Chunk(record.Value, commitEntryBytes) {
					if bytes.Equal(entry, expected) {
						outcome = model.OutcomeCommitted
					}
				}
			}
			done(outcome)
		})
}

func (r *replica) storeCertificate(encoded []byte) error {
	var certificate model.Certificate
	if err := codec.Unmarshal(encoded, &certificate); err != nil {
		return err
	}
	r.rows.PutRecord(makeRecordKey(certificatePrefix, uint64(certificate.ID.DecidedAt)), encoded)
	r.recorder.append(eventlog.Record{Type: eventlog.Certify, Certificate: &certificate})
	return nil
}

func (r *replica) deleteExpiredRecords() {
	retention, limits := &r.state.retention, &r.cluster.Limits
	if retention.clock == 0 {
		retention.clock = r.context.WallTime()
	}
	elapsed := r.context.Now() - r.lastExpiryPass
	if elapsed < limits.OutcomeRetention/expiryPassesPerRetention {
		return
	}
	r.lastExpiryPass = r.context.Now()
	retention.clock = min(r.context.WallTime(), retention.clock+2*int64(elapsed))
	getCutoff := func(period time.Duration) uint64 { return uint64(max(retention.clock-int64(period), 0)) }
	firstKeptBucket := max(getCommitBucket(getCutoff(limits.OutcomeRetention)), slices.Min(retention.recentBuckets[:]))
	copy(retention.recentBuckets[1:], retention.recentBuckets[:])
	retention.recentBuckets[0] = getCommitBucket(uint64(r.context.NextTimestamp()))
	retention.firstCommitBucket = max(retention.firstCommitBucket, firstKeptBucket)
	r.rows.DeleteRecords([]byte{commitPrefix}, makeRecordKey(commitPrefix, firstKeptBucket))
	r.rows.DeleteRecords([]byte{certificatePrefix}, makeRecordKey(certificatePrefix, getCutoff(limits.CertificateRetention)))
}
