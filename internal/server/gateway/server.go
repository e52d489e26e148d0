// Package gateway is the gRPC server of a node. It binds each session stream to
// one event loop, and keeps socket I/O off that loop.
package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/unary"
)

const (
	// pingsPerTimeout HTTP/2 pings go to a silent client per Options.SessionTimeout. They are most of an idle client's cost.
	pingsPerTimeout = 3
	// minPingInterval is the least that gRPC allows.
	minPingInterval = time.Second
	// minClientPingInterval is the shortest period of HTTP/2 pings that a client may use.
	minClientPingInterval = 500 * time.Millisecond
	// keepaliveTimeout leaves expiry to livenessListener. gRPC compares wall clock readings,
	// so after a backward step it would close connections that are busy.
	keepaliveTimeout = 24 * 24 * time.Hour
	// drainPollInterval is also the time that clients get to learn of a drain.
	drainPollInterval = 100 * time.Millisecond
	// maxStreamsPerConnection bounds sessions and concurrent GetOutcome calls.
	maxStreamsPerConnection = 1024
)

// Loop is one event loop of the node. Only Post, PostUrgent, IsLate and the FindLoop of its Context may be called from other goroutines.
type Loop interface {
	// Post runs callback on the loop, after all that were posted before it.
	Post(callback func())
	// PostUrgent runs callback on the loop, ahead of those of Post.
	PostUrgent(callback func())
	// IsLate reports whether the loop is stalled, but not yet for so long that it counts as failed.
	IsLate() bool
	// AfterFlush runs callback once, on any goroutine, when the node next writes to its peers.
	AfterFlush(callback func())
	// ExpectHolderCall reports that a client has been granted a contended row.
	ExpectHolderCall()
	// Coordinator returns the loop's transaction coordinator.
	Coordinator() *coordinator.Coordinator
	// Snapshots returns the loop's driver of snapshots and restores.
	Snapshots() *snapshot.Driver
	// Changes returns the loop's driver of streams of changes.
	Changes() *feed.Driver
	// UnaryCalls returns the loop's runner of RunSteps.
	UnaryCalls() *unary.Runner
	// GetServingShards returns the shards that the loop leads.
	GetServingShards() []model.ShardID
	// IsAvoided reports whether clients are to leave the node because it is slow.
	IsAvoided() bool
	// ListLeaderHints returns the probable leader of each shard.
	ListLeaderHints() []model.NodeID
}

// Options configure a Server.
type Options struct {
	Loops      []Loop
	ClusterID  string
	ShardCount int
	// GetCluster returns the configuration with the current node list.
	GetCluster func() *config.Cluster
	// GetClusterHistory returns the history of the node's data, or 0 if it has none yet.
	GetClusterHistory func() uint64
	// IsTxnInHistory reports whether a transaction is known to have begun in that history.
	IsTxnInHistory func(model.TxnID) bool
	// TLS is nil for plaintext.
	TLS *tls.Config
	// SessionTimeout is a client's silence after which its transactions end.
	SessionTimeout time.Duration
	// MemoryBytes is the memory that the node may use. It limits the number of sessions.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Server serves StoreService, gRPC health and reflection.
type Server struct {
	grpcServer  *grpc.Server
	health      *health.Server
	service     *storeService
	credentials *expiringCredentials
	lifetime    context.Context // ends with Stop
	cancel      context.CancelFunc
	// endChangeStreams also refuses new ones.
	endChangeStreams context.CancelFunc
}

// NewServer returns a server that is ready for Serve.
func NewServer(options Options) *Server {
	server := &Server{
		credentials: &expiringCredentials{config: options.TLS, logger: options.Logger},
		health:      health.NewServer(),
		service: &storeService{
			options: options, sessions: newRegistry(len(options.Loops)),
			uploadBudget: newUploadBudget(1), sessionSlots: semaphore.NewWeighted(computeSessionLimit(options.MemoryBytes)),
		},
	}
	server.lifetime, server.cancel = context.WithCancel(context.Background())
	server.service.stopped = server.lifetime.Done()
	credits := newReadCredits()
	serverOptions := append(makeServerOptions(options.SessionTimeout), grpc.ChainUnaryInterceptor(restrictReaders, credits.interceptCall))
	if options.TLS != nil {
		server.credentials.TransportCredentials = credentials.NewTLS(options.TLS)
		serverOptions = append(serverOptions, grpc.Creds(server.credentials))
	}
	server.grpcServer = grpc.NewServer(serverOptions...)
	registrar := newRequestBudget(server.grpcServer)
	pb.RegisterStoreServiceServer(registrar, server.service)
	changes := &changeService{options: &options, snapshots: &snapshotService{options: &options, credits: credits}}
	changes.undrained, server.endChangeStreams = context.WithCancel(server.lifetime)
	changes.register(registrar)
	pb.RegisterSnapshotServiceServer(registrar, changes.snapshots)
	pb.RegisterRestoreServiceServer(registrar, &restoreService{options: &options, lifetime: server.lifetime})
	server.health.SetServingStatus(pb.StoreService_ServiceDesc.ServiceName, grpc_health_v1.HealthCheckResponse_SERVING)
	grpc_health_v1.RegisterHealthServer(registrar, server.health)
	reflection.Register(server.grpcServer)
	return server
}

func makeServerOptions(sessionTimeout time.Duration) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(rpcbatch.NewCodec()),
		grpc.MaxRecvMsgSize(maxUnchargedBytes), // for reflection and health streams; readRequestSize limits the others
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.StaticStreamWindowSize(receiveWindowBytes),
		grpc.StaticConnWindowSize(rpcbatch.ConnectionWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			Time:    sessionTimeout / pingsPerTimeout,
			Timeout: keepaliveTimeout,
		}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minClientPingInterval, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	}
}

