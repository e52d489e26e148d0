package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestHandshakeRefusesMismatchedDialer(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, true)
	clientTLS, err := pki.LoadClientTLS(cluster, pki.RoleClient)
	require.NoError(t, err)
	foreignTLS, err := pki.LoadPeerTLS(newTestCluster(t, true), 1)
	require.NoError(t, err)
	for name, adjust := range map[string]func(*Options){
		"cluster ID":                  func(options *Options) { options.Cluster.ClusterID = "other" },
		"initial zones":               func(options *Options) { options.Cluster.InitialZones = []string{"a", "b", "c"} },
		"initial node count":          func(options *Options) { options.Cluster.InitialNodeCount++ },
		"shard count":                 func(options *Options) { options.Cluster.ShardCount++ },
		"certificate of another node": func(options *Options) { options.Node = 3 },
		"client certificate":          func(options *Options) { options.TLS = clientTLS },
		"foreign certificate":         func(options *Options) { options.TLS.Certificates = foreignTLS.Certificates },
		"plaintext":                   func(options *Options) { options.TLS = nil },
	} {
		t.Run(name, func(t *testing.T) {
			acceptor, dialer := startNode(t, cluster, 2), startNode(t, cluster, 1, adjust)
			requireRefusal(t, dialer, acceptor)
		})
	}
	t.Run("address of another node", func(t *testing.T) {
		acceptor, dialer := startNode(t, cluster, 3), startNode(t, cluster, 1)
		requireRefusal(t, dialer, acceptor)
	})
}

func requireRefusal(t *testing.T, dialer, acceptor *testNode) {
	dialer.setPeerAddress(2, acceptor.address)
	dialer.sendFrame(2, 1, 0)
	waitUntil(t, func() bool { return acceptor.GetStats().RefusedHandshakes+dialer.GetStats().RefusedHandshakes > 0 })
	require.Zero(t, acceptor.GetStats().Connections)
	require.Zero(t, dialer.GetStats().Connections)
	require.Empty(t, acceptor.getEvents())
}

func TestLateHandshakeCannotReplaceNewerConnection(t *testing.T) {
	t.Parallel()
	first, second := new(testNetwork).startNodePair(t, false)
	first.sendFrame(2, 1, 0)
	second.waitForEvent(t, 1)
	link := second.getLink(1, wire.LaneMain)
	olderGeneration := &connection{peerIncarnation: first.incarnation, generation: 1}
	require.False(t, link.installConnection(olderGeneration))
	require.Equal(t, []uint64{1}, second.getEvents())
}

func TestGreetingErrorsNameTheMismatch(t *testing.T) {
	for greeting, expected := range map[string]string{
		"HTTP/1.1 400":             "not that of an edgechase peer port",
		"edgechase\xff\x00":        "protocol version 255",
		string(makeGreeting(true)): "TLS enabled = true",
	} {
		require.ErrorContains(t, readGreeting(bytes.NewBufferString(greeting), false), expected)
	}
}

// newIdleTransport returns a Transport that can only make hellos and links.
func newIdleTransport(cluster *config.Cluster, id model.NodeID) *Transport {
	idle := &Transport{options: Options{Cluster: cluster, Node: id, Version: newVersionTracker(8)}, incarnation: 1}
	idle.peers.Store(newPeerList(cluster, id, cluster.Revision, cluster.Nodes))
	return idle
}

func FuzzHandshake(f *testing.F) {
	dialer, acceptor := newIdleTransport(config.NewDefault(), 1), newIdleTransport(config.NewDefault(), 2)
	valid := bytes.NewBuffer(makeGreeting(false))
	require.NoError(f, writeHello(valid, dialer.makeHello(2, wire.LaneBulk)))
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		source := bytes.NewReader(data)
		if readGreeting(source, false) != nil {
			return
		}
		remote, err := readHello(source)
		if err != nil || checkHello(acceptor.makeHello(remote.From, remote.Lane), remote) != nil {
			return
		}
		require.NotNil(t, acceptor.getLink(remote.From, remote.Lane))
		encoded := bytes.NewBuffer(makeGreeting(false))
		require.NoError(t, writeHello(encoded, remote))
		require.True(t, bytes.HasPrefix(data, encoded.Bytes()))
	})
}

func TestHelloAcceptsOtherTimers(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, false)
	changed := *cluster
	changed.Timers = config.Timers{}
	local, remote := newIdleTransport(cluster, 1), newIdleTransport(&changed, 2)
	require.NoError(t, checkHello(local.makeHello(2, wire.LaneMain), remote.makeHello(1, wire.LaneMain)))
}

func TestHelloRefusesOnlyTheNodeThatANewerListHasReplaced(t *testing.T) {
	t.Parallel()
	nodes, err := config.ParseHosts([]string{"first", "second", "third"})
	require.NoError(t, err)
	older := config.New(nodes, 4)
	newer := older.ReviseNodes([]config.Node{nodes[0], config.NewNode(2, "replacement", config.DefaultBasePort), nodes[2]})
	current := newIdleTransport(newer, 1)
	replacedHello := newIdleTransport(older, 2).makeHello(1, wire.LaneMain)
	require.ErrorContains(t, checkHello(current.makeHello(2, wire.LaneMain), replacedHello), "gives that ID to another machine")
	require.ErrorContains(t, checkHello(replacedHello, current.makeHello(2, wire.LaneMain)), "stop this node if it was replaced")

	lagging := newIdleTransport(older, 3)
	for _, updated := range []*Transport{current, newIdleTransport(newer, 2)} {
		updatedHello, laggingHello := updated.makeHello(3, wire.LaneMain), lagging.makeHello(updated.options.Node, wire.LaneMain)
		require.NoError(t, checkHello(updatedHello, laggingHello))
		require.NoError(t, checkHello(laggingHello, updatedHello))
	}
}
