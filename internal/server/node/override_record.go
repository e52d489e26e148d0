package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

const (
	// overrideFileName is the file in the data directory with the --unsafe flags of the previous start.
	overrideFileName = "last_override.json"
	// overridePermitName is the file that an operator creates in the data directory if the copy of the record cannot be written.
	overridePermitName = "allow_override"
	// A record that its node has not refreshed for maxOverrideRecordAge may be that of a bare mount point or of a restored copy.
	maxOverrideRecordAge    = time.Hour
	overrideRefreshInterval = 5 * time.Minute
)

// overrideRecord is the content of overrideFileName, and of its copy beside the configuration file.
type overrideRecord struct {
	LostNodes      []model.NodeID `json:"lost_nodes"`
	ForceQuorum    bool           `json:"force_quorum"`
	AcceptDataLoss bool           `json:"accept_data_loss"`
	RefreshTime    time.Time      `json:"refresh_time"`
}

func writeOverrideRecord(path string, flags replication.Override) error {
	return writeJSONFile(path, overrideRecord{flags.LostNodes, flags.ForceQuorum, flags.AcceptDataLoss, time.Now()})
}

// readOverrideRecord returns nil if the file at path is missing or unreadable.
func readOverrideRecord(path string) *overrideRecord {
	record := new(overrideRecord)
	if content, err := os.ReadFile(path); cmp.Or(err, json.Unmarshal(content, record)) != nil {
		return nil
	}
	return record
}

// consumeOverride records options.Override, and returns the part of it that the previous start did not have, with this data
// directory or any other. Without a recent record in the directory that is nothing: the flags may remain from an earlier incident.
func consumeOverride(options *Options) (added replication.Override, _ error) {
	requested, logger := options.Override, options.Logger
	path, copyPath := filepath.Join(options.DataDirectory, overrideFileName), getCopyPath(options, "-"+overrideFileName)
	if previous := readOverrideRecord(path); previous != nil && time.Since(previous.RefreshTime).Abs() < maxOverrideRecordAge {
		added = previous.selectAddedFlags(requested)
	}
	addedInDirectory := added
	if previous := readOverrideRecord(copyPath); previous != nil {
		added = previous.selectAddedFlags(added)
	}
	permitPath := filepath.Join(options.DataDirectory, overridePermitName)
	hasPermit := os.Remove(permitPath) == nil // durable with the next write
	if err := writeOverrideRecord(path, requested); err != nil {
		if added.AcceptDataLoss || added.LostNodes != nil {
			return replication.Override{}, fmt.Errorf("record the --unsafe flags: %w", err)
		}
		logger.Warn("cannot record the --unsafe flags", "error", err) // a node with a full disk must still start
		addedInDirectory = added
	}
	if err := writeOverrideRecord(copyPath, requested); err != nil { // the configuration's directory may be read-only
		logger.Warn("cannot record the --unsafe flags outside the data directory", "path", copyPath, "error", err)
		if hasPermit { // No start without the flags could clear those that the copy still has.
			added = addedInDirectory
		} else if addedInDirectory.AcceptDataLoss || addedInDirectory.LostNodes != nil { // They may have acted in another directory.
			logger.Warn("without that record, --unsafe flags act only if the permit file exists", "permit_file", permitPath)
			added = replication.Override{}
		}
	}
	if !reflect.DeepEqual(added, requested) {
		logger.Warn("ignoring --unsafe flags that may remain from an earlier incident; to use them, start once without them first",
			"requested", fmt.Sprintf("%+v", requested), "used", fmt.Sprintf("%+v", added))
	}
	return added, nil
}

// refreshOverrideRecord keeps the record in dataDirectory recent until ctx ends. A failed write only lets it expire.
func refreshOverrideRecord(ctx context.Context, dataDirectory string, requested replication.Override) {
	for ticks := time.Tick(overrideRefreshInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			_ = writeOverrideRecord(filepath.Join(dataDirectory, overrideFileName), requested)
		}
	}
}

// selectAddedFlags includes requested.LostNodes if that list is longer, or is the argument of an added flag.
func (r *overrideRecord) selectAddedFlags(requested replication.Override) replication.Override {
	added := replication.Override{
		ForceQuorum: requested.ForceQuorum && !r.ForceQuorum, AcceptDataLoss: requested.AcceptDataLoss && !r.AcceptDataLoss,
	}
	isAdded := func(node model.NodeID) bool { return !slices.Contains(r.LostNodes, node) }
	if added.ForceQuorum || added.AcceptDataLoss || slices.ContainsFunc(requested.LostNodes, isAdded) {
		added.LostNodes = requested.LostNodes
	}
	return added
}
