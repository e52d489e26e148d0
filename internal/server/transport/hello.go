package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	greetingMagic = "edgechase"
	// handshakeVersion covers the greeting and the hello. The cluster version covers all that follows them.
	handshakeVersion = 8
)

// makeGreeting returns the plaintext bytes with which an acceptor starts a connection:
// the magic, the protocol version, and whether TLS follows.
func makeGreeting(usesTLS bool) []byte {
	if usesTLS {
		return append([]byte(greetingMagic), handshakeVersion, 1)
	}
	return append([]byte(greetingMagic), handshakeVersion, 0)
}

func readGreeting(source io.Reader, usesTLS bool) error {
	expected := makeGreeting(usesTLS)
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(source, actual)
	switch version := actual[len(greetingMagic)]; {
	case err != nil || bytes.Equal(actual, expected):
		return err
	case !bytes.HasPrefix(actual, []byte(greetingMagic)):
		return fmt.Errorf("greeting %q is not that of an edgechase peer port", actual)
	case version != handshakeVersion:
		return fmt.Errorf("peer has protocol version %d, expected %d", version, handshakeVersion)
	default:
		return fmt.Errorf("peer has TLS enabled = %t, expected %t", !usesTLS, usesTLS)
	}
}

// hello is what each end says about itself. It is encoded in field order, little-endian.
type hello struct {
	ClusterHash      uint64
	ShardCount       uint32
	InitialNodeCount uint32
	From, To         model.NodeID
	Lane             wire.Lane
	// Incarnation is random and new for each Transport. An acceptor refuses a dialer with 0.
	Incarnation uint64
	// Generation rises with each hello. That of the lower node ID orders a link's connections.
	Generation uint64
	// Revision is that of the sender's node list, and FromAddressHash and ToAddressHash are of two peer addresses in it.
	// A hash is 0 if the list lacks that node.
	Revision                       uint64
	FromAddressHash, ToAddressHash uint64
	Version                        clusterversion.State
}

func (t *Transport) makeHello(peer model.NodeID, lane wire.Lane) hello {
	cluster, peers := t.options.Cluster, t.peers.Load()
	return hello{
		ClusterHash:      xxhash.Sum64String(fmt.Sprint(cluster.ClusterID, cluster.InitialZones, cluster.InitialReplicaCount)),
		ShardCount:       uint32(cluster.ShardCount),
		InitialNodeCount: uint32(cluster.InitialNodeCount),
		From:             t.options.Node,
		To:               peer,
		Lane:             lane,
		Incarnation:      t.incarnation,
		Generation:       t.generation.Add(1),
		Revision:         peers.revision,
		FromAddressHash:  peers.hashAddress(t.options.Node),
		ToAddressHash:    peers.hashAddress(peer),
		Version:          t.options.Version.GetState(),
	}
}

func writeHello(target io.Writer, local hello) error {
	return binary.Write(target, binary.LittleEndian, local)
}

func readHello(source io.Reader) (remote hello, err error) {
	err = binary.Read(source, binary.LittleEndian, &remote)
	return remote, err
}

// checkHello returns an error unless remote comes from the peer that local addresses.
func checkHello(local, remote hello) error {
	switch versionError := local.Version.CheckPeer(remote.Version); {
	case remote.ClusterHash != local.ClusterHash:
		return fmt.Errorf("node %d has a different cluster_id or initial_zones", remote.From)
	case remote.ShardCount != local.ShardCount:
		return fmt.Errorf("node %d has %d shards, expected %d", remote.From, remote.ShardCount, local.ShardCount)
	case remote.InitialNodeCount != local.InitialNodeCount:
		return fmt.Errorf("node %d has initial_nodes %d, expected %d", remote.From, remote.InitialNodeCount, local.InitialNodeCount)
	case versionError != nil:
		return fmt.Errorf("version mismatch with node %d: %w", remote.From, versionError)
	case remote.From == 0 || remote.From > model.MaxNodeID || remote.From == local.From:
		return fmt.Errorf("peer has invalid node ID %d", remote.From)
	case remote.From != local.To:
		return fmt.Errorf("peer is node %d, expected node %d", remote.From, local.To)
	case remote.To != local.From:
		return fmt.Errorf("node %d addressed node %d, but this is node %d", remote.From, remote.To, local.From)
	case remote.Lane >= wire.LaneCount || remote.Lane != local.Lane:
		return fmt.Errorf("node %d sent invalid lane %d", remote.From, remote.Lane)
	case isSuperseded(remote, local):
		return fmt.Errorf("node %d has the address of revision %d, and revision %d of the node list gives that ID to another machine",
			remote.From, remote.Revision, local.Revision)
	case isSuperseded(local, remote):
		return fmt.Errorf("revision %d of the node list, which node %d has, gives the ID of this node another address; "+
			"stop this node if it was replaced, and otherwise update its cluster.yaml", remote.Revision, remote.From)
	case remote.Incarnation == 0:
		return fmt.Errorf("node %d refused this node", remote.From)
	}
	return nil
}

// isSuperseded reports whether the newer node list of receiver gives the ID of sender another address.
func isSuperseded(sender, receiver hello) bool {
	return receiver.Revision > sender.Revision && receiver.ToAddressHash != 0 && receiver.ToAddressHash != sender.FromAddressHash
}
