package admission

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	contendedKeyRetention = 10 * time.Second
	contendedKeyCapacity  = 16384
)

// contendedKeys is a direct-mapped cache of the first keys of transactions that were recently marked or stalled at a lock.
type contendedKeys struct {
	// lastExpiry spares a cache miss while there is no contention.
	lastExpiry time.Duration
	entries    [contendedKeyCapacity]contendedKey
}

type contendedKey struct {
	// hash covers the class too, so that a key is contended only for the class that met congestion after it.
	hash   uint32
	expiry time.Duration
}

func (k *contendedKeys) add(class model.Class, key wire.KeyHash, now time.Duration) {
	hash := uint32(class) ^ uint32(key)
	k.lastExpiry = now + contendedKeyRetention
	k.entries[hash%contendedKeyCapacity] = contendedKey{hash, k.lastExpiry}
}

func (k *contendedKeys) contains(class model.Class, key wire.KeyHash, now time.Duration) bool {
	hash := uint32(class) ^ uint32(key)
	entry := &k.entries[hash%contendedKeyCapacity]
	return now < k.lastExpiry && entry.hash == hash && now < entry.expiry
}
