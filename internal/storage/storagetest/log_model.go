package storagetest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// LogModel is the expected log of one shard. A copy is not affected by later operations.
type LogModel struct {
	state          []byte
	truncatedIndex uint64
	entries        []raftpb.Entry // above truncatedIndex
}

// ApplyRandomOperation applies the same operation to the model and to log.
func (m *LogModel) ApplyRandomOperation(random *rand.Rand, log storage.Log, shard model.ShardID) {
	state := fmt.Append(nil, random.Uint64())
	switch choice := random.IntN(100); {
	case choice < 2:
		*m = LogModel{state: state, truncatedIndex: random.Uint64N(1000)}
		log.Reset(shard, state)
	case choice < 10:
		count := random.IntN(len(m.entries) + 1)
		m.truncatedIndex, m.entries = m.truncatedIndex+uint64(count), m.entries[count:]
		log.Truncate(shard, m.truncatedIndex)
	case choice < 13:
		m.state = state
		log.Append(shard, state, nil)
	default:
		keptCount := len(m.entries)
		if choice < 20 {
			keptCount = random.IntN(keptCount + 1)
		}
		m.entries = slices.Clip(m.entries[:keptCount])
		for range 1 + random.IntN(3) {
			m.entries = append(m.entries, raftpb.Entry{
				Index: m.truncatedIndex + uint64(len(m.entries)) + 1,
				Term:  random.Uint64(),
				Type:  raftpb.EntryType(random.IntN(3)),
				Data:  MakeHalfCompressible(string(state), len(state)*random.IntN(1<<random.IntN(11))),
			})
		}
		log.Append(shard, nil, m.entries[keptCount:])
	}
}

// MatchesRecovery reports whether the contract allows Recover to return state and entries.
func (m *LogModel) MatchesRecovery(state []byte, entries []raftpb.Entry) bool {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry raftpb.Entry) bool { return entry.Index <= m.truncatedIndex })
	return bytes.Equal(m.state, state) && slices.EqualFunc(m.entries, entries, func(left, right raftpb.Entry) bool {
		return left.Index == right.Index && left.Term == right.Term && left.Type == right.Type &&
			bytes.Equal(left.Data, right.Data)
	})
}
