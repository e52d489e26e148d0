package wal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// catalog tracks each shard's durable state, and which segments hold its live entries.
type catalog struct {
	shards map[model.ShardID]*shardCatalog
	// segments are the needed segments, oldest first. The last is being written.
	segments []segmentHeader
	// isStale reports that segments may include obsolete ones.
	isStale bool
}

type shardCatalog struct {
	state []byte
	spans []span // oldest first
}

// span says that a segment is needed until the shard is truncated through lastIndex.
type span struct {
	sequence  uint64
	lastIndex uint64
}

func (c *catalog) addSegment(header segmentHeader) {
	c.segments = append(c.segments, header)
	c.isStale = true
}

func (c *catalog) getNewestSequence() uint64 { return c.segments[len(c.segments)-1].sequence }

// applyRecord accounts for a record in the newest segment.
func (c *catalog) applyRecord(applied *record) {
	if applied.kind == kindLink {
		return
	}
	shard := c.shards[applied.shard]
	if shard == nil {
		shard = &shardCatalog{}
		c.shards[applied.shard] = shard
	}
	switch applied.kind {
	case kindEntry:
		shard.addEntry(c.getNewestSequence(), applied.Index)
	case kindState:
		shard.state = append(shard.state[:0], applied.Data...)
	default:
		shard.spans = slices.DeleteFunc(shard.spans, func(candidate span) bool {
			return applied.kind == kindReset || candidate.lastIndex <= applied.Index
		})
		c.isStale = true
	}
}

func (s *shardCatalog) addEntry(sequence, entryIndex uint64) {
	last := len(s.spans) - 1
	for index := last; index >= 0 && s.spans[index].lastIndex >= entryIndex; index-- {
		s.spans[index].lastIndex = entryIndex - 1
	}
	if last >= 0 && s.spans[last].sequence == sequence {
		s.spans[last].lastIndex = entryIndex
	} else {
		s.spans = append(s.spans, span{sequence: sequence, lastIndex: entryIndex})
	}
}

// appendStates appends a record with the state of each shard.
func (c *catalog) appendStates(buffer []byte) []byte {
	for id, shard := range c.shards {
		if len(shard.state) > 0 {
			buffer = appendRecord(buffer, kindState, id, &raftpb.Entry{Data: shard.state})
		}
	}
	return buffer
}

// dropObsoleteSegments removes the segments that precede every live entry.
func (c *catalog) dropObsoleteSegments() {
	oldestSequence := c.getNewestSequence()
	for _, shard := range c.shards {
		if len(shard.spans) > 0 {
			oldestSequence = min(oldestSequence, shard.spans[0].sequence)
		}
	}
	c.segments = c.segments[oldestSequence-c.segments[0].sequence:]
	c.isStale = false
}

func (c *catalog) getLiveBytes() (liveBytes int64) {
	for _, header := range c.segments {
		liveBytes += header.size
	}
	return liveBytes
}

// findReclaimIndexes returns the truncations that shrink the needed segments to targetBytes.
func (c *catalog) findReclaimIndexes(targetBytes int64) map[model.ShardID]uint64 {
	retained := c.segments
	for excess := c.getLiveBytes() - targetBytes; excess > 0 && len(retained) > 1; retained = retained[1:] {
		excess -= retained[0].size
	}
	indexes := map[model.ShardID]uint64{}
	for id, shard := range c.shards {
		for _, candidate := range shard.spans {
			if candidate.sequence >= retained[0].sequence {
				break
			}
			indexes[id] = candidate.lastIndex
		}
	}
	return indexes
}
