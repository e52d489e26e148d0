package wal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// catalog tracks each shard's durable state, and which segments hold its live entries.
type catalog struct {
	shards map[model.ShardID]*shardCatalog
	// segments are the needed segments, oldest first. The last is being written.
	segments []writtenSegment
	// isStale reports that segments may include obsolete ones.
	isStale bool
}

// writtenSegment is a segment whose first length bytes are durable.
type writtenSegment struct {
	segmentHeader
	length int64
}

type shardCatalog struct {
	state []byte
	loss  storage.LogLoss
	// The shard has the entries above truncatedIndex through lastIndex. All three fields are 0 after a reset.
	truncatedIndex, lastIndex, lastTerm uint64
	spans                               []span // oldest first
}

// span says that a segment is needed until the shard is truncated through lastIndex.
type span struct {
	sequence  uint64
	lastIndex uint64
}

func (c *catalog) addSegment(header segmentHeader) {
	c.segments = append(c.segments, writtenSegment{segmentHeader: header, length: segmentHeaderBytes})
	c.isStale = true
}

func (c *catalog) setNewestLength(length int64) {
	newest := &c.segments[len(c.segments)-1]
	newest.length, newest.size = length, max(newest.size, length)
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
		shard.lastIndex, shard.lastTerm = applied.Index, applied.Term
	case kindLast:
		shard.lastIndex, shard.lastTerm = applied.Index, applied.Term
	case kindState:
		shard.state = append(shard.state[:0], applied.Data...)
	case kindLoss:
		shard.loss = storage.LogLoss{Term: applied.Term, Index: applied.Index}
	case kindReset:
		*shard = shardCatalog{state: shard.state, loss: shard.loss}
		c.isStale = true
	case kindTruncate:
		shard.truncatedIndex = max(shard.truncatedIndex, applied.Index)
		shard.spans = slices.DeleteFunc(shard.spans, func(candidate span) bool { return candidate.lastIndex <= applied.Index })
		c.isStale = true
	case kindLink, kindCompressed:
	}
}

func (s *shardCatalog) addEntry(sequence, entryIndex uint64) {
	if s.lastIndex <= s.truncatedIndex || entryIndex <= s.truncatedIndex {
		s.truncatedIndex = entryIndex - 1
	}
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

// appendSummary appends records with the state and the range of entries of each shard.
// They make older segments obsolete, and tell a salvage which shards a damaged batch concerns.
func (c *catalog) appendSummary(buffer []byte) []byte {
	for id, shard := range c.shards {
		if len(shard.state) > 0 {
			buffer = appendRecord(buffer, kindState, id, &raftpb.Entry{Data: shard.state})
		}
		buffer = appendRecord(buffer, kindLoss, id, &raftpb.Entry{Term: shard.loss.Term, Index: shard.loss.Index})
		buffer = appendRecord(buffer, kindLast, id, &raftpb.Entry{Term: shard.lastTerm, Index: shard.lastIndex})
		buffer = appendRecord(buffer, kindTruncate, id, &raftpb.Entry{Index: shard.truncatedIndex})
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

// findReclaimIndexes returns the truncations that shrink the needed segments to targetBytes,
// and release those before intactSequence.
func (c *catalog) findReclaimIndexes(targetBytes int64, intactSequence uint64) map[model.ShardID]uint64 {
	retained := c.segments
	excess := c.getLiveBytes() - targetBytes
	for ; len(retained) > 1 && (excess > 0 || retained[0].sequence < intactSequence); retained = retained[1:] {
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
