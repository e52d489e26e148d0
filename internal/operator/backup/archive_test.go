package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/backup/changelog"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

const (
	fakeShardCount = 3
	fakeClusterID  = "cluster"
	// fakeTickCount is the number of nanoseconds after fakeStartTime in which changes commit, one each.
	fakeTickCount = 6000
)

var fakeStartTime = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

func getFakeTime(tick int) *time.Time { return new(fakeStartTime.Add(time.Duration(tick))) }

// fakeFeed has the rows of a snapshot, and the later changes. A cursor is the index of the next batch.
type fakeFeed struct {
	baseRows map[string]string
	// changes are in the order of their commit times, unlike those of batches.
	changes []client.Change
	batches []client.ChangeBatch
}

func newFakeFeed(seed uint64) *fakeFeed {
	random, feed := rand.New(rand.NewPCG(seed, 0)), &fakeFeed{baseRows: map[string]string{}}
	const keyCount, batchSize = 900, 50
	getKey := func(index int) string {
		if index%100 == 1 {
			return model.RequestRecordPrefix + fmt.Sprint(index)
		}
		return fmt.Sprintf("{t%d}%d", index%7, index)
	}
	for index := 0; index < 2*keyCount; index += 1 + random.IntN(2) {
		feed.baseRows[getKey(index)] = fmt.Sprintf("%+04d", random.IntN(100))
	}
	for tick := 1; tick <= fakeTickCount; tick++ {
		index := random.IntN(1 + random.IntN(keyCount))
		change := client.Change{Key: getKey(index), CommitTime: *getFakeTime(tick), Value: fmt.Append(nil, random.Int64N(1000))}
		switch choice := random.IntN(10); {
		case choice == 0:
			change.IsDeleted, change.Value = true, nil
		case index%5 == 1:
			change.Value = storagetest.MakeIncompressible(fmt.Sprint(tick), random.IntN(300))
		case choice > 2 || index%5 == 0:
			change.IsIncrement, change.Delta = true, random.Int64N(200)-100
		}
		feed.changes = append(feed.changes, change)
	}
	// Changes of different rows, and increments of one row, can arrive in any order.
	arrivals := slices.Clone(feed.changes)
	for range 40 * len(arrivals) {
		index := random.IntN(len(arrivals) - 1)
		if a, b := arrivals[index], arrivals[index+1]; a.Key != b.Key || a.IsIncrement && b.IsIncrement {
			arrivals[index], arrivals[index+1] = b, a
		}
	}
	for start := 0; start < len(arrivals); start += batchSize {
		resolvedTime := *getFakeTime(fakeTickCount)
		for _, later := range arrivals[start+batchSize:] {
			if !later.CommitTime.After(resolvedTime) {
				resolvedTime = later.CommitTime.Add(-1)
			}
		}
		feed.batches = append(feed.batches,
			client.ChangeBatch{Changes: arrivals[start:][:batchSize], Cursor: strconv.Itoa(len(feed.batches) + 1), ResolvedTime: resolvedTime})
	}
	return feed
}

func (f *fakeFeed) computeRows(tick int) map[string]string {
	rows := maps.Clone(f.baseRows)
	for _, change := range f.changes[:tick] {
		if number, _ := strconv.ParseInt(rows[change.Key], 10, 64); change.IsIncrement {
			rows[change.Key] = fmt.Sprint(number + change.Delta)
		} else if rows[change.Key] = string(change.Value); change.IsDeleted {
			delete(rows, change.Key)
		}
	}
	return rows
}

func (f *fakeFeed) writeRows(directory string, content *manifest) error {
	return writeFakeRows(directory, content, fakeShardCount, maps.All(f.baseRows))
}

func writeFakeRows(directory string, content *manifest, shardCount int, rows iter.Seq2[string, string]) (err error) {
	writers := make([]*rowFileWriter, shardCount)
	for shard := range writers {
		if writers[shard], err = createRowFile(directory, shard); err != nil {
			return err
		}
	}
	for key, value := range rows {
		err = cmp.Or(err, writers[model.FindShard(key, shardCount)].writeRow([]byte(key), []byte(value)))
	}
	for _, writer := range writers {
		err, content.Files = cmp.Or(err, writer.finish(), writer.file.Close()), append(content.Files, writer.Totals)
	}
	content.Totals = sumTotals(content.Files)
	return err
}

