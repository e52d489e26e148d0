package admission

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	contendedKeyRetention = 10 * time.Second
	contendedKeyCapacity  = 4096
)

// keyHash identifies a first key within one class.
type keyHash uint32

func hashKey(class model.Class, key []byte) keyHash {
	return keyHash(xxhash.Sum64(key)) ^ keyHash(class)
}

// contendedKeys is a direct-mapped cache of the first keys of transactions that were recently marked at a lock.
type contendedKeys struct {
	entries [contendedKeyCapacity]contendedKey
}

type contendedKey struct {
	hash   keyHash
	expiry time.Duration
}

func (k *contendedKeys) add(hash keyHash, now time.Duration) {
	k.entries[hash%contendedKeyCapacity] = contendedKey{hash, now + contendedKeyRetention}
}

func (k *contendedKeys) contains(hash keyHash, now time.Duration) bool {
	entry := k.entries[hash%contendedKeyCapacity]
	return entry.hash == hash && now < entry.expiry
}
