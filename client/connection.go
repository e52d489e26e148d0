package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// connection is one TCP connection to a node, with a stream for each of the node's
// event loops. It fails as a whole and is never reused.
type connection struct {
	address  string
	position failover.Position // of address
	ctx      context.Context
	close    context.CancelCauseFunc
	queued   wakeup.Signal // a stream has something to send
	changed  wakeup.Signal // the pool must review its routes
	// unaryContext ends with ctx, or at the evacuation.
	unaryContext     context.Context
	cancelUnaryCalls context.CancelFunc

	identity   *clusterIdentity
	pages      pageWindow
	transfers  transferClock
	heartbeats heartbeatMonitor
	pacer      *pacer
	// onceCallSlots has an element for each pending attempt of RunStepsOnce.
	onceCallSlots chan struct{}

	// The services and streams are constant once isReady is set.
	service pb.StoreServiceClient
	pb.SnapshotServiceClient
	pb.RestoreServiceClient
	pb.ChangeServiceClient
	streams []*stream
	isReady atomic.Bool

	// movedTxnCount counts the entries of attempt.previousHandles that name this connection.
	movedTxnCount atomic.Int64

	// uncountedBytes have been received since observedSocket last recorded a response, and since the last heartbeat.
	uncountedBytes atomic.Int64

	responseCount atomic.Uint64
	wasAccepted   atomic.Bool // by TCP
	wasChosen     atomic.Bool // for a transaction, since the last health check
	isSending     atomic.Bool // sendRequests is in gRPC, where only the node or the link can block it
	isRetiring    atomic.Bool // takes no new transactions, and closes after the last one
	isAvoided     atomic.Bool // its node is much slower than the others
	isDraining    atomic.Bool // its node is about to stop
	isEvacuated   atomic.Bool // its streams count as failed, although it is still open
	health        health
}

// run serves the connection until it fails or is closed.
func (c *connection) run(tlsConfig *tls.Config) {
	defer c.changed.Notify()
	channel, err := c.newChannel(tlsConfig)
	if err != nil {
		c.close(err)
		return
	}
	defer func() { _ = channel.Close() }()
	c.service, c.ChangeServiceClient = pb.NewStoreServiceClient(channel), pb.NewChangeServiceClient(channel)
	c.SnapshotServiceClient, c.RestoreServiceClient = pb.NewSnapshotServiceClient(channel), pb.NewRestoreServiceClient(channel)
	if err := c.openStreams(); err != nil {
		c.close(err)
		return
	}
	defer c.watchNodeCertificate(tlsConfig)()
	var receivers sync.WaitGroup
	for _, stream := range c.streams {
		receivers.Go(func() {
			c.close(stream.receiveResponses())
			stream.failRequests()
		})
	}
	c.isReady.Store(true)
	c.changed.Notify()
	c.sendRequests()
	receivers.Wait()
}

func (c *connection) newChannel(tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	return grpc.NewClient("passthrough:///"+c.address,
		grpc.WithContextDialer(c.dialSocket),
		grpc.WithTransportCredentials(transport),
		grpc.WithNoProxy(),
		grpc.WithUnaryInterceptor(c.interceptSnapshotRead),
		grpc.WithStaticStreamWindowSize(rpcbatch.StreamWindowBytes),
		grpc.WithStaticConnWindowSize(rpcbatch.ConnectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(observedCodec{rpcbatch.NewCodec(), &c.transfers}), grpc.MaxCallRecvMsgSize(model.MaxMessageBytes)),
	)
}

// openStreams learns the node's loop count from the first stream, then opens the others.
func (c *connection) openStreams() error {
	if err := c.addStreams(1); err != nil {
		return err
	}
	return c.addStreams(int(min(c.streams[0].placement.Load().LoopCount, model.MaxLoopCount)) - 1)
}

// addStreams opens and pings count streams, and waits for their placements.
func (c *connection) addStreams(count int) error {
	for range count {
		session, err := c.service.Session(c.ctx)
		if err != nil {
			return err
		}
		added := newStream(c, session)
		added.roundTrips.recordPing()
		_ = session.Send(&pb.SessionRequest{}) // The receive below reports the cause of a failure.
		c.streams = append(c.streams, added)
	}
	sendTime := time.Now()
	for _, stream := range c.streams {
		for stream.placement.Load() == nil {
			if err := stream.receiveResponse(new(rpcbatch.Message)); err != nil {
				return err
			}
			c.pages.pingTime = time.Since(sendTime)
		}
	}
	return nil
}

// sendRequests writes the queues of all streams together, until the connection ends.
// A failed send ends its stream, whose receiver then reports the cause.
func (c *connection) sendRequests() {
	var messages []rpcbatch.Message
	for c.queued.Wait(c.ctx) == nil {
		var written traffic
		for _, stream := range c.streams {
			messages = stream.takeMessages(messages[:0], &written)
			c.isSending.Store(true)
			if rpcbatch.SendMessages(stream.session, messages) != nil {
				return
			}
			c.isSending.Store(false)
		}
		c.pacer.finishWrite(written, c.countOpenTransactions())
	}
}

// recordResponse records evidence that the node runs.
func (c *connection) recordResponse() { c.responseCount.Add(1) }

func (c *connection) countOpenTransactions() (openCount int64) {
	for _, stream := range c.streams {
		openCount += stream.openCount.Load()
	}
	return openCount
}

// describeFailure returns the address and the cause of a connection that has ended.
func (c *connection) describeFailure() string {
	return fmt.Sprintf("node %s: %v", c.address, cmp.Or(context.Cause(c.ctx), errEvacuated))
}

// makeLossError returns the error of a transaction whose connection has ended.
func (c *connection) makeLossError(outcome error) error {
	if errors.Is(context.Cause(c.ctx), ErrClosed) {
		return ErrClosed
	}
	return fmt.Errorf("%w: %s", outcome, c.describeFailure())
}
