package rowstore

const (
	// movesPerReclaimedByte and maxMovedBytes bound the time that one reclaim call spends on rows that it keeps.
	movesPerReclaimedByte = 8
	maxMovedBytes         = 16 << 10
)

// reclaim frees up to about targetBytes of the oldest entries, while the table exceeds maxBytes or a quarter of it is garbage.
func (t *table) reclaim(maxBytes, targetBytes int) (hasEvicted bool) {
	movableBytes := min(movesPerReclaimedByte*targetBytes, maxMovedBytes)
	for finalBytes := max(t.usedBytes-targetBytes, 0); t.usedBytes > finalBytes; {
		isFull := t.getMemoryBytes() > maxBytes
		if !isFull && (t.garbageBytes <= t.usedBytes/4 || movableBytes <= 0) {
			break
		}
		movedBytes, isEvicted := t.recycleOldest(movableBytes > 0)
		movableBytes, hasEvicted = movableBytes-movedBytes, hasEvicted || isEvicted
	}
	return hasEvicted
}

// recycleOldest removes the oldest entry. If canMove, its row moves to the end of the arena instead of being evicted
// if it was read since it was last appended (second-chance replacement), or if dropping garbage frees enough.
func (t *table) recycleOldest(canMove bool) (movedBytes int, isEvicted bool) {
	key, value, size := parseEntry(t.getData(t.start))
	hash := hashKey(key)
	array := t.getArray(hash)
	index, _ := t.findSlot(array, hash, key)
	switch slot := array.slots[index]; {
	case slot&^readFlag != encodeSlot(slot, t.start):
		t.garbageBytes -= size
	case canMove && (slot&readFlag != 0 || t.garbageBytes > t.usedBytes/8):
		movedBytes = size
		array.slots[index] = encodeSlot(slot, t.appendEntry(key, value))
	default:
		t.clearSlot(array, index)
		isEvicted = true
	}
	t.removeOldest(size)
	return movedBytes, isEvicted
}
