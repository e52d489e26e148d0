package shard

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

const (
	// maxUnloggedTokens is the number of ended tokens for which a table without other commands proposes an entry.
	maxUnloggedTokens = 4096
	// maxOlderTokenRanges bounds the ranges from before the previous epoch. Those locks are never restored, but a refusal names their end.
	maxOlderTokenRanges = 1024
)

// endedTokens is the replicated set of the tokens whose locks have ended. A token is logged with the next entry
// at the latest, so the next epoch knows of every release that a write to the shard has followed.
//
// A vote or a rollback replicates no revocation. Without this set, a resume with another call could
// reclaim such a lock after a failover, and overwrite a later commit (P5). See journal/resume-of-released-locks.md.
type endedTokens struct {
	// lastByFirst and firstByLast have the ranges of the current epoch. Only the tokens that still have locks separate them.
	lastByFirst, firstByLast map[uint64]uint64
	// earlierEpochs is sorted.
	earlierEpochs []stored.TokenRange
}

func (e *endedTokens) addRange(added stored.TokenRange) {
	if e.lastByFirst == nil {
		e.lastByFirst, e.firstByLast = map[uint64]uint64{}, map[uint64]uint64{}
	}
	_, isFirst := e.lastByFirst[added.First]
	if _, isLast := e.firstByLast[added.Last]; isFirst || isLast { // A restored token can end twice.
		return
	}
	if first, exists := e.firstByLast[added.First-1]; exists {
		delete(e.firstByLast, added.First-1)
		added.First = first
	}
	if last, exists := e.lastByFirst[added.Last+1]; exists {
		delete(e.lastByFirst, added.Last+1)
		added.Last = last
	}
	e.lastByFirst[added.First], e.firstByLast[added.Last] = added.Last, added.First
}

func (e *endedTokens) addTokens(tokens []uint64) {
	for _, token := range tokens {
		e.addRange(stored.TokenRange{First: token, Last: token})
	}
}

// mergeCurrentRanges returns the sorted union of others and the ranges of the current epoch, which overlap if a token has ended twice.
func (e *endedTokens) mergeCurrentRanges(others []stored.TokenRange) (merged []stored.TokenRange) {
	ranges := slices.Clone(others)
	for first, last := range e.lastByFirst {
		ranges = append(ranges, stored.TokenRange{First: first, Last: last})
	}
	slices.SortFunc(ranges, func(left, right stored.TokenRange) int { return cmp.Compare(left.First, right.First) })
	for _, next := range ranges {
		if lastIndex := len(merged) - 1; lastIndex >= 0 && next.First <= merged[lastIndex].Last {
			merged[lastIndex].Last = max(merged[lastIndex].Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (e *endedTokens) startEpoch() {
	*e = endedTokens{earlierEpochs: e.mergeCurrentRanges(e.earlierEpochs[max(len(e.earlierEpochs)-maxOlderTokenRanges, 0):])}
}

func (e *endedTokens) hasEndedInEarlierEpoch(token uint64) bool {
	index, _ := slices.BinarySearchFunc(e.earlierEpochs, token, func(r stored.TokenRange, token uint64) int { return cmp.Compare(r.Last, token) })
	return index < len(e.earlierEpochs) && e.earlierEpochs[index].First <= token && !seededbug.IsActive(seededbug.ResumeReleasedRead)
}

// contains takes linear time.
func (e *endedTokens) contains(token uint64) bool {
	for first, last := range e.lastByFirst {
		if first <= token && token <= last {
			return true
		}
	}
	return e.hasEndedInEarlierEpoch(token)
}

// appendCommands appends the command that rebuilds the set, unless that is empty.
func (e *endedTokens) appendCommands(batch []byte, c *codec.Codec) []byte {
	if len(e.lastByFirst)+len(e.earlierEpochs) == 0 {
		return batch
	}
	return stored.AppendCommand(batch, c, stored.SetEndedTokens, model.TxnID{},
		&stored.EndedTokensBody{CurrentEpoch: e.mergeCurrentRanges(nil), EarlierEpochs: e.earlierEpochs})
}

func (e *endedTokens) restoreRanges(saved *stored.EndedTokensBody) {
	*e = endedTokens{earlierEpochs: saved.EarlierEpochs}
	for _, added := range saved.CurrentEpoch {
		e.addRange(added)
	}
}

// tokenLogger adds the tokens of a table to the endedTokens.
type tokenLogger struct {
	epoch    uint64
	ended    *endedTokens
	proposer *proposer
}

// endToken logs token no later than any subsequent command takes effect.
func (l *tokenLogger) endToken(token uint64) {
	if token>>tokenEpochShift != l.epoch { // A claim cannot tell otherwise that this epoch has had the locks.
		l.ended.addRange(stored.TokenRange{First: token, Last: token})
	}
	p := l.proposer
	if p.endedTokens.Tokens = append(p.endedTokens.Tokens, token); len(p.endedTokens.Tokens) >= maxUnloggedTokens {
		p.batch = p.appendEndedTokens(p.batch)
		p.env.markDirty()
	}
}

// appendEndedTokens moves the tokens that no entry has to batch.
func (p *proposer) appendEndedTokens(batch []byte) []byte {
	if len(p.endedTokens.Tokens) > 0 {
		batch = stored.AppendCommand(batch, &p.env.buffers.codec, stored.EndTokens, model.TxnID{}, &p.endedTokens)
		p.endedTokens.Tokens = p.endedTokens.Tokens[:0]
	}
	return batch
}
