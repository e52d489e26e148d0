package coordinator

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// maxGrantLogBytes bounds the encoding of a claim.
	maxGrantLogBytes = model.MaxResumeStateBytes
	// overflowMarker ends a grantLog that omits later grants.
	overflowMarker = 0
	// lockPointMarker precedes the end of each reply's bytes: the 8 of its lock point, and then its checksum.
	lockPointMarker = 0xFF
	checksumBytes   = 4
	// historyMarker precedes the 8 bytes of the cluster history that made the grants.
	historyMarker = 0xFE
	// generationMarker precedes the generation of the owner that has sent a reply, unless that is 0.
	generationMarker = 0xFD
	// prefixFlag is added to the mode byte of a prefix lock.
	prefixFlag = 0x40
	// maxPooledLogBytes and maxPooledLogs bound the memory of a grantLogPool.
	maxPooledLogBytes = 256
	maxPooledLogs     = 4096
	// minIndexedLogBytes exceeds maxPooledLogBytes, because a grantIndex refers to the log's buffer.
	minIndexedLogBytes = 1 << 10
)

// loggedGrant is one lock that a transaction was granted.
type loggedGrant struct {
	// key is that of a row, or the prefix of a prefix lock. It omits the 1 KiB marker of model.MakePrefixLockKey.
	key          []byte
	isPrefix     bool
	mode         model.Mode
	token, epoch uint64
	// dependency is wire.LockReply.Dependency.
	dependency uint64
	// change is set for model.Increment.
	change model.BoundedDelta
}

// isOfRow reports whether g is the lock of the row with key.
func (g *loggedGrant) isOfRow(key []byte) bool { return !g.isPrefix && bytes.Equal(g.key, key) }

func (g *loggedGrant) makeClaimedGrant() wire.ClaimedGrant {
	claimed := wire.ClaimedGrant{Key: string(g.key), Mode: g.mode}
	if g.isPrefix {
		claimed.Key = model.MakePrefixLockKey(claimed.Key)
	}
	if g.mode == model.Increment {
		claimed.Change = new(g.change)
	}
	return claimed
}

// grantLog lists a transaction's grants, for claims. Clients keep a copy of encoded as their resume state.
type grantLog struct {
	// encoded has, for each grant, a mode byte, the token, epoch, dependency and key length as varints, and the key.
	// The change of an increment follows. Only a commit call has those, so no client's copy does.
	encoded []byte
	// lockPoint is the highest that visitGrants has found in a client's copy.
	lockPoint model.Timestamp
	// clusterHistory is what visitGrants has found in a client's copy, or 0.
	clusterHistory uint64
	// sentBytes is the prefix of encoded that the client has received.
	sentBytes int32
	// replyCount is the number of replies that have carried those bytes, and checksum is that of the last one.
	replyCount    int32
	checksum      uint32
	hasOverflowed bool
	// resumePoints has those of the owners that have replies in a client's copy.
	resumePoints []wire.ResumePoint
	// index is nil until the first claim from a large log.
	index *grantIndex
}

// grantIndex groups the grants in the first indexedBytes of a log by shard. If each shard's
// claim decoded the whole log, a few wide transactions would stall the loop for an election timeout.
type grantIndex struct {
	byShard      map[model.ShardID][]loggedGrant
	indexedBytes int
}

// appendGrant takes the key of a lock in grant.key, and ignores grant.isPrefix.
func (l *grantLog) appendGrant(grant loggedGrant) {
	switch grant.key, grant.isPrefix = model.ParsePrefixLockKey(grant.key); {
	case l.hasOverflowed:
	case len(l.encoded)+len(grant.key) > maxGrantLogBytes:
		l.encoded, l.hasOverflowed = append(l.encoded, overflowMarker), true
	default:
		modeByte := byte(grant.mode)
		if grant.isPrefix {
			modeByte |= prefixFlag
		}
		l.encoded = append(l.encoded, modeByte)
		for _, number := range [...]uint64{grant.token, grant.epoch, grant.dependency, uint64(len(grant.key))} {
			l.encoded = binary.AppendUvarint(l.encoded, number)
		}
		if l.encoded = append(l.encoded, grant.key...); grant.mode == model.Increment {
			for _, number := range [...]int64{grant.change.Delta, grant.change.Low, grant.change.High} {
				l.encoded = binary.LittleEndian.AppendUint64(l.encoded, uint64(number))
			}
		}
	}
}

// takeUnsent returns the bytes for the next reply of transaction id, with its lockPoint. They are valid until the next appendGrant.
// The first ones also have clusterHistory, unless it is 0.
func (l *grantLog) takeUnsent(id model.TxnID, generation uint8, lockPoint model.Timestamp, clusterHistory uint64) []byte {
	extended := l.encoded
	if l.sentBytes == 0 && clusterHistory != 0 {
		extended = binary.LittleEndian.AppendUint64(append(extended, historyMarker), clusterHistory)
	}
	if generation > 0 {
		extended = append(extended, generationMarker, generation)
	}
	extended = binary.LittleEndian.AppendUint64(append(extended, lockPointMarker), uint64(lockPoint))
	l.addReply(id, extended[l.sentBytes:])
	extended = binary.LittleEndian.AppendUint32(extended, l.checksum)
	unsent := extended[l.sentBytes:]
	l.encoded = extended[:len(l.encoded)]
	l.sentBytes = int32(len(l.encoded))
	return unsent
}

