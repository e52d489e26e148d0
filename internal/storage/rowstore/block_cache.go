package rowstore

import "github.com/cockroachdb/pebble/v2"

const (
	// tableBytesPerCachedByte leaves room for all block indexes and filters, which are about a hundredth of the tables.
	tableBytesPerCachedByte = 64
	minBlockCacheBytes      = 1 << 20
)

// blockCache is Pebble's cache. It takes from an eighth to half of Options.CacheBytes, so that the miss of a small row reads only its data block.
type blockCache struct {
	*pebble.Cache
	// reservedBytes is the part of its capacity that it may not use, until releaseReservation.
	reservedBytes      int64
	releaseReservation func()
}

func (s *Store) openBlockCache() {
	s.blocks = blockCache{Cache: pebble.NewCache(max(s.options.CacheBytes/2, minBlockCacheBytes)), releaseReservation: func() {}}
	s.resizeBlockCache(0)
}

// resizeBlockCache leaves the rest to the row cache. Calls must not overlap.
func (s *Store) resizeBlockCache(tableBytes int64) {
	totalBytes, cache := max(s.options.CacheBytes, 0), &s.blocks
	sizeBytes := min(max(tableBytes/tableBytesPerCachedByte, totalBytes/8), totalBytes/2)
	s.caches.maxBytes.Store(totalBytes - sizeBytes)
	if reservedBytes := cache.MaxSize() - max(sizeBytes, minBlockCacheBytes); reservedBytes != cache.reservedBytes {
		cache.releaseReservation()
		cache.reservedBytes, cache.releaseReservation = reservedBytes, cache.Reserve(int(reservedBytes))
	}
	s.startEvictions()
}
