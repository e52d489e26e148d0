package coordinator

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	// keyElementBytes is the approximate memory of a callKey and its element of lockCall.values.
	keyElementBytes = 56
	// keyBatchBytes of a spilled call's keys are in memory while it takes its locks. They fit a key of model.MaxKeyBytes.
	keyBatchBytes = maxUnchargedProgramBytes
	// keyHeaderBytes precede each key in the file: a 32-bit checksum of the rest of the record, the key's length, callerIndex, shard, mode and two flags.
	keyHeaderBytes = 4 + 2 + 2 + 4 + 3
)

var errDamagedKeyRecord = errors.New("checksum mismatch in a record of the call's keys")

// largeKeyList is the state of a call whose keys exceed keyBatchBytes. It has either a charge or a file.
//
// With a file, lockCall.keys is one batch at a time, whose values the call discards. Each wait is an ordinary request, which the
// detector sees, and a batch is read regardless of any other call. With all its locks, the call loads all keys in the window of the valueBudget.
type largeKeyList struct {
	charge programCharge
	file   loop.SpillFile
	// shards has the distinct shards of all keys in file.
	shards []model.ShardID
	// nextOffset is the start of the next batch in file.
	nextOffset, fileBytes int
	// loadedBytes is the memory of all keys, and valueBytes the size of their values once all are granted.
	loadedBytes, valueBytes int
	isLoaded                bool
}

// isSpilled, needsLoad and hasNextBatch accept nil.
func (k *largeKeyList) isSpilled() bool    { return k != nil && k.file != nil }
func (k *largeKeyList) needsLoad() bool    { return k.isSpilled() && !k.isLoaded }
func (k *largeKeyList) hasNextBatch() bool { return k.isSpilled() && k.nextOffset < k.fileBytes }

func (l *lockCall) estimateKeyBytes() int { return len(l.keyBytes) + keyElementBytes*len(l.keys) }

// limitKeys charges or spills the keys of a call without steps. It precedes the first request.
func (d *lockDriver) limitKeys(txn *transaction) {
	byteCount := txn.call.estimateKeyBytes()
	if byteCount <= keyBatchBytes {
		return
	}
	if charge, isCharged := d.txns.programBudget.tryCharge(byteCount, txn.ticket.GetLimiter().GetClassName()); isCharged {
		txn.call.largeKeys = &largeKeyList{charge: charge}
	} else {
		d.spillKeys(txn)
	}
}

// spillKeys precedes the first request. It does nothing if the keys fit one batch.
func (d *lockDriver) spillKeys(txn *transaction) {
	l := &txn.call
	if l.estimateKeyBytes() <= keyBatchBytes {
		return
	}
	records := l.encodeKeys()
	l.largeKeys = &largeKeyList{
		file: d.writeSpillFile(txn, records, len(records)), shards: l.listShards(), fileBytes: len(records), loadedBytes: l.estimateKeyBytes(),
	}
	_ = l.decodeNextBatch(records[:min(len(records), keyBatchBytes)]) // These records have not been on the disk.
}

// releaseKeys frees a largeKeyList, except for the contendedKey of the reply. It may be repeated.
func (t *txnTable) releaseKeys(l *lockCall) {
	if l.largeKeys == nil {
		return
	}
	if t.programBudget.removeCharge(l.largeKeys.charge); l.largeKeys.isSpilled() {
		l.largeKeys.file.Delete()
	}
	l.largeKeys, l.keys, l.keyBytes = nil, slices.Clone(l.keys[:1]), slices.Clone(l.getKey(l.contendedKey))
	l.keys[0].start, l.keys[0].end, l.contendedKey = 0, 0, callKey{end: int32(len(l.keyBytes))}
	l.grantedCount, l.targetCount, l.triedCount = 0, 1, 0
}

// loadNextBatch follows the grant of a whole batch. The call stays pending without a request until the file has been read.
func (d *lockDriver) loadNextBatch(txn *transaction) {
	l, k, read := &txn.call, txn.call.largeKeys, deferredRead{txn: txn, lockCount: txn.requests.lockCount}
	l.deferral, l.delivery, l.grantedCount, l.triedCount = deferralQueued, deliveryUnsent, 0, 0
	txn.limits.clearExpiry() // The caller's limit applies to waiting for locks.
	k.file.ReadRange(k.nextOffset, min(k.fileBytes-k.nextOffset, keyBatchBytes), d.makeSpillReader(read, func(records []byte) error {
		err := l.decodeNextBatch(records)
		if err == nil {
			l.endDeferral(deferralNone)
			d.requestNextKeys(txn)
		}
		return err
	}))
}

