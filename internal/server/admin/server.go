// Package admin is the HTTP interface through which operators inspect a node, and its client.
package admin

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const (
	nodeStatusPath = "/api/v1/node"

	// requestTimeout bounds the wait for request headers, for the event loops, and of a Client call.
	requestTimeout  = 5 * time.Second
	idleTimeout     = 2 * time.Minute
	maxRequestBytes = 1 << 20
	// maxConcurrentStreams lets a few reports call all nodes at once through one connection.
	maxConcurrentStreams = 4 * int(model.MaxNodeID)
)

// Node is the running node that a Server reports on.
type Node interface {
	// VisitEngines calls visit on each event loop in turn. After an error, one call may still be running.
	VisitEngines(ctx context.Context, visit func(*eventloop.Loop, *engine.Engine)) error
	// VisitEngine calls visit on the event loop for route, a shard or a loop index. After an error, it may still be running.
	VisitEngine(ctx context.Context, route uint32, visit func(*engine.Engine)) error
	// CompleteStatus sets the fields of status that do not come from an engine.
	CompleteStatus(status *NodeStatus)
	// GetCluster returns the current configuration, which the caller must not modify.
	GetCluster() *config.Cluster
	// GetConfigPath returns the file from which the node reloads its node list.
	GetConfigPath() string
	// GetVersionTracker returns the node's cluster version.
	GetVersionTracker() *clusterversion.Tracker
	// GetID returns the node's ID.
	GetID() model.NodeID
	// CallPeer is peercall.Endpoint.Call, which reaches ServePeerCall on peer.
	CallPeer(ctx context.Context, peer model.NodeID, request []byte, onAcknowledged func()) ([]byte, error)
}

// Server serves the admin port of one node.
type Server struct {
	node       Node
	httpServer *http.Server
	// peerRouter serves forwarded requests, whose roles the forwarding node has checked.
	peerRouter http.ServeMux
	logger     *slog.Logger
	// inspections limits the concurrent requests that read locks, transactions or certificates.
	inspections     *semaphore.Weighted
	certificateRate *rate.Limiter
	configFileMutex sync.Mutex
	activity        activityRecorder
	waitClasses     waitClasses
}

// NewServer returns a server that is ready for Serve. page serves GET requests for all other paths.
// nodeTLS is nil for plaintext.
func NewServer(node Node, page http.Handler, nodeTLS *tls.Config, logger *slog.Logger) *Server {
	s := &Server{
		node: node, logger: logger, inspections: semaphore.NewWeighted(maxConcurrentInspections),
		certificateRate: rate.NewLimiter(maxCertificatesPerSecond, MaxCertificateScanCount),
	}
	handler := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(s.newRouter(page), maxRequestBytes))
	s.httpServer = &http.Server{
		Handler:           RequireKnownHost(node.GetCluster, refuseRevoked(nodeTLS, handler)),
		TLSConfig:         newServerTLS(nodeTLS),
		ReadHeaderTimeout: requestTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		Protocols:         new(http.Protocols),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams},
	}
	s.httpServer.Protocols.SetHTTP1(true)
	s.httpServer.Protocols.SetHTTP2(true)
	s.httpServer.Protocols.SetUnencryptedHTTP2(true)
	return s
}

func (s *Server) newRouter(page http.Handler) *http.ServeMux {
	router := http.NewServeMux()
	router.Handle("GET /healthz", serveHealthCheck(s.checkHealth))
	router.Handle("GET /readyz", serveHealthCheck(s.checkReadiness))
	router.Handle("/", requireRole(s.newAuthenticatedRouter(page), readerRoles...))
	return router
}

func (s *Server) newAuthenticatedRouter(page http.Handler) *http.ServeMux {
	router := http.NewServeMux()
	for pattern, handler := range s.listQueryHandlers() {
		handler = s.requireIdentity(handler)
		s.peerRouter.Handle(pattern, handler)
		router.Handle(pattern, s.forwardToTarget(handler))
	}
	for pattern, handler := range s.listCommandHandlers() {
		handler = s.requireIdentity(handler)
		s.peerRouter.Handle(pattern, handler)
		router.Handle(pattern, requireOperator(s.forwardToTarget(handler)))
	}
	router.Handle("GET "+proxyCheckPath, serveResult(s.checkProxy))
	router.Handle("GET /", page)
	router.Handle("GET /metrics", newMetricsHandler(s))
	router.HandleFunc("GET /debug/pprof/", pprof.Index)
	router.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	router.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return router
}

