package rowstore

const (
	// movesPerReclaimedByte and maxMovedBytes bound the time that one reclaim call spends on rows that it keeps.
	movesPerReclaimedByte = 8
	maxMovedBytes         = 16 << 10
)

// reclaim frees up to about targetBytes of the oldest entries, while the table exceeds maxBytes or a quarter of it
// is garbage. A row moves to the end of the arena instead of being evicted if it was read since it was last
// appended (second-chance replacement), or if dropping garbage frees enough.
func (t *table) reclaim(maxBytes, targetBytes int) (hasEvicted bool) {
	movableBytes := min(movesPerReclaimedByte*targetBytes, maxMovedBytes)
	for finalBytes := max(t.usedBytes-targetBytes, 0); t.usedBytes > finalBytes; {
		isFull := t.getMemoryBytes() > maxBytes
		if !isFull && (t.garbageBytes <= t.usedBytes/4 || movableBytes <= 0) {
			break
		}
		key, value, size := parseEntry(t.getData(t.start))
		index, _ := t.findSlot(hashKey(key), key)
		switch slot := t.slots[index]; {
		case slot&^readFlag != encodeSlot(slot, t.start):
			t.garbageBytes -= size
		case movableBytes > 0 && (slot&readFlag != 0 || t.garbageBytes > t.usedBytes/8):
			movableBytes -= size
			t.slots[index] = encodeSlot(slot, t.appendEntry(key, value))
		default:
			t.clearSlot(index)
			hasEvicted = true
		}
		t.removeOldest(size)
	}
	return hasEvicted
}
