package source

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// SampleStride is the number of records per sampled timestamp.
const SampleStride = 1024

// clockReadings are the clocks of one record.
type clockReadings struct {
	Timestamp model.Timestamp
	wallTime  int64
	reading   int64 // from getClockReading
}

// Resume is the content of a Resume record.
type Resume struct {
	Txn  model.TxnID
	Node model.NodeID
}

// segmentSummary is what the survey keeps of one segment.
type segmentSummary struct {
	// RecordCount also limits the replay, in case a running node extends the file.
	RecordCount       int64
	First, Last       clockReadings
	Ending            eventlog.Ending
	closeTime         int64
	IsOutOfOrder      bool
	SampledTimestamps []model.Timestamp
	// SampledReadings has the clock reading of each of SampledTimestamps.
	SampledReadings []int64
	TableRecords    []eventlog.Record // TableOpen and TableClose
	// CertifyPeriods holds, by shard, the clock readings of the first and the last Certify record.
	CertifyPeriods map[model.ShardID]steady.Interval
	// TimestampOffsets is the range of the records' Timestamps minus their clock readings.
	TimestampOffsets steady.Interval
	Sampler          txnSampler
	// Cancels has the records of operators' cancels.
	Cancels   []eventlog.Record
	Resumes   []Resume
	LostReads []eventlog.Record
	// FirstActivity holds, by node, the earliest Timestamp at which it is known to have run.
	FirstActivity []model.Timestamp
	// FirstBegins holds, by coordinator ID, the earliest begin of a transaction with a grant.
	FirstBegins map[uint32]model.Timestamp
}

func (s *Segment) buildSummary() (err error) {
	s.CertifyPeriods, s.FirstBegins = make(map[model.ShardID]steady.Interval), make(map[uint32]model.Timestamp)
	isStarting := s.Number == 0
	s.Ending, s.closeTime, err = s.scanRecords(func(record *eventlog.Record) {
		current := clockReadings{record.Timestamp, record.WallTime, getClockReading(record)}
		offset := int64(current.Timestamp) - current.reading
		// A node replays certificates at its start, before its Timestamps follow any wall clock.
		if s.RecordCount == 0 || isStarting {
			s.TimestampOffsets = steady.Interval{Start: offset, End: offset}
		}
		isStarting = isStarting && record.Type == eventlog.Certify
		if s.RecordCount == 0 {
			s.First = current
		}
		s.IsOutOfOrder = s.IsOutOfOrder || current.Timestamp < s.Last.Timestamp
		s.Last = current
		s.TimestampOffsets = steady.Interval{Start: min(s.TimestampOffsets.Start, offset), End: max(s.TimestampOffsets.End, offset)}
		s.RecordCount++
		if s.RecordCount%SampleStride == 0 {
			s.SampledTimestamps = append(s.SampledTimestamps, record.Timestamp)
			s.SampledReadings = append(s.SampledReadings, current.reading)
		}
		s.summarizeRecord(record)
		s.Sampler.addRecord(record)
	})
	return err
}

func (s *segmentSummary) summarizeRecord(record *eventlog.Record) {
	switch {
	case record.Type == eventlog.Grant && !record.Carried && !record.IsReclaim():
		s.observeActivity(GetCoordinatorNode(record.Txn), model.Timestamp(record.Txn.Sequence))
		begin := min(model.Timestamp(record.Txn.Sequence), record.Timestamp)
		if first, isKnown := s.FirstBegins[record.Txn.Coordinator]; !isKnown || begin < first {
			s.FirstBegins[record.Txn.Coordinator] = begin
		}
	case record.Type == eventlog.TableOpen || record.Type == eventlog.TableClose:
		s.TableRecords = append(s.TableRecords, *record)
	case record.Type == eventlog.Resume:
		node, _ := model.SplitCoordinatorID(record.Coordinator)
		s.Resumes = append(s.Resumes, Resume{record.Txn, node})
	case record.IsLostRead():
		s.LostReads = append(s.LostReads, *record)
	case record.Type == eventlog.Cancel:
		s.Cancels = append(s.Cancels, *record)
	case record.Type == eventlog.Certify && record.Certificate != nil:
		s.CertifyPeriods[record.Shard] = steady.Interval{Start: cmp.Or(s.CertifyPeriods[record.Shard].Start, s.Last.reading), End: s.Last.reading}
		for _, edge := range record.Certificate.Edges {
			s.observeActivity(edge.Node, record.Certificate.ID.DecidedAt)
		}
	}
}

func (s *segmentSummary) observeActivity(node model.NodeID, timestamp model.Timestamp) {
	if node == 0 || node > model.MaxNodeID {
		return
	}
	if missing := int(node) + 1 - len(s.FirstActivity); missing > 0 {
		s.FirstActivity = append(s.FirstActivity, make([]model.Timestamp, missing)...)
	}
	if earliest := &s.FirstActivity[node]; *earliest == 0 || timestamp < *earliest {
		*earliest = timestamp
	}
}

// GetCoordinatorNode returns the node that coordinates txn.
func GetCoordinatorNode(txn model.TxnID) model.NodeID {
	node, _ := model.SplitCoordinatorID(txn.Coordinator)
	return node
}