// newFollower returns a follower whose feed ends with lastErr before the batch with endIndex.
func (f *fakeFeed) newFollower(directory string, endIndex int, lastErr error) *follower {
	created := &follower{directory: directory, progress: &Progress{output: io.Discard}, maxFileBytes: 8 << 10}
	following := make(chan struct{})
	created.onFollowing = func(TimeRange) { close(following) }
	created.readChanges = func(ctx context.Context, options client.ChangeOptions) iter.Seq2[client.ChangeBatch, error] {
		return func(yield func(client.ChangeBatch, error) bool) {
			startIndex, _ := strconv.Atoi(options.Cursor)
			if !yield(client.ChangeBatch{Cursor: options.Cursor}, nil) {
				return
			}
			for _, batch := range f.batches[startIndex:endIndex] {
				if !yield(batch, nil) {
					return
				}
				created.mutex.Lock()
				_, created.writeErr = created.log.Flush()
				created.mutex.Unlock()
			}
			select {
			case <-following:
			case <-ctx.Done():
			}
			yield(client.ChangeBatch{}, lastErr)
		}
	}
	return created
}

// writeArchive writes the batches before endIndex to a new directory.
func (f *fakeFeed) writeArchive(t *testing.T, endIndex int) (directory string) {
	directory = t.TempDir()
	covered, err := f.newFollower(directory, endIndex, io.EOF).createArchive(t.Context(), fakeClusterID, "0", fakeStartTime,
		func(_ context.Context, content *manifest) error { return f.writeRows(directory, content) })
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, TimeRange{fakeStartTime, f.batches[endIndex-1].ResolvedTime}, covered)
	return directory
}

// replayRows returns the rows that Restore would load.
func replayRows(t *testing.T, source Source) (map[string]string, error) {
	state, err := openReplay(t.Context(), source, &Progress{output: io.Discard})
	if err != nil {
		return nil, err
	}
	defer state.removeFiles()
	totals, err := state.prepareRows(t.Context())
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var counter rowCounter
	rows := map[string]string{}
	require.NoError(t, state.produceRows(t.Context(), func(key, value []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		counter.countRow(key, value)
		rows[string(key)] = string(value)
		return nil
	}))
	require.Equal(t, counter.Totals, totals)
	require.EqualValues(t, len(rows), totals.RowCount+totals.RequestRecordCount)
	return rows, nil
}

func (f *fakeFeed) requireRows(t *testing.T, source Source, tick int) {
	t.Helper()
	rows, err := replayRows(t, source)
	require.NoError(t, err)
	require.Equal(t, f.computeRows(tick), rows, "at tick %d", tick)
}

func TestReplayHasTheRowsOfEachTime(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	feed := newFakeFeed(1)
	directory := feed.writeArchive(t, len(feed.batches))
	for _, sorterBytes := range []int{0, 600, 20_000} { // 600 merges runs over three levels.
		for _, tick := range []int{0, 1, 77, 3000, 3001, fakeTickCount} {
			feed.requireRows(t, Source{Directory: directory, Until: getFakeTime(tick), sorterBytes: sorterBytes}, tick)
		}
	}
	feed.requireRows(t, Source{Directory: directory}, fakeTickCount)
	remaining, err := filepath.Glob(filepath.Join(temporaryDirectory, "edgechase-*"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestExportOfAnArchiveHasAPrefixInKeyOrder(t *testing.T) {
	feed := newFakeFeed(2)
	directory := feed.writeArchive(t, len(feed.batches))
	for _, prefix := range []string{"", "{t3}", "{t3}1", "{t", "absent", model.RequestRecordPrefix[:1]} {
		var expected, actual bytes.Buffer
		rows := feed.computeRows(4000)
		_, err := writeLines(&expected, func(visit rowVisitor) (err error) {
			for _, key := range slices.Sorted(maps.Keys(rows)) {
				if strings.HasPrefix(key, prefix) && len(key) <= model.MaxKeyBytes {
					err = cmp.Or(err, visit([]byte(key), []byte(rows[key])))
				}
			}
			return err
		})
		require.NoError(t, err)
		_, err = ExportSource(t.Context(), Source{Directory: directory, Until: getFakeTime(4000), sorterBytes: 3000}, prefix, &actual, &Progress{output: io.Discard})
		require.NoError(t, err)
		require.Equal(t, expected.String(), actual.String(), "prefix %q", prefix)
	}
}

func TestTimeOutsideTheArchiveIsRefusedWithItsRange(t *testing.T) {
	feed := newFakeFeed(3)
	directory := feed.writeArchive(t, len(feed.batches))
	for _, until := range []*time.Time{getFakeTime(-1), getFakeTime(fakeTickCount + 1), {}, new(fakeStartTime.AddDate(7000, 0, 0))} {
		_, err := replayRows(t, Source{Directory: directory, Until: until})
		require.ErrorContains(t, err, "outside the archive, which covers 2020-01-01T00:00:00Z to 2020-01-01T00:00:00.000006Z")
	}
}

func listChangeFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "changes-*"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 3)
	return paths
}

func readFileBytes(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestEachGapTruncationAndDamageIsRefusedByName(t *testing.T) {
	feed := newFakeFeed(4)
	directory, otherDirectory := feed.writeArchive(t, len(feed.batches)), feed.writeArchive(t, len(feed.batches))
	paths := listChangeFiles(t, directory)
	for _, index := range []int{0, len(paths) / 2, len(paths) - 1} {
		path, name := paths[index], filepath.Base(paths[index])
		intact := readFileBytes(t, path)
		variants := [][]byte{readFileBytes(t, filepath.Join(otherDirectory, name)), readFileBytes(t, paths[(index+1)%len(paths)])}
		for offset := range intact {
			if offset < 32 || offset >= len(intact)-24 || offset%499 == 0 {
				flipped := bytes.Clone(intact)
				flipped[offset] ^= 0x10
				variants = append(variants, flipped, intact[:offset])
			}
		}
		require.NoError(t, os.Remove(path))
		for _, next := range append(variants, intact) {
			var output bytes.Buffer
			_, err := ExportSource(t.Context(), Source{Directory: directory, Until: getFakeTime(5)}, "", &output, &Progress{output: io.Discard})
			require.ErrorAs(t, err, new(InputError))
			require.ErrorContains(t, err, name)
			require.Zero(t, output.Len())
			require.NoError(t, os.WriteFile(path, next, 0o600))
		}
	}
	feed.requireRows(t, Source{Directory: directory}, fakeTickCount)

	path := filepath.Join(directory, manifestName)
	intact := string(readFileBytes(t, path))
	for _, edit := range [][2]string{{"2020", "2019"}, {`"file": `, `"file": 1`}, {`"cursor": "`, `"cursor": "1`}, {`_backup": 2`, `_backup": 1`}, {`"archive"`, `"a"`}} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(intact, edit[0], edit[1], 1)), 0o600))
		_, err := replayRows(t, Source{Directory: directory})
		require.ErrorContains(t, err, manifestName+" is damaged")
	}
}

