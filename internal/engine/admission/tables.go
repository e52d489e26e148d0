package admission

import (
	"bytes"
	"math/bits"
	"time"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

const (
	// namedGateCount bounds the memory for any number of table names. Two tables with the same hash share a gate.
	namedGateCount = 1024
	// sharedGateIndex is the gate of the keys that name no table.
	sharedGateIndex = namedGateCount

	// A name is confirmed as a table's once about minTableKeys different keys have begun with it.
	minTableKeys = 8
	// More than maxUnconfirmedNames in one namePeriod are taken for identifiers of entities, and not for small tables.
	maxUnconfirmedNames = 16
	namePeriod          = 10 * time.Second

	// A key that begins with minHexDigits hexadecimal digits, as a UUID does, names no table.
	minHexDigits = 8
)

// tableIndex assigns keys to gates. Keys such as "alice/balance" begin with an identifier.
// With a gate for each, no gate would see enough transactions to limit them.
type tableIndex struct {
	names            [namedGateCount]observedName
	unconfirmedCount int
	// unconfirmedUseCount counts the period's transactions whose name was unconfirmed. It omits a name
	// while that has over a quarter of them, or one hot row would make every other small table infrequent.
	unconfirmedUseCount int
	periodStart         time.Duration
}

// observedName is a first word of recent keys.
type observedName struct {
	hash uint64
	// keyBits has one bit set for each key's hash. It is 0 in an unused entry.
	keyBits        uint64
	useCount       int // while unconfirmed
	isSeenInPeriod bool
}

func (n *observedName) isConfirmed() bool { return bits.OnesCount64(n.keyBits) >= minTableKeys }

// chooseGate returns the index of the gate for a transaction whose first lock is on key.
func (t *tableIndex) chooseGate(key []byte, now time.Duration) uint64 {
	if now-t.periodStart > namePeriod {
		t.startPeriod(now)
	}
	word, _ := cutTableName(key)
	if len(word) == 0 {
		return sharedGateIndex
	}
	hash := xxhash.Sum64(word)
	index := hash % namedGateCount
	name := &t.names[index]
	if !name.isConfirmed() && (name.hash == hash || !t.isFrequent(name)) {
		t.recordKey(name, hash, key)
	}
	if name.isConfirmed() && name.hash == hash {
		name.isSeenInPeriod = true
	} else if t.unconfirmedCount > maxUnconfirmedNames && (name.hash != hash || !t.isFrequent(name)) {
		return sharedGateIndex
	}
	return index
}

// isFrequent distinguishes a busy table of a few rows from one identifier among many.
func (t *tableIndex) isFrequent(name *observedName) bool {
	return name.useCount >= minTableKeys && name.useCount*maxUnconfirmedNames > t.unconfirmedUseCount
}

// recordKey counts key in the unconfirmed entry name, from which it evicts any name with another hash.
func (t *tableIndex) recordKey(name *observedName, hash uint64, key []byte) {
	if name.keyBits == 0 {
		t.unconfirmedCount++
	}
	if name.hash != hash {
		*name = observedName{hash: hash}
	}
	name.useCount++
	if name.useCount <= max(minTableKeys, t.unconfirmedUseCount/4) {
		t.unconfirmedUseCount++
	}
	name.keyBits |= 1 << (xxhash.Sum64(key) % 64)
	if name.isConfirmed() {
		t.unconfirmedCount--
	}
}

// startPeriod keeps only the confirmed names that are still in use.
func (t *tableIndex) startPeriod(now time.Duration) {
	t.periodStart, t.unconfirmedCount, t.unconfirmedUseCount = now, 0, 0
	for index := range t.names {
		if name := &t.names[index]; name.isSeenInPeriod {
			name.isSeenInPeriod = false
		} else {
			*name = observedName{}
		}
	}
}

// FindLaterTable returns the name of key's table, unless that is the table of firstKey. A common first
// word may be a namespace, as in "shop:order:1" and "shop:stock:2", so the second words then decide.
func FindLaterTable(firstKey, key []byte) (name []byte, exists bool) {
	firstName, firstRest := cutTableName(firstKey)
	name, rest := cutTableName(key)
	if bytes.Equal(firstName, name) {
		firstName, _ = cutWord(firstRest)
		name, _ = cutWord(rest)
	}
	return name, !bytes.Equal(firstName, name)
}

// cutTableName returns the first word of key, after its {tag}.
func cutTableName(key []byte) (name, rest []byte) {
	if tag, afterTag, isClosed := bytes.Cut(key, []byte("}")); isClosed && key[0] == '{' {
		if key = afterTag; len(afterTag) == 0 {
			key = tag
		}
	}
	return cutWord(key)
}

// cutWord skips punctuation, and returns the letters, underscores and hyphens that follow.
func cutWord(text []byte) (word, rest []byte) {
	text = bytes.TrimLeftFunc(text, unicode.IsPunct)
	if len(text) >= minHexDigits && !bytes.ContainsFunc(text[:minHexDigits], isNotHexDigit) {
		return nil, nil
	}
	if end := bytes.IndexFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && r != '_' && r != '-' }); end >= 0 {
		return text[:end], text[end:]
	}
	return text, nil
}

func isNotHexDigit(r rune) bool { return !unicode.Is(unicode.ASCII_Hex_Digit, r) }
