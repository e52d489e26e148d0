package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// snapshotOpener lets concurrent BeginSnapshot calls with equal options share one snapshot of the cluster.
// A call joins only a request that has not been sent, so its snapshot has every commit acknowledged before the call.
type snapshotOpener struct {
	mutex sync.Mutex
	// latest has the last unfinished request for each value of the options. It is sent when its predecessor has finished.
	latest map[SnapshotOptions]*sharedSnapshot
}

// sharedSnapshot is one BeginSnapshot request, and the snapshot that it opens.
type sharedSnapshot struct {
	// userCount and isJoinable are guarded by snapshotOpener.mutex.
	userCount  int
	isJoinable bool
	cancel     context.CancelFunc
	// finished is closed once response or err is set.
	finished chan struct{}
	response *pb.BeginSnapshotResponse
	err      error
	// confirmationTimer is set with response.
	confirmationTimer *time.Timer
}

// joinRequest returns a request that the caller must pass to leaveRequest.
func (o *snapshotOpener) joinRequest(
	ctx context.Context, options SnapshotOptions, send func(context.Context) (*pb.BeginSnapshotResponse, error), renew func(token []byte),
) *sharedSnapshot {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	previous := o.latest[options]
	if previous != nil && previous.isJoinable {
		previous.userCount++
		return previous
	}
	ctx, cancel := context.WithCancel(ctx)
	shared := &sharedSnapshot{userCount: 1, isJoinable: true, cancel: cancel, finished: make(chan struct{})}
	if o.latest == nil {
		o.latest = map[SnapshotOptions]*sharedSnapshot{}
	}
	o.latest[options] = shared
	go func() {
		defer close(shared.finished)
		defer cancel()
		if previous != nil {
			<-previous.finished
		}
		if o.sealRequest(shared) {
			shared.response, shared.err = send(ctx)
		}
		if shared.response != nil {
			const safetyFactor = 4
			shared.confirmationTimer = time.AfterFunc(model.SnapshotConfirmationTimeout/safetyFactor, func() { renew(shared.response.Snapshot) })
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if o.latest[options] == shared {
			delete(o.latest, options)
		}
	}()
	return shared
}

func (o *snapshotOpener) sealRequest(shared *sharedSnapshot) (hasUsers bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	shared.isJoinable = false
	return shared.userCount > 0
}

// leaveRequest reports whether the caller must end the snapshot, if shared opens one.
func (o *snapshotOpener) leaveRequest(shared *sharedSnapshot) (isLastUser bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if shared.userCount--; shared.userCount > 0 || shared.isJoinable {
		return false
	}
	shared.cancel()
	return true
}

// beginSnapshotUncanceled keeps only the deadline of ctx. A canceled gRPC call discards
// a response that is on its way, and nobody could end the snapshot that it names.
func (c *connection) beginSnapshotUncanceled(
	ctx context.Context, request *pb.BeginSnapshotRequest, options ...grpc.CallOption,
) (*pb.BeginSnapshotResponse, error) {
	deadline, _ := ctx.Deadline()
	callContext, cancel := context.WithDeadline(c.unaryContext, deadline)
	defer cancel()
	return c.BeginSnapshot(callContext, request, options...)
}
