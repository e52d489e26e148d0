package storage_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// openView is a row view and its expected rows.
type openView struct {
	storage.RowView
	rows map[string]string
}

func (c *replicaChecker) openView() openView {
	// No client can write the empty key.
	delete(c.current.rows, "")
	c.replica.Write(nil, model.Value{})
	view := openView{c.replica.OpenRowView(), maps.Clone(c.current.rows)}
	added, deleted := "a"+c.generateKey(4), "a"+c.generateKey(2)
	view.Write([]byte(added), model.Value{Data: []byte("added"), Exists: true})
	view.Write([]byte(deleted), model.Value{})
	view.rows[added] = "added"
	delete(view.rows, deleted)
	return view
}

func (c *replicaChecker) checkView(view openView) {
	var ranges []storage.KeyRange
	var expected, actual [][2]string
	for range 1 + c.random.IntN(2) {
		start, end := max(c.generateKey(3), "\x00"), c.generateKey(3)
		ranges = append(ranges, storage.KeyRange{Start: []byte(start), End: []byte(end)})
		for _, key := range slices.Sorted(maps.Keys(view.rows)) {
			if start <= key && key < end {
				expected = append(expected, [2]string{key, view.rows[key]})
			}
		}
	}
	limit := storage.PageLimit{RowCount: 1 + c.random.IntN(200), ByteCount: math.MaxInt, MaxPageBytes: c.random.IntN(2) * c.random.IntN(4<<10)}
	var fitting model.RowList
	rowCount := 0
	for ; rowCount < min(len(expected), limit.RowCount); rowCount++ {
		fitting = fitting.AppendRow([]byte(expected[rowCount][0]), []byte(expected[rowCount][1]))
		if limit.MaxPageBytes > 0 && len(fitting) > limit.MaxPageBytes {
			break
		}
	}
	c.pendingCount++
	view.ReadRanges(ranges, limit, func(page storage.RowPage, err error) {
		require.NoError(c.t, err)
		c.pendingCount--
		for key, value := range page.Rows.ListRows {
			actual = append(actual, [2]string{string(key), string(value)})
		}
		require.True(c.t, slices.Equal(expected[:rowCount], actual), "the page is %q, expected %q", actual, expected[:rowCount])
		require.Equal(c.t, len(expected) > rowCount, page.HasMore)
		require.Equal(c.t, len(fitting)-len(page.Rows), page.NextRowBytes)
		if page.HasMore {
			require.Equal(c.t, expected[rowCount][0], string(page.NextKey))
		}
	})
}

func (c *replicaChecker) checkDescendingPage(view openView) {
	keys := storage.KeyRange{Start: []byte(max(c.generateKey(3), "\x00")), End: []byte(c.generateKey(3))}
	limit := storage.PageLimit{RowCount: 1 + c.random.IntN(50), ByteCount: 1 + c.random.IntN(32<<10)}
	var expected storage.RowPage
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(view.rows))) {
		if keys.Contains([]byte(key)) {
			expected.AddRow([]byte(key), []byte(view.rows[key]), limit)
		}
	}
	c.pendingCount++
	view.ReadDescending(keys, limit, func(page storage.RowPage, err error) {
		require.NoError(c.t, err)
		c.pendingCount--
		require.Equal(c.t, expected.RowCount, page.RowCount)
		require.True(c.t, slices.Equal(expected.Rows, page.Rows), "the page is %.200q, expected %.200q", page.Rows, expected.Rows)
		require.Equal(c.t, expected.HasMore, page.HasMore)
	})
}

func TestRowViewIgnoresLaterWritesAndCheckpoints(t *testing.T) {
	runOnAllDisks(t, func(t *testing.T, disk testDisk, loop *storagetest.Loop) {
		c := &replicaChecker{t: t, loop: loop, random: rand.New(rand.NewPCG(5, 5)), current: replicaModel{}.clone()}
		c.replica, _ = disk.openStore().OpenReplica(3)
		for range 12 {
			view := c.openView()
			for operation := range 600 {
				if c.applyRandomOperation(); operation%20 == 19 {
					c.checkDescendingPage(view)
					c.checkView(view)
				}
			}
			view.Close()
		}
		loop.RunUntil(func() bool { return c.pendingCount == 0 })
	})
}

// Views of one layer share the order of its older rows, whichever of them is read first.
func TestRowViewsOfOneLayerAreReadInAnyOrder(t *testing.T) {
	runOnAllDisks(t, func(t *testing.T, disk testDisk, loop *storagetest.Loop) {
		c := &replicaChecker{t: t, loop: loop, random: rand.New(rand.NewPCG(6, 6)), current: replicaModel{}.clone()}
		c.replica, _ = disk.openStore().OpenReplica(3)
		var views []openView
		for index := range 3000 {
			key, value := "a"+c.generateKey(4), fmt.Sprint(index)
			c.replica.Write([]byte(key), model.Value{Data: []byte(value), Exists: true})
			if c.current.rows[key] = value; index%10 == 0 {
				views = append(views, c.openView())
				c.checkView(views[len(views)-1-c.random.IntN(min(len(views), 8))])
				loop.RunUntil(func() bool { return c.pendingCount == 0 })
			}
		}
		for _, view := range views {
			view.Close()
		}
	})
}

// Few rows exist, so most pages begin with an empty range, into which rows are written during and between the reads.
func TestCurrentPageHasTheRowsOfItsCall(t *testing.T) {
	runOnAllDisks(t, func(t *testing.T, disk testDisk, loop *storagetest.Loop) {
		random, rows, pendingCount := rand.New(rand.NewPCG(7, 7)), map[string]bool{}, 0
		replica, _ := disk.openStore().OpenReplica(3)
		drawKey := func(keyCount int) []byte { return []byte{'a' + byte(random.IntN(keyCount))} }
		for range 5000 {
			key, exists := drawKey(20), random.IntN(6) == 0
			replica.Write(key, model.Value{Exists: exists})
			rows[string(key)] = exists
			keys, limit := storage.KeyRange{Start: drawKey(3), End: drawKey(21)}, storage.PageLimit{RowCount: 2, ByteCount: math.MaxInt}
			var expected storage.RowPage
			for _, key := range slices.Sorted(maps.Keys(rows)) {
				if rows[key] && keys.Contains([]byte(key)) {
					expected.AddRow([]byte(key), nil, limit)
				}
			}
			pendingCount++
			replica.ReadPage(keys, limit, func(page storage.RowPage, err error) {
				require.NoError(t, err)
				require.Equal(t, expected, page)
				pendingCount--
			})
			if random.IntN(200) == 0 {
				loop.AwaitCallback(func(done func()) { replica.Checkpoint(nil, done) })
			} else if random.IntN(4) == 0 {
				loop.RunUntil(func() bool { return pendingCount == 0 })
			}
		}
		loop.RunUntil(func() bool { return pendingCount == 0 })
	})
}
