package rowstore

import "sync"

// sortedPrefix has the newest entry of each key among the first entryCount entries of an arena, which end at limit.
type sortedPrefix struct {
	items      []sortItem
	entryCount int
	limit      address
}

// sortCache lets the views of one dirty layer share the order of its older entries.
// Each of many short snapshots would otherwise sort all rows since the last checkpoint.
type sortCache struct {
	mutex  sync.Mutex
	prefix sortedPrefix
	// visitedCount is the number of entries after prefix that views have visited.
	visitedCount int
}

// getPrefix returns a sorted prefix of entries, which may be empty. It sorts all of them
// once the views have spent about as much on the entries after the prefix.
func (c *sortCache) getPrefix(entries *arena) sortedPrefix {
	const visitsPerSort = 2
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.prefix.entryCount > entries.entryCount { // It lacks the entries that later ones have replaced.
		return sortedPrefix{}
	}
	if c.visitedCount += entries.entryCount - c.prefix.entryCount; c.visitedCount > visitsPerSort*entries.entryCount {
		items := entries.sortMatching(0, func([]byte) bool { return true })
		c.prefix, c.visitedCount = sortedPrefix{items, entries.entryCount, entries.getLimit()}, 0
	}
	return c.prefix
}

// sortMatching sorts the entries from first whose keys match.
func (a *arena) sortMatching(first address, isMatch func(key []byte) bool) (items []sortItem) {
	for entry, key := range a.listKeys(first) {
		if isMatch(key) {
			items = append(items, sortItem{entry: entry})
		}
	}
	return a.sortEntries(items)
}