// addReply chains the checksum, so that it covers id, replyBytes and all earlier replies in their order.
func (l *grantLog) addReply(id model.TxnID, replyBytes []byte) {
	var hash xxhash.Digest
	hash.ResetWithSeed(id.Sequence ^ uint64(id.Coordinator)<<32 ^ uint64(l.checksum))
	_, _ = hash.Write(replyBytes) // It never fails.
	l.checksum = uint32(hash.Sum64())
	l.replyCount++
}

// restoreState replaces the log with a client's state, and passes each grant to visit. It reports whether state has
// exactly the first replies of transaction id. Any two such states share the first grant, whose shard admits one owner (P5).
func (l *grantLog) restoreState(id model.TxnID, state []byte, visit func(loggedGrant)) (isValid bool) {
	*l = grantLog{encoded: slices.Clone(state)}
	hasValidChecksums, lastGeneration := true, uint8(0)
	return l.visitRecords(visit, func(endOffset int, generation uint8) {
		if generation > lastGeneration {
			l.resumePoints, lastGeneration = append(l.resumePoints, wire.ResumePoint{Generation: generation, Checksum: l.checksum}), generation
		}
		l.addReply(id, state[l.sentBytes:endOffset-checksumBytes])
		hasValidChecksums = hasValidChecksums && l.checksum == binary.LittleEndian.Uint32(state[endOffset-checksumBytes:])
		l.sentBytes = int32(endOffset)
	}) && hasValidChecksums && int(l.sentBytes) == len(state)
}

// visitGrants passes each grant to visit, until the log overflows or is malformed.
func (l *grantLog) visitGrants(visit func(loggedGrant)) { l.visitRecords(visit, func(int, uint8) {}) }

// visitRecords is visitGrants that also reports where each reply of a client's copy ends, and whether it has reached the end of the log.
func (l *grantLog) visitRecords(visit func(loggedGrant), visitReplyEnd func(endOffset int, generation uint8)) (isComplete bool) {
	var generation uint8
	for rest := l.encoded; len(rest) > 0; {
		if rest[0] == lockPointMarker && len(rest) > 8+checksumBytes {
			l.lockPoint, rest = max(l.lockPoint, model.Timestamp(binary.LittleEndian.Uint64(rest[1:]))), rest[9+checksumBytes:]
			visitReplyEnd(len(l.encoded)-len(rest), generation)
			continue
		}
		if rest[0] == generationMarker && len(rest) > 1 {
			generation, rest = rest[1], rest[2:]
			continue
		}
		if rest[0] == historyMarker && len(rest) > 8 {
			l.clusterHistory, rest = binary.LittleEndian.Uint64(rest[1:]), rest[9:]
			continue
		}
		grant, keyBytes := loggedGrant{mode: model.Mode(rest[0] &^ prefixFlag), isPrefix: rest[0]&prefixFlag != 0}, uint64(0)
		rest = rest[1:]
		for _, number := range [...]*uint64{&grant.token, &grant.epoch, &grant.dependency, &keyBytes} {
			var size int
			if *number, size = binary.Uvarint(rest); size <= 0 || *number == 0 && number != &grant.dependency {
				return false
			}
			rest = rest[size:]
		}
		if grant.mode < model.Shared || grant.mode > model.Increment || keyBytes > uint64(min(len(rest), model.MaxStoredKeyBytes)) {
			return false
		}
		if grant.key, rest = rest[:keyBytes], rest[keyBytes:]; model.IsPrefixLockKey(grant.key) || grant.isPrefix && keyBytes > model.MaxScanPrefixBytes {
			return false
		}
		if grant.mode == model.Increment {
			for _, number := range [...]*int64{&grant.change.Delta, &grant.change.Low, &grant.change.High} {
				if len(rest) < 8 {
					return false
				}
				*number, rest = int64(binary.LittleEndian.Uint64(rest)), rest[8:]
			}
		}
		visit(grant)
	}
	return true
}

// visitShardGrants passes each grant on shard to visit.
func (l *grantLog) visitShardGrants(shard model.ShardID, findShard func(key []byte) model.ShardID, visit func(loggedGrant)) {
	if len(l.encoded) < minIndexedLogBytes {
		l.visitGrants(func(grant loggedGrant) {
			if findShard(grant.key) == shard {
				visit(grant)
			}
		})
		return
	}
	l.updateIndex(findShard)
	for _, grant := range l.index.byShard[shard] {
		visit(grant)
	}
}

func (l *grantLog) updateIndex(findShard func(key []byte) model.ShardID) {
	if l.index == nil {
		l.index = &grantIndex{byShard: map[model.ShardID][]loggedGrant{}}
	}
	unindexed := grantLog{encoded: l.encoded[l.index.indexedBytes:]}
	unindexed.visitGrants(func(grant loggedGrant) {
		shard := findShard(grant.key)
		l.index.byShard[shard] = append(l.index.byShard[shard], grant)
	})
	l.index.indexedBytes = len(l.encoded)
}

// grantLogPool reuses the buffers of ended transactions.
type grantLogPool [][]byte

func (p *grantLogPool) takeLog() grantLog {
	lastIndex := len(*p) - 1
	if lastIndex < 0 {
		return grantLog{encoded: make([]byte, 0, maxPooledLogBytes/2)}
	}
	buffer := (*p)[lastIndex]
	*p = (*p)[:lastIndex]
	return grantLog{encoded: buffer}
}

func (p *grantLogPool) releaseLog(log *grantLog) {
	if cap(log.encoded) <= maxPooledLogBytes && len(*p) < maxPooledLogs {
		*p = append(*p, log.encoded[:0])
	}
	*log = grantLog{}
}
