package main

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// checkFeeds compares each feed with its own group, or else with all groups.
func (c *checker) checkFeeds() {
	var groups []*group
	for _, s := range c.scenarios {
		if s.Group != nil {
			groups = append(groups, s.Group)
		}
	}
	for _, s := range c.scenarios {
		if s.Feed != nil && s.Group != nil {
			c.report.Coverage["feeds from a snapshot"]++
			c.checkFeed(s.Feed, []*group{s.Group})
		} else if s.Feed != nil {
			c.report.Coverage["feeds of all groups"]++
			c.checkFeed(s.Feed, groups)
		}
	}
	if len(groups) > 0 && c.report.Coverage["feeds of all groups"] == 0 {
		c.addViolation("incomplete recording", "%d groups have no feed", len(groups))
	}
}

// checkFeed checks the resolved times of f, and then replays its changes of each of groups.
func (c *checker) checkFeed(f *feed, groups []*group) {
	if f.Error != "" {
		c.addViolation("feed ended", "feed %q: %q", f.Label, f.Error)
		return
	}
	changesByGroup := map[string][]change{}
	var maxResolvedTime, loopResolvedTime, lastCommitTime int64
	for _, batch := range f.Batches {
		if batch.IsRestart {
			c.report.Coverage["feed starts"]++
		} else if batch.ResolvedTime < loopResolvedTime {
			c.addViolation("feed resolved time", "the resolved time of feed %q fell from %d to %d", f.Label, loopResolvedTime, batch.ResolvedTime)
		}
		for _, next := range batch.Changes {
			if next.CommitTime <= maxResolvedTime {
				c.addViolation("feed resolved time", "feed %q delivered %+v after the resolved time %d", f.Label, next, maxResolvedTime)
			}
			// One transaction has one commit time, so a batch within these bounds has only whole ones.
			if f.IsTransactional && (next.CommitTime < lastCommitTime || next.CommitTime > batch.ResolvedTime) {
				c.addViolation("feed transaction order", "feed %q delivered %+v; expected a commit time from %d to %d",
					f.Label, next, lastCommitTime, batch.ResolvedTime)
			}
			lastCommitTime = next.CommitTime
			name := getGroupName(next.Key)
			changesByGroup[name] = append(changesByGroup[name], next)
		}
		loopResolvedTime, maxResolvedTime = batch.ResolvedTime, max(maxResolvedTime, batch.ResolvedTime)
	}
	for _, g := range groups {
		replay := feedReplay{checker: c, feed: f, group: g}
		replay.checkChanges(changesByGroup[g.Name])
	}
}

// feedReplay applies the changes of one group to a copy of its rows.
type feedReplay struct {
	*checker
	feed  *feed
	group *group
	rows  table
	// deliveredKeys and commitTimes describe the changes so far.
	deliveredKeys map[*operation][]string
	commitTimes   map[*operation]int64
	// writers has the operations that have changed each row so far.
	writers map[string][]rowWriter
}

type rowWriter struct {
	*operation
	isIncrement bool
}

func (r *feedReplay) checkChanges(changes []change) {
	r.deliveredKeys, r.commitTimes, r.writers = map[*operation][]string{}, map[*operation]int64{}, map[string][]rowWriter{}
	snapshot := r.group.findOperation(r.feed.SnapshotLabel)
	r.rows = r.collectRows(snapshot)
	operationsByID := map[string]*operation{}
	for _, o := range r.group.Operations {
		if o.hasWrites() {
			operationsByID[o.TxnID] = o
		}
	}
	for index, next := range changes {
		r.report.Coverage["changes in feeds"]++
		o := operationsByID[next.TxnID]
		if o == nil || !slices.Contains(r.listWrittenKeys(o), next.Key) {
			r.addViolation("feed uncommitted change", "feed %q delivered %+v, which no committed operation wrote", r.feed.Label, next)
			return
		}
		if slices.Contains(r.deliveredKeys[o], next.Key) {
			r.addViolation("feed duplicate change", "feed %q delivered %+v of %q twice", r.feed.Label, next, o.Label)
			return
		}
		r.deliveredKeys[o] = append(r.deliveredKeys[o], next.Key)
		r.checkOrder(o, next)
		r.applyChange(o, next)
		if !r.feed.IsTransactional || index+1 == len(changes) || changes[index+1].CommitTime > next.CommitTime {
			r.checkCounterBounds(next)
		}
	}
	r.checkCompleteness(snapshot)
	if expected := r.collectRows(r.group.getFinalRead()); !maps.Equal(r.rows, expected) {
		r.addViolation("feed copy differs", "feed %q leaves group %q with the rows %q; expected %q", r.feed.Label, r.group.Name, r.rows, expected)
	}
}

