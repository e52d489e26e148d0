package coordinator

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

// excessCallCount calls of sendLargeSteps exceed memorybudget.PendingCalls.
var excessCallCount = memorybudget.PendingCalls.GetBytes()/model.MaxValueBytes + 8

// spillDisk keeps the operations of its files pending until completeOperations.
type spillDisk struct {
	files       []*testSpillFile
	completions []func(error)
}

type testSpillFile struct {
	disk      *spillDisk
	data      []byte
	isDeleted bool
}

func attachSpillDisk(c *Coordinator) *spillDisk {
	disk := new(spillDisk)
	c.Context.WriteSpillFile = func(data []byte, done func(error)) loop.SpillFile {
		file := &testSpillFile{disk: disk, data: data}
		disk.files, disk.completions = append(disk.files, file), append(disk.completions, done)
		return file
	}
	return disk
}

func (d *spillDisk) completeOperations(err error) {
	completions := d.completions
	d.completions = nil
	for _, complete := range completions {
		complete(err)
	}
}

func (f *testSpillFile) Read(done func([]byte, error)) { f.ReadRange(0, len(f.data), done) }

func (f *testSpillFile) ReadRange(offset, byteCount int, done func([]byte, error)) {
	f.disk.completions = append(f.disk.completions, func(err error) { done(f.data[offset:][:byteCount], err) })
}

func (f *testSpillFile) Delete() { f.isDeleted = true }

// beginHolder returns a transaction with one lock, or nil after a refusal.
func (c *admissionClient) beginHolder() *transaction {
	txn := c.beginTxn(&pb.Call{NoWait: true})
	if txn != nil {
		grantRequest(c.session.coordinator, txn)
	}
	return txn
}

// sendLargeSteps leaves txn waiting with a value of model.MaxValueBytes.
func sendLargeSteps(txn *transaction) {
	txn.client.session.HandleCall(&pb.Call{Handle: txn.client.handle, Operation: pb.Operation_OPERATION_COMMIT_STEPS, Steps: []*pb.Step{
		{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte("{0}held"), Value: make([]byte, model.MaxValueBytes)},
	}})
}

func TestClassWithExcessPendingStepsBeginsNoTransaction(t *testing.T) {
	c := newTestCoordinator()
	attachSpillDisk(c)
	flood, bystander := newAdmissionClient(c, "flood"), newAdmissionClient(c, "bystander")
	holder := flood.beginHolder()
	for range excessCallCount {
		if txn := flood.beginHolder(); txn != nil {
			sendLargeSteps(txn)
		}
	}
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, flood.lastReply.GetOutcome())
	require.InDelta(t, memorybudget.PendingCalls.GetBytes()/model.MaxValueBytes, c.GetOpenCount(), 2)
	require.NotNil(t, bystander.beginHolder())
	sendLargeSteps(holder)
	require.True(t, holder.mayBeQueued())
	for txn := range c.txns.listTxns {
		c.txns.fail(txn, ending{outcome: model.OutcomeCanceled})
	}
	require.NotNil(t, flood.beginHolder())
	require.Empty(t, c.txns.programBudget.bytesByClass)
}

func TestPendingStepsOfEarlierHoldersAreBounded(t *testing.T) {
	c := newTestCoordinator()
	disk := attachSpillDisk(c)
	flood := newAdmissionClient(c, "flood")
	for range excessCallCount {
		require.NotNil(t, flood.beginHolder())
	}
	for txn := range c.txns.listTxns {
		sendLargeSteps(txn)
	}
	require.LessOrEqual(t, c.txns.programBudget.totalBytes, memorybudget.PendingCalls.GetBytes()+2*model.MaxValueBytes)
	require.Equal(t, excessCallCount, c.GetOpenCount())
	residentBytes := 0
	for txn := range c.txns.listTxns {
		require.True(t, txn.mayBeQueued())
		residentBytes += cap(txn.pipeline.program.encoded)
	}
	require.LessOrEqual(t, residentBytes, memorybudget.PendingCalls.GetBytes()+4*model.MaxValueBytes)
	require.Greater(t, c.commitBacklogBytes, len(disk.files)*model.MaxValueBytes)
	disk.completeOperations(nil)
	require.Zero(t, c.commitBacklogBytes)
}

// beginSpilledCalls returns holders whose calls of sendLargeSteps exceed the budget.
func beginSpilledCalls(c *Coordinator, count int) (txns []*transaction) {
	flood := newAdmissionClient(c, "flood")
	for range count {
		txns = append(txns, flood.beginHolder())
	}
	c.txns.programBudget = programBudget{totalBytes: 2*memorybudget.PendingCalls.GetBytes() + 1}
	for _, txn := range txns {
		sendLargeSteps(txn)
	}
	return txns
}

func TestSpilledCallsLoadTheirStepsInAWindowAndCommit(t *testing.T) {
	const windowCount = repetitionWindowBytes / model.MaxValueBytes
	c := newTestCoordinator()
	disk, txns := attachSpillDisk(c), beginSpilledCalls(c, 2*windowCount)
	disk.completeOperations(nil)
	for _, txn := range txns {
		grantRequest(c, txn)
	}
	advanceUntil(c, func() bool { return len(disk.completions) > 0 })
	require.Len(t, disk.completions, windowCount)
	c.locks.abort(txns[0], model.OutcomeCanceled)
	require.True(t, disk.files[0].isDeleted)
	disk.completeOperations(nil)
	grantRequest(c, txns[1])
	require.True(t, txns[1].lifecycle.isCommitting())
	require.Greater(t, txns[1].backlogShare.byteCount, model.MaxValueBytes)
	advanceUntil(c, func() bool { return len(disk.completions) > 0 })
	require.Len(t, disk.completions, 1)
}

func TestSpilledCallEndsAsUnavailableAfterADiskError(t *testing.T) {
	for _, isWritten := range []bool{false, true} {
		c := newTestCoordinator()
		disk, txn := attachSpillDisk(c), beginSpilledCalls(c, 1)[0]
		if isWritten {
			disk.completeOperations(nil)
			grantRequest(c, txn)
			advanceUntil(c, func() bool { return len(disk.completions) > 0 })
		}
		disk.completeOperations(errors.New("disk error"))
		require.Equal(t, model.OutcomeUnavailable, txn.lifecycle.outcome)
		require.True(t, disk.files[0].isDeleted)
		require.Zero(t, c.commitBacklogBytes)
	}
}

func TestSuspendedSpilledCallLoadsNothing(t *testing.T) {
	c := newTestCoordinator()
	attachSpillDisk(c)
	txn := beginSpilledCalls(c, 1)[0]
	c.pipelines.suspendCall(txn)
	grantRequest(c, txn)
	require.True(t, txn.lifecycle.isIdle())
	require.True(t, txn.pipeline.program.needsLoad())
}
