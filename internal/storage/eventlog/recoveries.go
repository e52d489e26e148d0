package eventlog

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// RecoveriesFileName is the file beside a node's segments with the Recovery of its latest runs, as a JSON array.
const RecoveriesFileName = "recoveries.json"

// Recovery lists the replicas of one run that could not count toward a quorum for some time after its start.
type Recovery struct {
	Node        model.NodeID `json:"node"`
	Incarnation int64        `json:"incarnation"`
	// Durations has the time from Incarnation until each replica was last seen recovering, or 0 if it still is.
	Durations map[model.ShardID]time.Duration `json:"durations_ns"`
}
