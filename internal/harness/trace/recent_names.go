package trace

import "github.com/cespare/xxhash/v2"

// recentNameCount is the least number of names that RecentNames remembers.
const recentNameCount = 1 << 20

// RecentNames is a set, in bounded memory, of the 64-bit hashes of at least the last
// million names added. The zero value is empty.
type RecentNames struct {
	current, previous map[uint64]struct{}
}

// Add inserts name.
func (r *RecentNames) Add(name string) {
	if r.current == nil || len(r.current) == recentNameCount {
		r.previous, r.current = r.current, map[uint64]struct{}{}
	}
	r.current[xxhash.Sum64String(name)] = struct{}{}
}

// Contains reports whether name was added recently.
func (r *RecentNames) Contains(name string) bool {
	hash := xxhash.Sum64String(name)
	_, isFound := r.current[hash]
	if !isFound {
		_, isFound = r.previous[hash]
	}
	return isFound
}