// listQueryHandlers returns the endpoints of the API that change nothing, by pattern.
func (s *Server) listQueryHandlers() map[string]http.Handler {
	return map[string]http.Handler{
		"GET " + nodeStatusPath:       serveResult(func(request *http.Request) (*NodeStatus, error) { return s.collectStatus(request.Context()) }),
		"GET " + replicasPath:         serveResult(s.listReplicas),
		"GET " + nodeReportPath:       serveResult(s.buildNodeReport),
		"GET " + placementPath:        serveResult(s.getPlacement),
		"GET " + clusterVersionPath:   serveResult(s.getClusterVersion),
		"GET " + activityPath:         serveResult(func(*http.Request) ([]ActivitySample, error) { return s.activity.listSamples(), nil }),
		"POST " + uncreatedShardsPath: serveQuery(s.listUncreatedShards),
		"POST " + locksPath:           serveInspection(s, s.listLocks),
		"POST " + certificatesPath:    serveInspection(s, s.scanCertificates),
		"POST " + pastWaitsPath:       serveInspection(s, s.sumPastWaits),
		"POST " + listTxnsPath:        serveInspection(s, s.listTxns),
		"POST " + describeTxnsPath:    serveInspection(s, s.describeTxns),
	}
}

// listCommandHandlers returns the other endpoints of the API.
func (s *Server) listCommandHandlers() map[string]http.Handler {
	return map[string]http.Handler{
		"POST " + cancelTxnPath:      serveQuery(s.cancelTxn),
		"POST " + clusterVersionPath: serveQuery(s.raiseClusterVersion),
		"POST " + createShardsPath:   serveQuery(s.createShards),
		"POST " + moveShardPath:      serveQuery(s.moveShard),
		"POST " + recoveryPath:       serveQuery(s.handleRecovery),
		"POST " + nodeListPath:       serveQuery(s.saveNodeList),
	}
}

// Serve accepts connections until Stop.
func (s *Server) Serve(listener net.Listener) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go s.activity.run(ctx, s.node)
	if s.httpServer.TLSConfig != nil {
		listener = tls.NewListener(listener, s.httpServer.TLSConfig)
	}
	return s.httpServer.Serve(listener)
}

// Stop closes the listener and all connections.
func (s *Server) Stop() { _ = s.httpServer.Close() }

// binaryBody is a result that is sent as it is, because JSON would cost more than producing it.
type binaryBody []byte

// serveResult answers with the result of handle, in JSON unless it is a binaryBody, or with its error as text and status 503 or 412.
func serveResult[T any](handle func(*http.Request) (T, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		result, err := handle(request.WithContext(ctx))
		if err != nil {
			code := http.StatusServiceUnavailable
			if errors.As(err, new(ConfigMismatchError)) {
				code = http.StatusPreconditionFailed
			}
			http.Error(writer, err.Error(), code)
			return
		}
		if body, isBinary := any(result).(binaryBody); isBinary {
			writer.Header().Set("Content-Type", "application/octet-stream")
			_, _ = writer.Write(body)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(result)
	}
}

// checkHealth succeeds if every event loop responds.
func (s *Server) checkHealth(request *http.Request) (string, error) {
	return "ok", s.node.VisitEngines(request.Context(), func(*eventloop.Loop, *engine.Engine) {})
}

// checkReadiness succeeds if the node accepts transactions and all its voting replicas are usable.
func (s *Server) checkReadiness(request *http.Request) (string, error) {
	status, err := s.collectStatus(request.Context())
	if err != nil {
		return "", err
	}
	return status.checkReadiness()
}

func (s *NodeStatus) checkReadiness() (string, error) {
	switch {
	case s.IsDraining:
		return "", errors.New("node is draining")
	case s.IsDiskFull():
		return "", errors.New("the disk is full")
	case s.Replication.DataLostReplicas > 0:
		return "", fmt.Errorf("%d shards are stopped: %w", s.Replication.DataLostReplicas, s.Replication.GetStopCause())
	case s.Replication.UncreatedReplicas > 0:
		return "", fmt.Errorf("%d shards are not created: %w", s.Replication.UncreatedReplicas, replication.ErrNotCreated)
	case s.unreadyVoters.recoveringCount > 0:
		return "", fmt.Errorf("%d replicas are recovering", s.unreadyVoters.recoveringCount)
	case s.unreadyVoters.leaderlessCount > 0:
		return "", fmt.Errorf("%d replicas have no leader", s.unreadyVoters.leaderlessCount)
	case s.unreadyVoters.unusableCount > 0:
		return "", fmt.Errorf("%d replicas lag, are damaged or have a stalled disk", s.unreadyVoters.unusableCount)
	case s.Stats.RestoringReplicas > 0:
		return "", fmt.Errorf("%d replicas are in a restore or import that has not finished", s.Stats.RestoringReplicas)
	}
	return "ok", nil
}