func TestPartBeforeDamageCanBeRestored(t *testing.T) {
	feed := newFakeFeed(5)
	directory := feed.writeArchive(t, len(feed.batches))
	paths := listChangeFiles(t, directory)
	require.NoError(t, os.Remove(paths[len(paths)/2]))
	_, err := replayRows(t, Source{Directory: directory, Until: getFakeTime(1)})
	require.ErrorContains(t, err, "--ignore-later-damage")
	_, text, _ := strings.Cut(err.Error(), "2020-01-01T00:00:00Z to ")
	text, _, _ = strings.Cut(text, ": ")
	latest, err := time.Parse(time.RFC3339, text)
	require.NoError(t, err)
	feed.requireRows(t, Source{Directory: directory, Until: &latest, IgnoresLaterDamage: true}, int(latest.Sub(fakeStartTime)))
	_, err = replayRows(t, Source{Directory: directory, Until: new(latest.Add(1)), IgnoresLaterDamage: true})
	require.ErrorContains(t, err, "has a gap")
}

// A crash leaves the manifest of an earlier checkpoint, and any part of the later bytes.
func TestArchiveIsValidAndContinuesAfterACrash(t *testing.T) {
	feed := newFakeFeed(6)
	for _, laterBytes := range []string{"intact", "zeros", "absent"} {
		directory := feed.writeArchive(t, 30)
		manifestPath, earlierPaths := filepath.Join(directory, manifestName), listChangeFiles(t, directory)
		lastPath := earlierPaths[len(earlierPaths)-1]
		earlierManifest, earlierBytes := readFileBytes(t, manifestPath), readFileBytes(t, lastPath)
		_, err := feed.newFollower(directory, 80, io.EOF).continueArchive(t.Context(), fakeClusterID)
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, os.WriteFile(manifestPath, earlierManifest, 0o600))
		pendingPath := filepath.Join(directory, "."+manifestName+"123")
		require.NoError(t, os.WriteFile(pendingPath, nil, 0o600))
		switch nextPath := listChangeFiles(t, directory)[len(earlierPaths)]; laterBytes {
		case "zeros":
			require.NoError(t, cmp.Or(os.WriteFile(lastPath, append(earlierBytes, make([]byte, 5000)...), 0o600), os.Truncate(nextPath, 0)))
		case "absent":
			require.NoError(t, cmp.Or(os.WriteFile(lastPath, earlierBytes, 0o600), os.Remove(nextPath)))
		}
		feed.requireRows(t, Source{Directory: directory}, int(feed.batches[29].ResolvedTime.Sub(fakeStartTime)))

		_, err = feed.newFollower(directory, len(feed.batches), io.EOF).continueArchive(t.Context(), fakeClusterID)
		require.ErrorIs(t, err, io.EOF)
		feed.requireRows(t, Source{Directory: directory}, fakeTickCount)
		require.NoFileExists(t, pendingPath)
	}
}

