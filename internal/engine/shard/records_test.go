package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

const (
	testOutcomeRetention     = time.Minute
	testCertificateRetention = 20 * time.Minute
	testStartWallTime        = 1_800_000_000 * time.Second
)

// commitHarness is a replica that applies one commit and takes one checkpoint per second.
type commitHarness struct {
	*replica
	clockStep time.Duration
	commits   []model.TxnID
}

func newCommitHarness() *commitHarness {
	context := new(loop.Context)
	limits := config.Limits{OutcomeRetention: testOutcomeRetention, CertificateRetention: testCertificateRetention}
	cluster := &config.Cluster{ShardCount: 1, Limits: limits, Timers: config.Timers{Heartbeat: time.Hour}}
	set := NewSet(Options{Context: context, Cluster: cluster, Links: credit.NewLinks(context, time.Second), Events: discardingSink{}})
	set.AddReplica(0, fakeGroup{}, openMemoryRows())
	return &commitHarness{replica: set.replicas[0]}
}

func (h *commitHarness) beginTxn() model.TxnID {
	now := h.context.Now() + time.Second
	h.context.SetTime(now, int64(testStartWallTime+now+h.clockStep))
	return model.TxnID{Sequence: uint64(h.context.NextTimestamp())}
}

func (h *commitHarness) applyCommits(duration time.Duration) {
	for range duration / time.Second {
		txn := h.beginTxn()
		h.commits = append(h.commits, txn)
		h.Apply(h.appliedIndex+1, stored.AppendCommand(nil, &h.buffers.codec, stored.Commit, txn, &stored.CommitBody{}))
		h.SaveState()
	}
}

func (h *commitHarness) getOutcome(txn model.TxnID) (outcome model.Outcome) {
	h.findCommit(txn, func(found model.Outcome) { outcome = found })
	return outcome
}

func TestCommitRecordsExpireAfterForwardClockStep(t *testing.T) {
	const clockStep = 24 * time.Hour
	for name, remainingStep := range map[string]time.Duration{"corrected": 0, "permanent": clockStep} {
		t.Run(name, func(t *testing.T) {
			h := newCommitHarness()
			h.applyCommits(testOutcomeRetention)
			h.clockStep = clockStep
			h.applyCommits(time.Second)
			h.clockStep = remainingStep
			h.applyCommits(5 * testOutcomeRetention)

			commitCounts := map[uint64]int{}
			for index, txn := range h.commits {
				bucket := getCommitBucket(txn.Sequence)
				commitCounts[bucket]++
				require.Less(t, commitCounts[bucket], 10, "a lookup scans all commits of bucket %d", bucket)
				switch age := time.Duration(len(h.commits)-1-index) * time.Second; {
				case age <= testOutcomeRetention:
					require.Equal(t, model.OutcomeCommitted, h.getOutcome(txn), "age is %s", age)
				case age > testOutcomeRetention*3/2:
					require.Equal(t, model.OutcomeUnknown, h.getOutcome(txn), "age is %s", age)
				}
			}

			restarted := newCommitHarness()
			require.NoError(t, restarted.RestoreState(h.SaveState()))
			require.Equal(t, model.OutcomeLockLost, restarted.getOutcome(restarted.beginTxn()))
		})
	}
}