// collectRows returns the rows under the feed's prefix that scans, which may be nil, has returned.
func (r *feedReplay) collectRows(scans *operation) table {
	rows := table{}
	if scans != nil {
		for _, scan := range scans.Actions {
			for _, scanned := range scan.Rows {
				rows[scanned.Key] = scanned.Value
			}
		}
	}
	maps.DeleteFunc(rows, func(key, _ string) bool { return !strings.HasPrefix(key, r.feed.Prefix) })
	return rows
}

func (r *feedReplay) listWrittenKeys(o *operation) (keys []string) {
	for _, a := range o.Actions {
		if a.isWrite() && strings.HasPrefix(a.Key, r.feed.Prefix) && !slices.Contains(keys, a.Key) {
			keys = append(keys, a.Key)
		}
	}
	return keys
}

// checkOrder requires one commit time for o, and that the row's changes follow commit times and real time, except among increments.
func (r *feedReplay) checkOrder(o *operation, next change) {
	if commitTime, ok := r.commitTimes[o]; ok && commitTime != next.CommitTime {
		r.addViolation("feed commit time", "feed %q delivered %q with the commit times %d and %d", r.feed.Label, o.Label, commitTime, next.CommitTime)
	}
	r.commitTimes[o] = next.CommitTime
	for _, earlier := range r.writers[next.Key] {
		if (!earlier.isIncrement || next.Delta == nil) && (r.commitTimes[earlier.operation] > next.CommitTime || earlier.Start > o.Acknowledgment) {
			r.addViolation("feed row order", "feed %q delivered %+v of %q after the later change of %q", r.feed.Label, next, o.Label, earlier.Label)
		}
	}
	r.writers[next.Key] = append(r.writers[next.Key], rowWriter{o, next.Delta != nil})
}

// applyChange repeats on the copy the actions of o on one row, which must give their recorded results and the change's value.
func (r *feedReplay) applyChange(o *operation, next change) {
	before := r.rows[next.Key]
	rowOperation := &operation{Actions: slices.DeleteFunc(slices.Clone(o.Actions), func(a action) bool { return a.Key != next.Key })}
	expected := r.rows.applyOperation(rowOperation)
	if next.Delta != nil && r.feed.IsTransactional {
		// Its value is that of another order of the increments, and so is the sum that its bounds applied to.
		expected = maps.Clone(r.rows)
		for _, a := range rowOperation.Actions {
			if a.isWrite() {
				expected.applyWrite(&a)
			}
		}
		next.Value = expected[next.Key]
	}
	if expected == nil || expected[next.Key] != next.Value ||
		next.Delta != nil && strconv.FormatInt(r.rows.getNumber(next.Key)+*next.Delta, 10) != next.Value {
		r.addViolation("feed wrong value", "feed %q delivered %+v, which %q cannot have made of the value %q", r.feed.Label, next, o.Label, before)
	}
	r.rows.setValue(next.Key, next.Value)
}

func (r *feedReplay) checkCounterBounds(last change) {
	for key := range r.rows {
		if number := r.rows.getNumber(key); isCounterKey(key) && (number < 0 || number > r.group.CounterLimit) {
			r.addViolation("feed breaks an invariant", "after %+v, feed %q leaves %q at %d; expected 0 to %d",
				last, r.feed.Label, key, number, r.group.CounterLimit)
		}
	}
}

// checkCompleteness requires all changes of each commit, or none if snapshot, which may be nil, can have it.
func (r *feedReplay) checkCompleteness(snapshot *operation) {
	for _, o := range r.group.Operations {
		deliveredCount, keys := len(r.deliveredKeys[o]), r.listWrittenKeys(o)
		switch {
		case !o.isCommitted() || deliveredCount == 0 && snapshot != nil && o.Start <= snapshot.Acknowledgment:
		case deliveredCount < len(keys):
			r.addViolation("feed missing change", "feed %q delivered %q of %q (%q); expected %q", r.feed.Label, r.deliveredKeys[o], o.Label, o.TxnID, keys)
		case deliveredCount > 0 && snapshot != nil && o.Acknowledgment < snapshot.Start:
			r.addViolation("feed duplicate change", "feed %q delivered %q, which precedes its snapshot", r.feed.Label, o.Label)
		}
	}
}
