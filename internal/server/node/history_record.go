package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/nodehistory"
	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// historyFileName is the file in the data directory with the node's history, which a node without replicas has nowhere else.
const historyFileName = "history.json"

// historyRecord is the content of historyFileName.
type historyRecord struct {
	// History is 0 until it is confirmed, so that one foreign peer cannot bind an empty directory for good.
	History  uint64          `json:"history"`
	Runs     []model.NodeRun `json:"runs"`
	Checksum uint64          `json:"checksum"`
}

func (r *historyRecord) computeChecksum() uint64 {
	return xxhash.Sum64(fmt.Append(nil, r.History, r.Runs))
}

func readHistoryRecord(path string) (record historyRecord, _ error) {
	content, err := os.ReadFile(path)
	if err := cmp.Or(err, json.Unmarshal(content, &record)); err != nil {
		return historyRecord{}, err
	}
	if record.Checksum != record.computeChecksum() {
		return historyRecord{}, errors.New("checksum does not match the content")
	}
	return record, nil
}

// openHistoryRecord loads the record, adds this run, and keeps the file current. The replicas must be loaded, because their history has priority.
func (s *server) openHistoryRecord() error {
	path, self := s.directory.getPath(historyFileName), s.options.Node
	record, err := readHistoryRecord(path)
	if errors.Is(err, fs.ErrNotExist) {
		if s.hadRaftLog { // an earlier release recorded no runs
			record.Runs = []model.NodeRun{{Node: self, Incarnation: nodehistory.AnyIncarnation}}
		}
	} else if err != nil {
		s.options.Logger.Warn("ignoring damaged history record", "path", path, "error", err)
	}
	if record.History != 0 && !s.history.BindCluster(record.History) {
		record = historyRecord{}
	}
	s.history.Changes, s.history.Retention = wakeup.NewSignal(), s.options.Cluster.Limits.OutcomeRetention
	current := model.NodeRun{Node: self, Incarnation: s.loops[0].Context.Incarnation, Start: model.Timestamp(s.events.GetIncarnation())}
	for _, run := range record.Runs {
		s.history.AddRun(run)
		if run.Node == self {
			current.Start = max(current.Start, run.Start+1)
		}
	}
	s.history.AddRun(current)
	s.saveHistoryRecord(&record)
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ctx.Err() == nil {
			_ = s.history.Changes.Wait(ctx) // one more write follows the end of ctx
			s.saveHistoryRecord(&record)
		}
	})
	s.addCleanup(writer.Wait)
	s.addCleanup(cancel)
	return nil
}

// saveHistoryRecord only logs a failure, because a node with a full disk must still start.
func (s *server) saveHistoryRecord(record *historyRecord) {
	if s.history.IsConfirmed() {
		record.History = s.history.GetCluster()
	}
	record.Runs, _ = s.history.ListRuns(0)
	record.Checksum = record.computeChecksum()
	runsPath := s.directory.getPath(filepath.Join(EventsDirectoryName, eventlog.RunsFileName))
	if err := errors.Join(writeJSONFile(s.directory.getPath(historyFileName), record), writeJSONFile(runsPath, selectLatestRuns(record.Runs))); err != nil {
		s.options.Logger.Warn("cannot record the node's history", "error", err)
	}
}

// selectLatestRuns requires runs in order of node and start.
func selectLatestRuns(runs []model.NodeRun) []model.NodeRun {
	latest := slices.Clone(runs)
	slices.Reverse(latest)
	return slices.CompactFunc(latest, func(left, right model.NodeRun) bool { return left.Node == right.Node })
}
