package node

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

// overrideFileName is the file in the data directory with the --unsafe flags of the previous start.
const overrideFileName = "last_override.json"

// overrideRecord is the content of overrideFileName.
type overrideRecord struct {
	LostNodes      []model.NodeID `json:"lost_nodes"`
	ForceQuorum    bool           `json:"force_quorum"`
	AcceptDataLoss bool           `json:"accept_data_loss"`
}

// consumeOverride records requested, and returns the part of it that the previous start did not have. Without a record,
// as in an empty directory, that is nothing: the flags may remain from an earlier incident.
func consumeOverride(directory *dataDirectory, requested replication.Override, logger *slog.Logger) (added replication.Override, _ error) {
	path := directory.getPath(overrideFileName)
	var previous overrideRecord
	if content, err := os.ReadFile(path); cmp.Or(err, json.Unmarshal(content, &previous)) == nil {
		added = previous.selectAddedFlags(requested)
	}
	if err := writeJSONFile(path, overrideRecord(requested)); err != nil {
		if added.AcceptDataLoss || added.LostNodes != nil {
			return replication.Override{}, fmt.Errorf("record the --unsafe flags: %w", err)
		}
		logger.Warn("cannot record the --unsafe flags", "error", err) // a node with a full disk must still start
	}
	if !reflect.DeepEqual(added, requested) {
		logger.Warn("ignoring --unsafe flags that may remain from an earlier incident; to use them, start once without them first",
			"requested", fmt.Sprintf("%+v", requested), "used", fmt.Sprintf("%+v", added))
	}
	return added, nil
}

func (r *overrideRecord) selectAddedFlags(requested replication.Override) replication.Override {
	added := replication.Override{AcceptDataLoss: requested.AcceptDataLoss && !r.AcceptDataLoss}
	isAdded := func(node model.NodeID) bool { return !slices.Contains(r.LostNodes, node) }
	if slices.ContainsFunc(requested.LostNodes, isAdded) || requested.ForceQuorum && !r.ForceQuorum {
		added.LostNodes, added.ForceQuorum = requested.LostNodes, requested.ForceQuorum
	} else if added.AcceptDataLoss {
		added.LostNodes = requested.LostNodes
	}
	return added
}
