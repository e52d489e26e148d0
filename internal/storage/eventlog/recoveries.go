package eventlog

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// RecoveriesFileName is the file beside a node's segments with the Recovery of its latest runs, as a JSON array.
const RecoveriesFileName = "recoveries.json"

// Recovery lists the replicas of one node that could not count toward a quorum for some time, and began to recover together.
type Recovery struct {
	Node        model.NodeID `json:"node"`
	Incarnation int64        `json:"incarnation"`
	// Follower, unless it is 0, has the replicas instead of Node, which led their shards and found that they needed a snapshot.
	Follower model.NodeID `json:"follower,omitempty"`
	// StartOffset is the time from Incarnation until they were first seen recovering, or 0 if they began with the run.
	StartOffset time.Duration `json:"start_offset_ns,omitempty"`
	// Durations has the time from Incarnation until each replica was last seen recovering, or 0 if it still is.
	Durations map[model.ShardID]time.Duration `json:"durations_ns"`
}