// Serve accepts connections until Stop, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	options := &s.service.options
	// A client keeps its time to answer if the first ping must be later than its share of the timeout.
	timeout := options.SessionTimeout + max(minPingInterval-options.SessionTimeout/pingsPerTimeout, 0)
	return s.grpcServer.Serve(livenessListener{Listener: listener, timeout: timeout, logger: options.Logger, lifetime: s.lifetime})
}

// Stop closes all connections. Resumable transactions keep their locks, as after a crash, so the loops must stop next.
func (s *Server) Stop() {
	s.service.isStopping.Store(true)
	s.cancel()
	s.grpcServer.Stop()
}

// GetUnreadBytes returns the memory that clients occupy by not having read their replies.
func (s *Server) GetUnreadBytes() int64 { return s.service.budget.chargedBytes.Load() }

// Drain tells clients to begin new transactions on other nodes, reports
// NOT_SERVING to health checks, and waits until no transaction is open.
func (s *Server) Drain(ctx context.Context) error {
	s.health.Shutdown()
	s.endChangeStreams()
	s.service.sessions.startDrain()
	ticker := time.NewTicker(drainPollInterval)
	defer ticker.Stop()
	// The second poll without transactions gives the last replies time to be written.
	for wasIdle := false; ; {
		<-ticker.C
		openCount, err := s.countOpenTransactions(ctx)
		if err != nil {
			return fmt.Errorf("wait for open transactions: %w", err)
		}
		if openCount == 0 && wasIdle {
			return nil
		}
		wasIdle = openCount == 0
	}
}

func (s *Server) countOpenTransactions(ctx context.Context) (int, error) {
	total := 0
	for _, loop := range s.service.options.Loops {
		count, err := queryLoop(ctx, loop, func(done func(int)) { done(loop.Coordinator().GetOpenCount()) })
		if err != nil {
			return 0, err
		}
		total += count
	}
	return total, nil
}

// queryLoop runs query on loop and returns the value that it passes to done.
func queryLoop[T any](ctx context.Context, loop Loop, query func(done func(T))) (result T, err error) {
	results := make(chan T, 1)
	loop.Post(func() { query(func(value T) { results <- value }) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// AnnouncePlacement sends a placement on each stream of an event loop. It must run on that loop.
func (s *Server) AnnouncePlacement(loopIndex int) {
	for _, session := range s.service.sessions.listSessions(loopIndex) {
		session.answerPing()
	}
}
