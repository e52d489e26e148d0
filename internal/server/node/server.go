package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/nodehistory"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/server/dashboard"
	"github.com/edgechase/edgechase/internal/server/eventloop"
	"github.com/edgechase/edgechase/internal/server/gateway"
	"github.com/edgechase/edgechase/internal/server/peercall"
	"github.com/edgechase/edgechase/internal/server/transport"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/storage/retainedlog"
	"github.com/edgechase/edgechase/internal/storage/rowstore"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

// keepAliveInterval lets the kernel end idle connections from machines that lost power.
const keepAliveInterval = time.Minute

// engineLoop is an engine and the event loop that owns it. It implements gateway.Loop.
type engineLoop struct {
	*eventloop.Loop
	*engine.Engine
	cluster config.Cluster // the engine's own copy, updated on the loop
}

// Post queues the gateway's callbacks apart from the loop's other input.
func (l *engineLoop) Post(callback func()) { l.PostClientInput(callback) }

// server is a running node.
type server struct {
	options    Options
	directory  *dataDirectory
	addresses  config.Node
	hadRaftLog bool // before this start
	cluster    atomic.Pointer[config.Cluster]
	isDraining atomic.Bool
	failures   chan error     // holds the first fatal error
	cleanups   []func() error // run in reverse order

	isConfigOutdated atomic.Bool
	peerTLS          *tls.Config // nil for plaintext
	tlsStatus        atomic.Pointer[pki.Status]

	registry *shardRegistry
	history  nodehistory.State
	raftLog  *wal.Log
	retained *retainedlog.Store
	rows     *rowstore.Store
	events   *eventlog.Writer
	group    *eventloop.Group
	loops    []*engineLoop
	links    *transport.Transport
	gateway  *gateway.Server

	runQueue    runQueueMeter
	scratchFile *diskio.ScratchFile
	clockGate   *clockGate
	peerCalls   peercall.Endpoint
}

