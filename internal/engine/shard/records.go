package shard

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// System record keys are a prefix byte and big-endian integers.
const (
	// certificatePrefix, decision Timestamp: the encoded certificate.
	certificatePrefix = 'c'
	// evidencePrefix, decision Timestamp, applied index: a part of the encoded eventlog.Evidence.
	// Earlier releases have one part, without the index.
	evidencePrefix = 'e'
	// commitPrefix, bucket, applied index: commitEntryBytes for each committed transaction.
	// The bucket is the high half of TxnID.Sequence, and an entry is the rest of the ID.
	commitPrefix     = 'o'
	commitEntryBytes = 8
	// restrictionPrefix or refusalPrefix, segment, TxnID, stored.Restriction: no value. See restrictionArchive.
	restrictionPrefix = 'r'
	refusalPrefix     = 'n'

	maxRecentCommits = 4096
)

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
	if bucket < r.state.retention.FirstCommitBucket || r.state.mayLackCommit(txn) {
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

// certificateHeader decodes only the ID of a model.Certificate.
type certificateHeader struct {
	ID        model.CertificateID
	remainder []byte
}

func (h *certificateHeader) Code(c *codec.Codec) {
	h.ID.Code(c)
	codec.Remainder(c, &h.remainder)
}

func (r *replica) storeCertificate(victim model.TxnID, encoded []byte) error {
	var certificate certificateHeader
	if err := r.buffers.codec.Decode(encoded, &certificate); err != nil {
		return err
	}
	r.rows.PutRecord(makeRecordKey(certificatePrefix, uint64(certificate.ID.DecidedAt)), encoded)
	r.state.restrictions.add(victim, restriction{abortedAt: certificate.ID.DecidedAt})
	r.recorder.append(eventlog.Record{Type: eventlog.Certify, EncodedCertificate: &encoded})
	return nil
}

func (r *replica) storeEvidence(body *stored.EvidenceBody) {
	r.rows.PutRecord(binary.BigEndian.AppendUint64(makeRecordKey(evidencePrefix, uint64(body.DecidedAt)), r.appliedIndex), body.Evidence)
}

// ScanCertificates passes done the newest limit certificates that shard decided in [start, end), newest
// first. It reports whether the shard has a replica here; if it has none, done is not called.
func (s *Set) ScanCertificates(shard model.ShardID, start, end model.Timestamp, limit int, done func([]storage.Record, error)) bool {
	return s.scanRecords(shard, certificatePrefix, start, end, limit, done)
}

// ReadEvidence is ScanCertificates for the eventlog.Evidence of one certificate. done gets at most one record.
func (s *Set) ReadEvidence(id model.CertificateID, done func([]storage.Record, error)) bool {
	return s.scanRecords(id.Shard, evidencePrefix, id.DecidedAt, id.DecidedAt+1, math.MaxInt32, func(parts []storage.Record, err error) {
		if len(parts) > 1 {
			joined := storage.Record{Key: parts[0].Key}
			for _, part := range slices.Backward(parts) {
				joined.Value = append(joined.Value, part.Value...)
			}
			parts = []storage.Record{joined}
		}
		done(parts, err)
	})
}

func (s *Set) scanRecords(
	shard model.ShardID, prefix byte, start, end model.Timestamp, limit int, done func([]storage.Record, error),
) bool {
	r := s.replicas[shard]
	if r != nil {
		r.rows.ScanRecords(makeRecordKey(prefix, uint64(start)), makeRecordKey(prefix, uint64(end)), limit, true, done)
	}
	return r != nil
}
