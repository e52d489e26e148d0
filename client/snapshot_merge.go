package client

import (
	"container/heap"
	"slices"
)

const (
	// maxPageDoublings limits the growth of the pages of a shard that supplies a long run of rows, as those of one tag are.
	maxPageDoublings = 4
	// During a long run, up to maxExtendedCursors of the cursors that follow it read extendedPageCount more pages ahead.
	// The scan would otherwise wait for one round trip per page.
	maxExtendedCursors = 6
	extendedPageCount  = 4
)

// shardCursor has the unread rows of one page, and reads the next page ahead.
type shardCursor struct {
	scanPage
	read     func(doublingCount int) scanPage
	nextPage chan scanPage
	// doublingCount grows with each page, and is reset by a row of another shard.
	doublingCount int
	// isExtended is set while nextPage will have several pages, and wasExtended while scanPage has them.
	isExtended, wasExtended bool
}

func startCursor(read func(doublingCount int) scanPage) *shardCursor {
	cursor := &shardCursor{scanPage: scanPage{hasMore: true}, read: read, nextPage: make(chan scanPage, 1)}
	go cursor.readAhead(cursor.nextPage, 0)
	return cursor
}

func (c *shardCursor) readAhead(result chan<- scanPage, doublingCount int) {
	result <- c.read(doublingCount)
}

// extendNextPage appends further pages to the one that is being read.
func (c *shardCursor) extendNextPage() {
	pending, result := c.nextPage, make(chan scanPage, 1)
	c.nextPage, c.isExtended = result, true
	go func() {
		page := <-pending
		for pageCount := 0; page.hasMore && pageCount < extendedPageCount; pageCount++ {
			previous := page
			page = c.read(maxPageDoublings)
			page.rows, page.byteCount = append(previous.rows, page.rows...), previous.byteCount+page.byteCount
		}
		result <- page
	}()
}

// refill leaves rows empty only after the last page or an error.
func (c *shardCursor) refill() error {
	if len(c.rows) == 0 && c.hasMore {
		c.wasExtended, c.isExtended = c.isExtended, false
		if c.scanPage = <-c.nextPage; c.hasMore {
			go c.readAhead(c.nextPage, c.doublingCount)
			c.doublingCount = min(c.doublingCount+2, maxPageDoublings)
		}
	}
	return c.err
}

// cursorHeap implements heap.Interface for cursors that have rows.
type cursorHeap []*shardCursor

func (h *cursorHeap) Len() int { return len(*h) }
func (h *cursorHeap) Less(left, right int) bool {
	return (*h)[left].rows[0].Key < (*h)[right].rows[0].Key
}
func (h *cursorHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *cursorHeap) Push(cursor any)      { *h = append(*h, cursor.(*shardCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// extendFollowingCursors extends the cursors nearest to the root, which include the next two in key order.
func (h *cursorHeap) extendFollowingCursors() {
	extendedCount := 0
	for _, cursor := range (*h)[1:] {
		if cursor.isExtended || cursor.wasExtended {
			extendedCount++
		}
	}
	for _, cursor := range (*h)[1:min(len(*h), 1+maxExtendedCursors)] {
		if cursor.hasMore && !cursor.isExtended && extendedCount < maxExtendedCursors {
			cursor.extendNextPage()
			extendedCount++
		}
	}
}

// mergeRows passes visit the rows of all cursors in key order, until it returns false.
func (h *cursorHeap) mergeRows(visit func(KeyValue) bool) error {
	for _, cursor := range *h {
		if err := cursor.refill(); err != nil {
			return err
		}
	}
	*h = slices.DeleteFunc(*h, func(cursor *shardCursor) bool { return len(cursor.rows) == 0 })
	for heap.Init(h); len(*h) > 0 && visit((*h)[0].rows[0]); {
		first := (*h)[0]
		if first.rows = first.rows[1:]; len(first.rows) == 0 && first.doublingCount == maxPageDoublings {
			h.extendFollowingCursors()
		}
		switch err := first.refill(); {
		case err != nil:
			return err
		case len(first.rows) == 0:
			heap.Pop(h)
		default:
			if heap.Fix(h, 0); (*h)[0] != first {
				first.doublingCount = 0
			}
		}
	}
	return nil
}
