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
	// Both lists are sorted. Only the tokens that still have locks separate the ranges of currentEpoch.
	currentEpoch, earlierEpochs []stored.TokenRange
}

// addRange accepts an overlap, because a restored token can end twice.
func (e *endedTokens) addRange(added stored.TokenRange) {
	ranges := e.currentEpoch
	start, _ := searchTokenRanges(ranges, max(added.First, 1)-1)
	end := start
	for ; end < len(ranges) && ranges[end].First <= added.Last+1; end++ {
		added = stored.TokenRange{First: min(added.First, ranges[end].First), Last: max(added.Last, ranges[end].Last)}
	}
	e.currentEpoch = slices.Replace(ranges, start, end, added)
}

// searchTokenRanges returns the index of the first of ranges that does not end before token.
// It begins with the last ones, which nearly always have the result, and share a cache line.
func searchTokenRanges(ranges []stored.TokenRange, token uint64) (index int, isContained bool) {
	const recentCount = 4
	if start := len(ranges) - recentCount; start > 0 && ranges[start-1].Last < token {
		index = start
	}
	offset, _ := slices.BinarySearchFunc(ranges[index:], token, func(r stored.TokenRange, token uint64) int { return cmp.Compare(r.Last, token) })
	index += offset
	return index, index < len(ranges) && ranges[index].First <= token
}

func (e *endedTokens) addTokens(tokens []uint64) {
	for _, token := range tokens {
		e.addRange(stored.TokenRange{First: token, Last: token})
	}
}

// mergeCurrentRanges returns the sorted union of others and the ranges of the current epoch, which overlap if a token has ended twice.
func (e *endedTokens) mergeCurrentRanges(others []stored.TokenRange) (merged []stored.TokenRange) {
	ranges := slices.Concat(others, e.currentEpoch)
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
	_, isContained := searchTokenRanges(e.earlierEpochs, token)
	return isContained && !seededbug.IsActive(seededbug.ResumeReleasedRead)
}

func (e *endedTokens) contains(token uint64) bool {
	_, isContained := searchTokenRanges(e.currentEpoch, token)
	return isContained || e.hasEndedInEarlierEpoch(token)
}

// appendCommands appends the command that rebuilds the set, unless that is empty.
func (e *endedTokens) appendCommands(batch []byte, c *codec.Codec) []byte {
	if len(e.currentEpoch)+len(e.earlierEpochs) == 0 {
		return batch
	}
	return stored.AppendCommand(batch, c, stored.SetEndedTokens, model.TxnID{},
		&stored.EndedTokensBody{CurrentEpoch: e.currentEpoch, EarlierEpochs: e.earlierEpochs})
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