func TestFollowerRefusesAnArchiveThatItCannotContinue(t *testing.T) {
	feed := newFakeFeed(7)
	directory := feed.writeArchive(t, 30)
	_, err := feed.newFollower(directory, 40, client.ErrCursorExpired).continueArchive(t.Context(), fakeClusterID)
	require.ErrorContains(t, err, "the archive still covers 2020-01-01T00:00:00Z to "+formatTime(feed.batches[39].ResolvedTime)+", but cannot be continued")

	requireRefusal := func(clusterID, expectedText string) {
		_, err := feed.newFollower(directory, 50, io.EOF).continueArchive(t.Context(), clusterID)
		require.ErrorAs(t, err, new(InputError))
		require.ErrorContains(t, err, expectedText)
	}
	requireRefusal("other", `is an archive of cluster "cluster", not of "other"`)
	paths := listChangeFiles(t, directory)
	require.NoError(t, os.Truncate(paths[len(paths)-1], 20))
	requireRefusal(fakeClusterID, filepath.Base(paths[len(paths)-1])+" is truncated")
	require.NoError(t, os.Remove(paths[1]))
	requireRefusal(fakeClusterID, fmt.Sprintf(changelog.FileFormat, 1))
	require.NoError(t, os.Remove(getRowFilePath(directory, 2)))
	requireRefusal(fakeClusterID, fmt.Sprintf(rowFileFormat, 2))
}

func TestFollowerRetriesAndArchivesCommitsFromBeforeAnInterrupt(t *testing.T) {
	feed, directory := newFakeFeed(8), t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	f, callCount := feed.newFollower(directory, 0, nil), 0
	f.onFollowing = func(TimeRange) { interrupt() }
	clusterTime := time.Now().Add(time.Hour)
	f.readMaxCommitTime = func(context.Context) (time.Time, error) { return clusterTime, nil }
	f.readChanges = func(feedContext context.Context, options client.ChangeOptions) iter.Seq2[client.ChangeBatch, error] {
		return func(yield func(client.ChangeBatch, error) bool) {
			if callCount++; callCount == 1 {
				_ = yield(feed.batches[0], nil) && yield(feed.batches[1], nil) && yield(client.ChangeBatch{}, client.ErrUnavailable)
				return
			}
			startIndex, _ := strconv.Atoi(options.Cursor)
			for _, batch := range feed.batches[startIndex:] {
				yield(batch, nil)
			}
			yield(client.ChangeBatch{Cursor: "local time", ResolvedTime: time.Now()}, nil)
			time.Sleep(10 * pollPeriod)
			yield(client.ChangeBatch{Cursor: "cluster time", ResolvedTime: clusterTime}, nil)
			<-feedContext.Done()
			yield(client.ChangeBatch{}, feedContext.Err())
		}
	}
	covered, err := f.createArchive(ctx, fakeClusterID, "0", fakeStartTime, func(_ context.Context, content *manifest) error { return feed.writeRows(directory, content) })
	require.NoError(t, err)
	require.WithinDuration(t, clusterTime, covered.Latest, 0)
	feed.requireRows(t, Source{Directory: directory}, fakeTickCount)

	var warnings bytes.Buffer
	f.progress, f.readMaxCommitTime = &Progress{output: &warnings}, func(context.Context) (time.Time, error) { return time.Time{}, client.ErrUnavailable }
	f.waitForEarlierCommits(t.Context())
	require.Contains(t, warnings.String(), "may lack the last commits before the interrupt: UNAVAILABLE")
}

func TestFailedFeedEndsTheFirstBackupAndLeavesNoFile(t *testing.T) {
	feed, directory := newFakeFeed(9), t.TempDir()
	f := feed.newFollower(directory, 10, client.ErrCursorExpired)
	_, err := f.createArchive(t.Context(), fakeClusterID, "0", fakeStartTime, func(ctx context.Context, content *manifest) error {
		require.NoError(t, feed.writeRows(directory, content))
		f.onFollowing(TimeRange{})
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, err, client.ErrCursorExpired)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestUnusableTemporaryDirectoryIsNotAnInputError(t *testing.T) {
	feed := newFakeFeed(10)
	directory := feed.writeArchive(t, 30)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	_, err := ExportSource(t.Context(), Source{Directory: directory, sorterBytes: 1}, "", io.Discard, &Progress{output: io.Discard})
	require.ErrorContains(t, err, "set TMPDIR")
	require.NotErrorAs(t, err, new(InputError))
}
