package client

import (
	"bytes"
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

const (
	contendedKeySlotCount = 1024
	// contentionDecayTime is the age at which a report of contention counts 1/e.
	contentionDecayTime = 5 * time.Second
	// minPrimaryLead is the difference of scores, a factor of 2 in reports, by which a key must exceed the default primary key.
	// The last step's row is held for a much shorter time as the primary than an earlier one.
	minPrimaryLead = math.Ln2
	// maxReportAge is the age, in contentionDecayTime, at which a single report stops to count.
	maxReportAge = 2
	// overlapInterval is shorter than any commit, so calls that begin within it are concurrent.
	overlapInterval = 100 * time.Microsecond
	// maxComparedSteps keeps a large call from displacing the recent writes of all others. It also bounds the compared keys of a lock call.
	maxComparedSteps = 32
)

var (
	contentionSeed  = maphash.MakeSeed()
	contentionStart = time.Now()
)

// contendedKeys counts the recent reports of contention for each key. They come from replies, and from concurrent calls of
// this client: a burst would otherwise be queued before its first reply, and hold the row several times as long.
// It is only a hint, so concurrent updates may lose a report. See journal/primary-choice.md.
type contendedKeys struct {
	slots [contendedKeySlotCount]contendedKeySlot
	// recentWrites has the hash of the last key that a step has written, plus the number of its overlapInterval.
	recentWrites [contendedKeySlotCount]atomic.Uint64
}

// contendedKeySlot has the score of one key: the logarithm of the sum of e^t over its reports, with t from convertToScore.
// Scores of different times are thus comparable, and need no periodic decay.
type contendedKeySlot struct {
	hash, scoreBits atomic.Uint64
}

// convertToScore returns the score of one report at the time now, which counts from contentionStart.
func convertToScore(now time.Duration) float64 { return float64(now) / float64(contentionDecayTime) }

func hashKey(key []byte) uint64 { return maphash.Bytes(contentionSeed, key) }

func (c *contendedKeys) getSlot(hash uint64) *contendedKeySlot {
	return &c.slots[hash%contendedKeySlotCount]
}

// getScore returns negative infinity for a key without reports.
func (c *contendedKeys) getScore(hash uint64) float64 {
	if slot := c.getSlot(hash); slot.hash.Load() == hash {
		return math.Float64frombits(slot.scoreBits.Load())
	}
	return math.Inf(-1)
}

// addReport counts a report against another key in the same slot, so the more frequent one keeps the slot.
func (c *contendedKeys) addReport(key []byte, now time.Duration) {
	hash, score := hashKey(key), convertToScore(now)
	slot := c.getSlot(hash)
	switch occupant, count := slot.hash.Load(), math.Exp(math.Float64frombits(slot.scoreBits.Load())-score); {
	case occupant == hash:
		slot.scoreBits.Store(math.Float64bits(score + math.Log(count+1)))
	case count > 1:
		slot.scoreBits.Store(math.Float64bits(score + math.Log(count-1)))
	default:
		slot.scoreBits.Store(math.Float64bits(score))
		slot.hash.Store(hash)
	}
}

// addWrite reports key if another call has just written it.
func (c *contendedKeys) addWrite(key []byte, now time.Duration) {
	hash := hashKey(key)
	if write := hash + uint64(now/overlapInterval); c.recentWrites[hash%contendedKeySlotCount].Swap(write) == write {
		c.addReport(key, now)
	}
}

// choosePrimaryKey returns the most contended key that the pipelined call writes, or defaultKey if that is about as contended.
func (c *contendedKeys) choosePrimaryKey(call *pb.Call, defaultKey string, now time.Duration) string {
	for index, step := range call.Steps[:min(len(call.Steps), maxComparedSteps)] {
		isSameWrite := func(earlier *pb.Step) bool {
			return StepKind(earlier.Kind).isWrite() && bytes.Equal(earlier.Key, step.Key)
		}
		// Concurrent increments do not wait for each other, and one primary for all would load one event loop.
		if kind := StepKind(step.Kind); kind.isWrite() && kind != StepIncrement && !slices.ContainsFunc(call.Steps[:index], isSameWrite) {
			c.addWrite(step.Key, now)
		}
	}
	return c.chooseKey(defaultKey, now, func(considerKey func([]byte)) {
		for _, step := range call.Steps {
			if StepKind(step.Kind).isWrite() {
				considerKey(step.Key)
			}
		}
		for _, write := range call.Writes {
			considerKey(write.Key)
		}
	})
}

// chooseLockedKey returns the most contended key that the lock call takes exclusively, or defaultKey if that is about as contended.
// Readers do not wait for each other, and one node for all of them would limit their rate.
func (c *contendedKeys) chooseLockedKey(call *pb.Call, defaultKey string, now time.Duration) string {
	return c.chooseKey(defaultKey, now, func(considerKey func([]byte)) {
		for index, key := range call.Keys[:min(len(call.Keys), maxComparedSteps)] {
			if call.Operation == pb.Operation_OPERATION_LOCK_EXCLUSIVE || index < len(call.Exclusive) && call.Exclusive[index] {
				considerKey(key)
			}
		}
	})
}

// chooseKey returns the key of visitKeys with the highest score, if that is recent and exceeds the score of defaultKey by minPrimaryLead.
func (c *contendedKeys) chooseKey(defaultKey string, now time.Duration, visitKeys func(considerKey func([]byte))) string {
	var bestKey []byte
	bestScore := c.getScore(maphash.String(contentionSeed, defaultKey)) + minPrimaryLead
	visitKeys(func(key []byte) {
		if score := c.getScore(hashKey(key)); score > bestScore {
			bestKey, bestScore = key, score
		}
	})
	if bestKey == nil || bestScore < convertToScore(now)-maxReportAge {
		return defaultKey
	}
	return string(bestKey)
}

// choosePrimaryKey returns defaultKey for a cluster that ignores pb.Call.PrimaryKey, where a lookup with another key would be wrong.
func (c *Client) choosePrimaryKey(call *pb.Call, defaultKey string) string {
	if streams := c.pool.routes.Load().streams; len(streams) == 0 || !streams[0].placement.Load().GetAcceptsPrimaryKey() {
		return defaultKey
	}
	return c.contendedKeys.choosePrimaryKey(call, defaultKey, time.Since(contentionStart))
}

// setPrimaryKey names key in the pipelined request, unless it is defaultKey.
func (r *request) setPrimaryKey(key, defaultKey string) {
	if key != defaultKey {
		r.call.PrimaryKey = append(r.call.PrimaryKey[:0], key...)
	}
}

// recordContention accepts a nil reply.
func (a *attempt) recordContention(reply *pb.Reply) {
	if key := reply.GetContendedKey(); len(key) > 0 {
		a.client.contendedKeys.addReport(key, time.Since(contentionStart))
	}
}