func (s *server) start() error {
	var isFound bool
	s.addresses, isFound = s.options.Cluster.FindNode(s.options.Node)
	if !isFound {
		return fmt.Errorf("node %d is not in the configuration", s.options.Node)
	}
	s.cluster.Store(s.options.Cluster)
	s.hadRaftLog = s.directory.hasEntry(RaftLogDirectoryName)
	loopCount := computeLoopCount(s.options.Cluster, s.options.Node, hostCoreCount)
	s.group = eventloop.NewGroup(s.options.Node, loopCount, s.options.Cluster, s.directory.version, s.options.Logger)
	for _, step := range []func() error{
		s.openRegistry, s.openStorage, s.openScratchFile, s.openSpillStore, s.startRunQueueMeter,
		s.createEngines, s.openHistoryRecord, s.createGateway, s.startLoops, s.startRecoveryRecord, s.startGateway, s.startAdmin,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	s.options.Logger.Info("node started", "event_loops", len(s.loops), "peer_address", s.addresses.PeerAddress,
		"client_address", s.addresses.ClientAddress, "admin_address", s.addresses.AdminAddress)
	return nil
}

// stop undoes the completed steps of start.
func (s *server) stop() (err error) {
	for _, cleanup := range slices.Backward(s.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

func (s *server) addCleanup(cleanup func()) {
	s.cleanups = append(s.cleanups, func() error {
		cleanup()
		return nil
	})
}

// reportFailure stops the server. It never blocks.
func (s *server) reportFailure(err error) {
	select {
	case s.failures <- err:
	default:
	}
}

func (s *server) openRegistry() error {
	s.registry = openShardRegistry(&s.options)
	s.addCleanup(s.registry.close)
	return nil
}

func (s *server) createEngines() (err error) {
	s.clockGate = newClockGate(len(s.group.Loops))
	incarnation := 1 + rand.Uint32N(model.MaxIncarnation)
	for index, loop := range s.group.Loops {
		loop.Context.Incarnation = incarnation
		created := &engineLoop{Loop: loop, cluster: *s.options.Cluster}
		if created.Engine, err = engine.New(engine.Options{
			Context:       loop.Context,
			Cluster:       &created.cluster,
			Log:           loopLog{s.raftLog.NewHandle(loop.PostUrgent), loop},
			Store:         s.rows.NewHandle(loop.Post),
			RetainedLogs:  s.retained.NewHandle(loop.Post),
			Registry:      s.registry,
			History:       &s.history,
			Events:        s.events.NewSink(index, loop.PostAwaited),
			OnClusterTime: s.clockGate.markLoopReady,

			WriteScratchFile: func(byteCount int, done func()) { s.writeScratchFile(loop, byteCount, done) },
			ProbeDisk:        func(byteCount int, done func(time.Duration, error)) { s.probeDisk(loop, byteCount, done) },
			GetMissTime:      s.options.scheduler.GetMissTime,
			GetRowProbeTime:  func() time.Duration { return s.rows.GetStats().ProbeDuration },
			GetRunQueueWait:  s.runQueue.getWait,
			OnHealthChange:   func(status health.Status) { s.handleHealthChange(index, status) },
		}); err != nil {
			return fmt.Errorf("load replicas: %w", err)
		}
		s.loops = append(s.loops, created)
	}
	return s.rows.FinishStartup()
}

func (s *server) openListener(address string, descriptorShare float64) (net.Listener, error) {
	settings := net.ListenConfig{KeepAlive: keepAliveInterval}
	settings.SetMultipathTCP(false)
	listener, err := settings.Listen(context.Background(), "tcp", s.addresses.GetListenAddress(address))
	if err != nil {
		return nil, err
	}
	s.addCleanup(func() { _ = listener.Close() })
	return newLimitedListener(listener.(*net.TCPListener), descriptorShare, s.options.Logger), nil
}

func (s *server) reportPeerExit(peer model.NodeID) {
	for _, loop := range s.loops {
		loop.PostUrgent(func() { loop.Replication().HandlePeerExit(peer) })
	}
}

func (s *server) reportStalledLink(peer model.NodeID, isBlocked bool) {
	for _, loop := range s.loops {
		loop.PostUrgent(func() { loop.Replication().HandleStalledLink(peer, isBlocked) })
	}
}

func (s *server) startLoops() error {
	listener, err := s.openListener(s.addresses.PeerAddress, peerDescriptorShare)
	if err != nil {
		return err
	}
	incarnationChanges := wakeup.NewSignal()
	s.links = transport.New(listener, transport.Options{
		Cluster: s.options.Cluster, Node: s.options.Node, Handler: frameDemultiplexer{s.group, &s.peerCalls},
		Logger: s.options.Logger, TLS: s.peerTLS, ReportFailure: s.reportFailure, Version: s.directory.version,
		StoredIncarnations: s.readIncarnationRecord(), IncarnationChanges: incarnationChanges, ReportRefusal: s.reportPeerExit, ReportStall: s.reportStalledLink,
	})
	s.startIncarnationRecord(incarnationChanges)
	s.addCleanup(s.links.Close)
	s.updatePeers(s.options.Cluster)
	var machines []eventloop.StateMachine
	for _, loop := range s.loops {
		machines = append(machines, loop.Engine)
	}
	s.group.Start(s.links, machines)
	s.addCleanup(s.stopLoops)
	return nil
}

func (s *server) stopLoops() {
	s.group.Stop()
	for _, loop := range s.loops {
		loop.FinishEvents()
	}
}

func (s *server) createGateway() error {
	cluster := s.options.Cluster
	serverTLS := pki.AllowRoles(s.peerTLS, pki.RoleClient, pki.RoleOperator, pki.RoleReader)
	options := gateway.Options{
		ClusterID: cluster.ClusterID, ShardCount: cluster.ShardCount, GetCluster: s.GetCluster, GetClusterHistory: s.history.GetCluster,
		TLS: serverTLS, SessionTimeout: cluster.Timers.Session, Logger: s.options.Logger, IsTxnInHistory: s.history.ContainsTxn,
		MemoryBytes: computeMemoryShare(cluster, s.options.Node, getHostMemoryBytes()),
	}
	for _, loop := range s.loops {
		options.Loops = append(options.Loops, loop)
	}
	s.gateway = gateway.NewServer(options)
	return nil
}

func (s *server) startGateway() error {
	s.addCleanup(s.clockGate.open) // runs after gateway.Stop, so that Serve returns at once
	return s.servePort(s.addresses.ClientAddress, clientDescriptorShare, s.clockGate.delayServe(s.gateway.Serve), s.gateway.Stop)
}

func (s *server) startAdmin() error {
	page := dashboard.NewHandler(admin.NewPeerClient(s, s.peerTLS), s.GetCluster)
	adminServer := admin.NewServer(s, page, s.peerTLS, s.options.Logger)
	s.startPeerCalls(adminServer.ServePeerCall)
	return s.servePort(s.addresses.AdminAddress, adminDescriptorShare, adminServer.Serve, adminServer.Stop)
}

func (s *server) servePort(address string, descriptorShare float64, serve func(net.Listener) error, stop func()) error {
	listener, err := s.openListener(address, descriptorShare)
	if err != nil {
		return err
	}
	s.addCleanup(stop)
	go func() {
		if err := serve(listener); err != nil {
			s.reportFailure(fmt.Errorf("serve %s: %w", address, err))
		}
	}()
	return nil
}

// setCluster applies a reloaded node list.
func (s *server) setCluster(cluster *config.Cluster) {
	s.cluster.Store(cluster)
	s.updatePeers(cluster)
	for _, loop := range s.loops {
		loop.Loop.Post(func() { loop.cluster.SetNodeList(cluster.GetNodeList()) })
	}
}
