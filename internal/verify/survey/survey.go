// Package survey finds what the replays need in advance: leaders, faults, missing records and clock offsets.
package survey

import (
	"context"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// Survey is what the replays need to know in advance.
type Survey struct {
	Input    *source.Input
	Clocks   *clocks.Alignment
	Faults   *faultModel
	Clients  *historySurvey
	findings *findings.Collection

	shards map[model.ShardID]*shardTimeline
	losses []loss
	// CanceledTxns are those that an operator asked to cancel, and ConfirmedCancels those for which that succeeded.
	CanceledTxns, ConfirmedCancels map[model.TxnID]bool
	// laterCoordinators has the nodes on which each transaction was resumed.
	laterCoordinators map[model.TxnID][]model.NodeID
	// lostReads has the records of each transaction that read a staged commit which was then lost.
	lostReads map[model.TxnID][]eventlog.Record
	// horizon is the Timestamp up to which the logs of running nodes are complete.
	horizon model.Timestamp
	// End is the record, or clean close, with the latest steady time.
	End source.Instant
	// endTime is the checker's own wall time when it had read all logs.
	endTime     int64
	RecordCount int64
	// TornStreamCount is the number of streams without a clean close.
	TornStreamCount int
}

// ReadInput reads all input. Call ReportLosses once the checked range is set.
func ReadInput(ctx context.Context, input *source.Input, found *findings.Collection) (*Survey, error) {
	if err := input.BuildSummaries(ctx); err != nil {
		return nil, err
	}
	s := &Survey{Input: input, findings: found, horizon: steady.MaxTimestamp, endTime: time.Now().UnixNano()}
	s.mergeSegmentSummaries()
	s.Faults = newFaultModel(s)
	s.Clocks = clocks.NewAlignment(input, found, s.Faults.hasNodeFault)
	if err := s.surveyHistories(ctx); err != nil {
		return nil, err
	}
	if err := s.Clocks.AnchorClocks(ctx); err != nil {
		return nil, err
	}
	s.End, s.shards = findEnd(input.Processes), buildTimelines(input.Streams)
	s.Faults.addLogEvidence()
	s.findLosses()
	return s, nil
}

func (s *Survey) mergeSegmentSummaries() {
	s.CanceledTxns, s.laterCoordinators = make(map[model.TxnID]bool), make(map[model.TxnID][]model.NodeID)
	s.ConfirmedCancels, s.lostReads = make(map[model.TxnID]bool), make(map[model.TxnID][]eventlog.Record)
	for _, summary := range s.Input.ListSegments() {
		s.RecordCount += summary.RecordCount
		for _, record := range summary.Cancels {
			s.CanceledTxns[record.Txn] = true
			if record.IsConfirmedCancel() {
				s.ConfirmedCancels[record.Txn] = true
			}
		}
		for _, resume := range summary.Resumes {
			s.laterCoordinators[resume.Txn] = appendUnique(s.laterCoordinators[resume.Txn], resume.Node)
		}
		for _, record := range summary.LostReads {
			s.lostReads[record.Txn] = append(s.lostReads[record.Txn], record)
		}
		if summary.IsOutOfOrder {
			s.findings.Add(findings.NewViolation(report.P2, nil, "the records of segment %q are not in timestamp order", summary.Path))
		}
	}
}

// IsResumed reports whether a shard has recorded a resume of txn.
func (s *Survey) IsResumed(txn model.TxnID) bool { return len(s.laterCoordinators[txn]) > 0 }

// AddLostWriters adds the coordinators and shards of the lost commits that reader depends on, directly or not, to members.
func (s *Survey) AddLostWriters(members *Scope, reader model.TxnID) {
	for _, record := range s.lostReads[reader] {
		isVisited := slices.Contains(members.txns, record.Holder)
		members.AddCoordinator(record.Holder)
		for _, shard := range record.Shards {
			members.AddShard(shard)
		}
		if !isVisited {
			s.AddLostWriters(members, record.Holder)
		}
	}
}

// HasLogsDuring reports whether period overlaps the time from the first record until the nodes stopped, or until now.
func (s *Survey) HasLogsDuring(period steady.TimestampRange) bool {
	logged := steady.TimestampRange{First: steady.MaxTimestamp, Last: steady.ConvertToTimestamp(s.End.Time)}
	for _, p := range s.Input.Processes {
		logged.First = min(logged.First, p.GetFirstTimestamp())
	}
	if s.horizon != steady.MaxTimestamp {
		logged.Last = max(logged.Last, s.horizon)
	}
	return logged.Overlaps(period)
}

func findEnd(processes []*source.Process) (end source.Instant) {
	for _, p := range processes {
		if endTime := max(p.LastTime, p.CloseTime); p.HasRecords && (!end.IsSet() || endTime > end.Time) {
			end = source.Instant{Timestamp: steady.MaxTimestamp, Time: endTime, Stream: p.Streams[0]}
		}
	}
	return end
}
