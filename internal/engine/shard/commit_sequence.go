package shard

import (
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// commitSequence follows a table's stored.Commit commands from their proposal until they are applied.
//
// A commit's number is its position in the log: replicatedState.lastCommit once it is applied. A table's proposals are
// applied in order and without gaps, so the leader knows the number when it proposes. Whoever reads an unapplied write
// has that number as its dependency. Its own commit or prepare follows in the log, and so cannot survive without it.
type commitSequence struct {
	state        *replicatedState
	lastProposed uint64
	// lastReleased is the highest commit that has released its locks before it was applied.
	lastReleased uint64
	// minVoteDependency is the highest of those with wire.CommitRequest.HasClaimableRead. If it is lost, its client may
	// get the row back, so the next holder must not vote before it is applied (P6).
	minVoteDependency uint64
	// writes has the last unapplied write of each row whose lock was released early.
	writes map[string]*unappliedWrite
}

type unappliedWrite struct {
	value  model.Value
	commit uint64
}

func newCommitSequence(state *replicatedState) *commitSequence {
	return &commitSequence{state: state, lastProposed: state.lastCommit, writes: map[string]*unappliedWrite{}}
}

// exposeWrites makes the writes of commit readable before it is applied.
func (s *commitSequence) exposeWrites(commit uint64, writes []stored.Write) {
	s.lastReleased = max(s.lastReleased, commit)
	for _, write := range writes {
		if write.IsIncrement { // Its account has the sum.
			continue
		}
		exposed := s.writes[string(write.Key)]
		if exposed == nil {
			exposed = new(unappliedWrite)
			s.writes[string(write.Key)] = exposed
		}
		data := append(bufferpool.Grow(exposed.value.Data[:0], len(write.Value.Data)), write.Value.Data...)
		*exposed = unappliedWrite{model.Value{Data: data, Exists: write.Value.Exists}, commit}
	}
}

// removeWrites forgets the writes of an applied commit, except those that a later one has replaced.
func (s *commitSequence) removeWrites(commit uint64, writes []stored.Write) {
	for _, write := range writes {
		if exposed := s.writes[string(write.Key)]; exposed != nil && exposed.commit == commit {
			bufferpool.Release(exposed.value.Data)
			delete(s.writes, string(write.Key))
		}
	}
}

// readUnapplied returns the unapplied value of key, if there is one, and makes reader depend on its commit.
// The value is valid until the next exposeWrites or removeWrites.
func (s *commitSequence) readUnapplied(reader *transaction, key string) (value model.Value, exists bool) {
	exposed := s.writes[key]
	if exposed == nil {
		return model.Value{}, false
	}
	reader.State.dependency = max(reader.State.dependency, exposed.commit)
	return exposed.value, true
}

func (s *commitSequence) isApplied(commit uint64) bool { return commit <= s.state.lastCommit }