// loadKeys continues the call of read, which has all its locks and is in deferralQueued.
func (d *lockDriver) loadKeys(read deferredRead) {
	l := &read.txn.call
	l.largeKeys.file.Read(d.makeSpillReader(read, func(records []byte) error {
		_, err := l.decodeKeys(records, l.largeKeys.loadedBytes)
		if err == nil {
			l.largeKeys.isLoaded = true
			l.rewindKeys()
			d.loadCall(read)
		}
		return err
	}))
}

// unloadKeys follows rewindKeys. A spilled call keeps one key, which it holds, because a pending call must have one.
func (l *lockCall) unloadKeys(valueBytes int) {
	if k := l.largeKeys; k.isSpilled() {
		k.isLoaded, k.valueBytes = false, max(k.valueBytes, valueBytes)
		key := l.keys[0]
		keyBytes := slices.Clone(l.getKey(key))
		key.start, key.end, key.callerIndex = 0, int32(len(keyBytes)), 0
		l.replaceKeys([]callKey{key}, keyBytes)
	}
}

// replaceKeys requires that no request or round is pending.
func (l *lockCall) replaceKeys(keys []callKey, keyBytes []byte) {
	l.keys, l.keyBytes, l.contendedKey, l.grantedCount, l.triedCount = keys, keyBytes, callKey{}, 0, 0
	l.targetAllKeys()
	l.allocateValues()
}

func (l *lockCall) encodeKeys() []byte {
	records := make([]byte, 0, len(l.keyBytes)+keyHeaderBytes*len(l.keys))
	for _, key := range l.keys {
		start := len(records)
		records = binary.LittleEndian.AppendUint16(append(records, 0, 0, 0, 0), uint16(key.end-key.start))
		records = binary.LittleEndian.AppendUint16(records, uint16(key.callerIndex))
		records = binary.LittleEndian.AppendUint32(records, uint32(key.shard))
		records = append(append(records, byte(key.mode), byte(encodeFlag(key.isLogged)), byte(encodeFlag(key.isUnread))), l.getKey(key)...)
		binary.LittleEndian.PutUint32(records[start:], uint32(xxhash.Sum64(records[start+4:])))
	}
	return records
}

// decodeKeys replaces the call's keys with the leading complete records that fit maxBytes of memory, and returns their size in records.
func (l *lockCall) decodeKeys(records []byte, maxBytes int) (recordBytes int, _ error) {
	var keys []callKey
	keyBytes := make([]byte, 0, len(records))
	for rest := records; len(rest) >= keyHeaderBytes; rest = records[recordBytes:] {
		size := int(binary.LittleEndian.Uint16(rest[4:]))
		if keyHeaderBytes+size > len(rest) || len(keyBytes)+size+keyElementBytes*(len(keys)+1) > maxBytes {
			break
		}
		record := rest[:keyHeaderBytes+size]
		if binary.LittleEndian.Uint32(record) != uint32(xxhash.Sum64(record[4:])) {
			return 0, errDamagedKeyRecord
		}
		keys = append(keys, callKey{
			start: int32(len(keyBytes)), end: int32(len(keyBytes) + size), callerIndex: int32(binary.LittleEndian.Uint16(record[6:])),
			shard: model.ShardID(binary.LittleEndian.Uint32(record[8:])), mode: model.Mode(record[12]), isLogged: record[13] != 0, isUnread: record[14] != 0,
		})
		keyBytes, recordBytes = append(keyBytes, record[keyHeaderBytes:]...), recordBytes+len(record)
	}
	if len(keys) == 0 {
		return 0, errDamagedKeyRecord
	}
	l.replaceKeys(keys, keyBytes)
	return recordBytes, nil
}

// decodeNextBatch requires that records starts at largeKeyList.nextOffset.
func (l *lockCall) decodeNextBatch(records []byte) error {
	recordBytes, err := l.decodeKeys(records, keyBatchBytes)
	if err != nil {
		return err
	}
	for index := range l.keys {
		l.keys[index].callerIndex = int32(index)
	}
	l.largeKeys.nextOffset += recordBytes
	l.discardValues()
	return nil
}
