package verify

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	// sampleStride is the number of records per sampled timestamp.
	sampleStride = 1024
	// minPause is the shortest silence of a stream that can explain a lost election.
	minPause = second / 2
)

// clockReadings are the clocks of one record.
type clockReadings struct {
	timestamp model.Timestamp
	wallTime  int64
	reading   int64 // from getClockReading
}

// segmentSummary is what the survey keeps of one segment.
type segmentSummary struct {
	// recordCount also limits the replay, in case a running node extends the file.
	recordCount       int64
	first, last       clockReadings
	ending            eventlog.Ending
	closeTime         int64
	isOutOfOrder      bool
	sampledTimestamps []model.Timestamp
	tableRecords      []eventlog.Record // TableOpen and TableClose
	// silences, in clock readings, ended just before a table was lost.
	silences []interval
	// certifyPeriods holds, by shard, the clock readings of the first and the last Certify record.
	certifyPeriods map[model.ShardID]interval
	// timestampOffsets is the range of the records' Timestamps minus their clock readings.
	timestampOffsets interval
	sampler          txnSampler
	// canceledTxns are those with a Cancel record.
	canceledTxns []model.TxnID
	// firstActivity holds, by node, the earliest Timestamp at which it is known to have run.
	firstActivity []model.Timestamp
}

func (s *segment) buildSummary() (err error) {
	s.certifyPeriods = make(map[model.ShardID]interval)
	var silence interval
	isStarting := s.Number == 0
	s.ending, s.closeTime, err = s.scanRecords(func(record *eventlog.Record) {
		current := clockReadings{record.Timestamp, record.WallTime, getClockReading(record)}
		offset := int64(current.timestamp) - current.reading
		// A node replays certificates at its start, before its Timestamps follow any wall clock.
		if s.recordCount == 0 || isStarting {
			s.timestampOffsets = interval{offset, offset}
		}
		isStarting = isStarting && record.Type == eventlog.Certify
		if s.recordCount == 0 {
			s.first = current
		} else if current.reading-s.last.reading >= minPause {
			silence = interval{s.last.reading, current.reading}
		}
		s.isOutOfOrder = s.isOutOfOrder || current.timestamp < s.last.timestamp
		s.last = current
		s.timestampOffsets = interval{min(s.timestampOffsets.start, offset), max(s.timestampOffsets.end, offset)}
		s.recordCount++
		if s.recordCount%sampleStride == 0 {
			s.sampledTimestamps = append(s.sampledTimestamps, record.Timestamp)
		}
		if record.Type == eventlog.TableClose && record.Outcome == model.OutcomeLockLost &&
			silence.end != 0 && current.reading-silence.end < second {
			s.silences = append(s.silences, silence)
			silence = interval{}
		}
		s.summarizeRecord(record)
		s.sampler.addRecord(record)
	})
	return err
}

func (s *segmentSummary) summarizeRecord(record *eventlog.Record) {
	switch {
	case record.Type == eventlog.Grant && !record.Carried:
		s.observeActivity(getCoordinatorNode(record.Txn), model.Timestamp(record.Txn.Sequence))
	case record.Type == eventlog.TableOpen || record.Type == eventlog.TableClose:
		s.tableRecords = append(s.tableRecords, *record)
	case record.Type == eventlog.Cancel:
		s.canceledTxns = append(s.canceledTxns, record.Txn)
	case record.Type == eventlog.Certify && record.Certificate != nil:
		s.certifyPeriods[record.Shard] = interval{cmp.Or(s.certifyPeriods[record.Shard].start, s.last.reading), s.last.reading}
		for _, edge := range record.Certificate.Edges {
			s.observeActivity(edge.Node, record.Certificate.ID.DecidedAt)
		}
	}
}

func (s *segmentSummary) observeActivity(node model.NodeID, timestamp model.Timestamp) {
	if node == 0 || node > model.MaxNodeID {
		return
	}
	if missing := int(node) + 1 - len(s.firstActivity); missing > 0 {
		s.firstActivity = append(s.firstActivity, make([]model.Timestamp, missing)...)
	}
	if earliest := &s.firstActivity[node]; *earliest == 0 || timestamp < *earliest {
		*earliest = timestamp
	}
}

func getCoordinatorNode(txn model.TxnID) model.NodeID {
	node, _ := model.SplitCoordinatorID(txn.Coordinator)
	return node
}
