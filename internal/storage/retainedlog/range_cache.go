package retainedlog

import (
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
)

const (
	// A generation of the rangeCache has 1/rangeCacheDivisor of the memory for Raft entries, which a rolling retention leaves unused.
	rangeCacheDivisor     = 8
	rangeCacheIdleTimeout = 5 * time.Second
)

// rangeCache has recently read ranges with entries of many shards, which a consumer of all shards reads at about the same time.
// It is safe for concurrent use.
type rangeCache struct {
	mutex             sync.Mutex
	current, previous map[segmentRange][]byte
	currentBytes      int
	lastUseTime       time.Time
}

// findContent returns nil for a miss. The caller must not change the result.
func (c *rangeCache) findContent(key segmentRange) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastUseTime = time.Now()
	if content := c.current[key]; content != nil {
		return content
	}
	return c.previous[key]
}

func (c *rangeCache) addContent(key segmentRange, content []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.currentBytes >= memorybudget.RaftEntries.GetBytes()/rangeCacheDivisor {
		c.current, c.previous, c.currentBytes = map[segmentRange][]byte{}, c.current, 0
	}
	c.current[key], c.currentBytes = content, c.currentBytes+len(content)
}

func (c *rangeCache) clearIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.lastUseTime) > rangeCacheIdleTimeout {
		c.current, c.previous = nil, nil
	}
}
