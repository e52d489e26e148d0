package waitstats

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

const startTime = 500_000 * time.Hour

func sumWaits(h *History, start, end time.Duration) []Entry {
	sum := Totals{}
	h.SumWaits(sum, start, end)
	return sum.ListEntries()
}

func TestKeysAreGroupedByTheirTable(t *testing.T) {
	for key, expected := range map[string]string{
		"{103}account2/queue0/0": "{*}account2/*", "slots/42": "slots/*", "{acme}balance": "{*}balance*", "user123": "user*",
		"/users/7": "/users/*", "order:9:item": "order:*", "{open": "{open*", "{7}": "{*}*", "ab\xff/1": "ab*",
		strings.Repeat("a", 31) + "é/":      strings.Repeat("a", 31) + "*",
		model.RequestRecordPrefix + "pay/1": "(request)*",
	} {
		require.Equal(t, expected, MakeCause("", "", key).FormatKeys(), "key %q", key)
	}
}

func TestPeriodsWidenWithTheirAge(t *testing.T) {
	var h History
	const end = startTime + 3*24*time.Hour
	for now := startTime; now < end; now += time.Second {
		h.AddWait("booking", "settlement", "slots/42", time.Millisecond, now)
	}
	for since, expectedCount := range map[time.Duration]uint64{
		10 * time.Second: 10, 10*time.Minute + time.Second: 11 * 60, 5*time.Hour + time.Minute: 6 * 3600, 100 * time.Hour: 49 * 3600,
	} {
		require.Equal(t, expectedCount, sumWaits(&h, end-since, end)[0].Count, "since %v", since)
	}
	require.Less(t, len(h.buckets[0])+len(h.buckets[1])+len(h.buckets[2]), 300)
}

func TestLateHeavyCauseOutlastsManySmallOnes(t *testing.T) {
	var h History
	const waitCount = 100_000
	for index := range waitCount {
		now := startTime + time.Duration(index)*5*time.Millisecond
		if h.AddWait(fmt.Sprint("class", index), "", "row", time.Millisecond, now); index == waitCount/2+100 {
			h.AddWait("booking", "settlement", "slots/42", 200*time.Second, now)
		}
	}
	h.AddWait("class0", "", "row", 0, startTime+10*time.Hour)
	entries := sumWaits(&h, 0, 2*startTime)
	require.Equal(t, Entry{Cause{"booking", "settlement", false, "slots/", false}, Total{1, 200 * time.Second, 200 * time.Second, []byte("slots/42")}}, entries[0])
	require.LessOrEqual(t, len(entries), maxClosedCauses+2)
	var totalCount uint64
	for _, entry := range entries {
		totalCount += entry.Count
	}
	require.EqualValues(t, waitCount+2, totalCount)
	require.Len(t, maps.Collect(h.VisitHistograms), MaxHistogramCount+1)
}
