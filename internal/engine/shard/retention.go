package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// A record outlives its retention by up to two intervals between marks.
const (
	commitMarksPerRetention      = 6
	certificateMarksPerRetention = 32
)

// restoreRetention decodes into format, which must point at r.state.retention. It also keeps
// new transactions out of expired buckets, in case no event log has the last Timestamp.
func (r *replica) restoreRetention(body []byte, format codec.Value) error {
	if err := codec.Unmarshal(body, &stored.RetentionBody{Retention: format}); err != nil {
		return err
	}
	r.lastExpiryPass = r.context.Now() // marks from a snapshot may be newer than this replica's last pass
	r.context.ObserveTimestamp(model.Timestamp(r.state.retention.FirstCommitBucket << 32))
	return nil
}

// deleteExpiredRecords measures age on the monotonic clock alone, so that neither a wrong wall
// clock nor a jump of the Timestamps deletes a record early. Downtime does not count.
func (r *replica) deleteExpiredRecords() {
	retention, limits := &r.state.retention, &r.cluster.Limits
	pass := expiryPass{elapsed: r.context.Now() - r.lastExpiryPass, timestamp: r.context.NextTimestamp()}
	if pass.elapsed < min(limits.OutcomeRetention/commitMarksPerRetention, limits.CertificateRetention/certificateMarksPerRetention) {
		return
	}
	r.lastExpiryPass = r.context.Now()

	cutoff := pass.advanceMarks(&retention.CommitMarks, limits.OutcomeRetention, commitMarksPerRetention)
	retention.FirstCommitBucket = max(retention.FirstCommitBucket, getCommitBucket(uint64(cutoff)))
	r.rows.DeleteRecords([]byte{commitPrefix}, makeRecordKey(commitPrefix, retention.FirstCommitBucket))

	if cutoff := pass.advanceMarks(&retention.CertificateMarks, limits.CertificateRetention, certificateMarksPerRetention); cutoff != 0 {
		for _, prefix := range []byte{certificatePrefix, evidencePrefix} {
			r.rows.DeleteRecords([]byte{prefix}, makeRecordKey(prefix, uint64(cutoff)))
		}
	}
}

// expiryPass is the time since the previous pass, and the current Timestamp.
type expiryPass struct {
	elapsed   time.Duration
	timestamp model.Timestamp
}

// advanceMarks ages marks and removes those older than retention. It returns the Timestamp of the last one removed, or 0.
func (p expiryPass) advanceMarks(marks *[]stored.AgeMark, retention time.Duration, markCount int) (cutoff model.Timestamp) {
	maxAge := time.Duration(float64(retention) * (1 + config.MaxClockDrift))
	kept := (*marks)[:0]
	for _, mark := range *marks {
		if mark.Age += p.elapsed; mark.Age < maxAge {
			kept = append(kept, mark)
		} else {
			cutoff = mark.Timestamp
		}
	}
	if len(kept) == 0 || kept[len(kept)-1].Age >= retention/time.Duration(markCount) {
		kept = append(kept, stored.AgeMark{Timestamp: p.timestamp})
	}
	*marks = kept
	return cutoff
}
