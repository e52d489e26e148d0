package source

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	// MaxSampledRequest bounds the records that are kept of a sampled transaction.
	MaxSampledRequest = 8
	// The distance between two sampled requests of a segment is 1/sampleDistanceDivisor of their index.
	sampleDistanceDivisor = 16
)

// txnSampler selects transactions at geometrically growing distances, about 200 in a full segment.
type txnSampler struct {
	Txns                    []model.TxnID
	requestCount, nextIndex int
}

func (s *txnSampler) addRecord(record *eventlog.Record) {
	if !IsSampledRequest(record) {
		return
	}
	s.requestCount++
	if s.requestCount > s.nextIndex {
		s.Txns = append(s.Txns, record.Txn)
		s.nextIndex = s.requestCount + s.requestCount/sampleDistanceDivisor
	}
}

// IsSampledRequest reports whether record is a wait or grant that can link two clocks.
func IsSampledRequest(record *eventlog.Record) bool {
	return (record.Type == eventlog.Grant || record.Type == eventlog.Wait) && !record.Carried && !record.IsReclaim() &&
		record.Request <= MaxSampledRequest
}
