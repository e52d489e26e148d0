package lockmanager

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/deadlock/deadlocktest"
)

// defect is one deliberate violation of a host's duties.
type defect string

const (
	edgeIgnoresHolder   defect = "DescribeEdge ignores the holder"
	edgeIgnoresModes    defect = "DescribeEdge ignores the modes"
	edgeIgnoresRequest  defect = "DescribeEdge ignores the request number"
	oneHolderListed     defect = "AppendHolders lists one holder"
	noHeldKeys          defect = "AppendHeldKeys lists nothing"
	cancelIgnoresPins   defect = "a cancel ignores pins"
	releaseIgnoresPins  defect = "a release ignores pins"
	timeoutIgnoresPins  defect = "a timeout ignores pins"
	releaseUnreported   defect = "ReportRelease is not called"
	grantLacksFloor     defect = "a grant carries no floor"
	bypassLacksFloor    defect = "a reader passes a queued writer without a floor"
	timeoutLacksFloor   defect = "a timeout carries no floor"
	noOutOfOrderGrant   defect = "GrantOutOfOrder does nothing"
	outOfOrderConflicts defect = "GrantOutOfOrder ignores holders"
	outOfOrderUnfenced  defect = "GrantOutOfOrder ignores fences"
	upgradeQueuedLast   defect = "an upgrade queues behind writers"
	upgradeNeverWaits   defect = "an upgrade ignores other readers"
	fenceBlocksNothing  defect = "a fence blocks nothing"
	fenceOmitsShared    defect = "a fence omits shared locks"
	fenceIsVolatile     defect = "a restart loses fences"
	fenceNeverLifts     defect = "LiftFence does nothing"
)

// variantHost is a Manager with at most one defect.
type variantHost struct {
	*Manager
	defect defect
	// prefersReaders grants a compatible shared request past any queue, which is permitted.
	prefersReaders bool
}

// floorlessEnvironment drops the floor of every grant.
type floorlessEnvironment struct{ deadlocktest.Environment }

func (e floorlessEnvironment) ReportGrant(id deadlock.WaitID, _ deadlock.Rank) {
	e.Environment.ReportGrant(id, 0)
}

func (h variantHost) startShard(environment deadlocktest.Environment, options deadlock.Options) deadlocktest.Shard {
	h.Manager = &Manager{options: options, disk: new(Disk)}
	return h.Restart(environment)
}

func (h variantHost) Restart(environment deadlocktest.Environment) deadlocktest.Shard {
	if h.defect == grantLacksFloor {
		environment = floorlessEnvironment{environment}
	}
	if h.defect == fenceIsVolatile {
		h.disk.fences = nil
	}
	h.Manager = &Manager{Environment: environment, options: h.options, disk: h.disk}
	h.startDetector(h)
	return h
}

func (h variantHost) Lock(wait deadlock.Wait) {
	if wait.IsUpgrade && h.defect == upgradeNeverWaits {
		h.grantLock(&request{id: wait.ID, key: wait.Key, mode: deadlock.Exclusive}, 0)
		return
	}
	wait.IsUpgrade = wait.IsUpgrade && h.defect != upgradeQueuedLast
	h.Manager.Lock(wait)
}

func (h variantHost) LockShared(wait deadlock.Wait) {
	switch added := (&request{id: wait.ID, key: wait.Key, mode: deadlock.Shared}); {
	case h.defect == bypassLacksFloor && h.isCompatible(added):
		h.grantLock(added, 0)
	case h.prefersReaders && h.isCompatible(added):
		h.grantLock(added, h.detector.GetGrantFloor(wait.Key))
	default:
		h.Manager.LockShared(wait)
	}
}

func (h variantHost) ExpireWait(id deadlock.WaitID, done func(deadlock.Rank)) {
	switch {
	case h.defect == timeoutIgnoresPins && h.findWait(id) != nil:
		done(h.withdrawWait(id.Txn))
	case h.defect == timeoutLacksFloor:
		h.Manager.ExpireWait(id, func(deadlock.Rank) { done(0) })
	default:
		h.Manager.ExpireWait(id, done)
	}
}

func (h variantHost) Release(txn deadlock.TxnID) {
	switch h.defect {
	case cancelIgnoresPins:
		h.withdrawWait(txn)
	case releaseIgnoresPins:
		h.releaseLocks(txn)
	case releaseUnreported:
		h.detector.RunWhenUnpinned(txn, func() {
			h.withdrawWait(txn)
			h.releaseLocks(txn)
		})
		return
	default:
	}
	h.Manager.Release(txn)
}

