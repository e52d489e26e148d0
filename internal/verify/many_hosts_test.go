package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const hostCount = 100

// newHotRowScenario passes one row between transactions every millisecond. Each request takes up to maxRequestDelay
// longer than its reply, so the midpoints of the calls misjudge the hosts' offsets by more than that millisecond.
func newHotRowScenario(random *rand.Rand, maxRequestDelay time.Duration) *scenario {
	s := newScenario(nil)
	s.step = 150 * time.Microsecond
	value := 0
	for range 3000 {
		next := value + min(random.IntN(4), 1)
		s.commitTxn(value, next, "{0}a")
		value = next
	}
	s.commitTxn(value, value, "{0}a")
	for index := range s.Attempts {
		attempt, delay := &s.Attempts[index], maxRequestDelay.Microseconds()/2+random.Int64N(maxRequestDelay.Microseconds()/2)
		attempt.StartTime -= delay
		attempt.Locks[0].StartTime -= delay
	}
	return s
}

// checkOnManyHosts spreads the attempts over hosts whose clocks are off by up to 40 ms.
func (s *scenario) checkOnManyHosts(t *testing.T, random *rand.Rand) *Report {
	options := Options{DataDirectories: []string{s.writeLogs(t)}}
	var attemptsByHost [hostCount][]history.Attempt
	for _, attempt := range s.Attempts {
		host := random.IntN(hostCount)
		shift := int64(host*37%hostCount-hostCount/2) * 800
		attempt.StartTime, attempt.FinishTime, attempt.EndTime = attempt.StartTime+shift, attempt.FinishTime+shift, attempt.EndTime+shift
		attempt.Locks = slices.Clone(attempt.Locks)
		attempt.Locks[0].StartTime += shift
		attempt.Locks[0].EndTime += shift
		attemptsByHost[host] = append(attemptsByHost[host], attempt)
	}
	for host, attempts := range attemptsByHost {
		options.HistoryPaths = append(options.HistoryPaths, writeHistoryFile(t, history.Header{Host: fmt.Sprint("host", host)}, attempts))
	}
	result, err := CheckFiles(t.Context(), options)
	require.NoError(t, err)
	return result
}

func TestImpreciseHostOffsetsNeitherCauseNorHideWrongReads(t *testing.T) {
	for _, maxRequestDelay := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 150 * time.Millisecond, 9 * time.Second} {
		t.Run(maxRequestDelay.String(), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, uint64(maxRequestDelay)))
			s := newHotRowScenario(random, maxRequestDelay)
			requireFindings(t, s.checkOnManyHosts(t, random), nil, nil)

			index := 1000
			for len(s.Attempts[index].Writes) == 0 || len(s.Attempts[index+1].Writes) == 0 {
				index++
			}
			s.Attempts[index+1].Locks[0].Value = s.Attempts[index].Locks[0].Value // a lost update
			result := s.checkOnManyHosts(t, random)
			require.Positive(t, result.ViolationCounts[P5])
		})
	}
}

func TestOneClockStepLeavesTheClocksOfIdleNodesKnown(t *testing.T) {
	s := newCounterScenario(1000)
	s.wallOffsets[5] = 150 * time.Millisecond
	s.appendOnNode(5, eventlog.Record{Type: eventlog.Cancel})
	s.wallOffsets[5] = 0
	s.advanceTime(time.Second)
	s.withdrawFromRing(2500 * time.Millisecond)
	for node := range model.NodeID(testNodeCount) {
		s.appendOnNode(node+1, eventlog.Record{Type: eventlog.Cancel})
	}
	requireFindings(t, s.checkRecording(t), []Promise{P3}, nil)
}