func (h variantHost) ReleaseVictim(release deadlock.VictimRelease) { h.Release(release.Victim) }

func (h variantHost) AppendHolders(holders []deadlock.TxnID, key string) []deadlock.TxnID {
	if h.defect == oneHolderListed && len(h.holders[key]) > 0 {
		return append(holders, h.holders[key][0].id.Txn)
	}
	return h.Manager.AppendHolders(holders, key)
}

func (h variantHost) AppendHeldKeys(keys []string, txn deadlock.TxnID) []string {
	if h.defect == noHeldKeys {
		return keys
	}
	return h.Manager.AppendHeldKeys(keys, txn)
}

func (h variantHost) DescribeEdge(waiter deadlock.WaitID, holder deadlock.TxnID) (deadlock.CertificateEdge, bool) {
	wait, _ := h.detector.GetWait(waiter.Txn)
	switch {
	case h.defect == edgeIgnoresRequest:
		waiter.Request = wait.ID.Request
	case h.defect == edgeIgnoresHolder && len(h.holders[wait.Key]) > 0:
		holder = h.holders[wait.Key][0].id.Txn
	}
	edge, exists := h.Manager.DescribeEdge(waiter, holder)
	if h.defect == edgeIgnoresModes {
		edge.Waiter, exists = waiter, h.findWait(waiter) != nil && h.holders.findRequest(wait.Key, holder) != nil
	}
	return edge, exists
}

func (h variantHost) GrantOutOfOrder(waiter deadlock.WaitID) {
	switch wait := h.findWait(waiter); {
	case wait == nil || h.defect == noOutOfOrderGrant:
	case h.defect == outOfOrderConflicts && len(h.holders[wait.key]) > 0, h.defect == outOfOrderUnfenced && len(h.holders[wait.key]) == 0:
		h.grantWait(wait)
	default:
		h.Manager.GrantOutOfOrder(waiter)
	}
}

func (h variantHost) CommitFence(victim deadlock.WaitID, shards []deadlock.ShardID, done func()) {
	h.Manager.CommitFence(victim, shards, done)
	added := &h.disk.fences[len(h.disk.fences)-1]
	added.grants = slices.DeleteFunc(added.grants, func(grant *request) bool {
		return h.defect == fenceBlocksNothing || h.defect == fenceOmitsShared && grant.mode == deadlock.Shared
	})
}

func (h variantHost) LiftFence(txn deadlock.TxnID) {
	if h.defect != fenceNeverLifts {
		h.Manager.LiftFence(txn)
	}
}

func TestHostThatPrefersReadersConforms(t *testing.T) {
	t.Parallel()
	deadlocktest.RunConformance(t, variantHost{prefersReaders: true}.startShard)
}

func TestConformanceRejectsWrongHosts(t *testing.T) {
	t.Parallel()
	for wrongBehavior, expectedError := range map[defect]string{
		edgeIgnoresHolder:   "DescribeEdge",
		edgeIgnoresModes:    "DescribeEdge",
		edgeIgnoresRequest:  "DescribeEdge",
		oneHolderListed:     "SharedLocks",
		noHeldKeys:          "AppendHeldKeys",
		cancelIgnoresPins:   "PinsDeferRelease: .*false victim",
		releaseIgnoresPins:  "PinsDeferRelease: .*false victim",
		timeoutIgnoresPins:  "PinsDeferTimeout: .*false victim",
		releaseUnreported:   "Fences.*still waits",
		grantLacksFloor:     "GrantCarriesFloor",
		bypassLacksFloor:    "ReaderBehindQueuedWriter",
		timeoutLacksFloor:   "TimeoutCarriesFloor",
		noOutOfOrderGrant:   "ReaderBehindQueuedWriter: .*still waits",
		outOfOrderConflicts: "conflicting grant",
		outOfOrderUnfenced:  "Fences.*unfenced grant",
		upgradeQueuedLast:   "Upgrades",
		upgradeNeverWaits:   "conflicting grant",
		fenceBlocksNothing:  "Fences.*unfenced grant",
		fenceOmitsShared:    "FencesCoverSharedLocks: .*unfenced grant",
		fenceIsVolatile:     "FencesSurviveRestart: .*unfenced grant",
		fenceNeverLifts:     "Fences.*still waits",
	} {
		t.Run(string(wrongBehavior), func(t *testing.T) {
			err := deadlocktest.CheckConformance(variantHost{defect: wrongBehavior}.startShard)
			require.Error(t, err)
			require.Regexp(t, expectedError, err.Error())
		})
	}
}
