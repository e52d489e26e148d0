package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// LoopbackHost is the host of an address that names none.
	LoopbackHost = "127.0.0.1"
	// DefaultBasePort is the default peer port. The client and admin ports follow it.
	DefaultBasePort = 7400
	// DefaultShardCount is the shard count of a new cluster, and of a workload without a cluster.
	DefaultShardCount = 400
	// PortsPerNode is the number of ports on which a node listens.
	PortsPerNode = 3
)

// New returns a default configuration of nodes with a random cluster ID. It is not yet validated.
func New(nodes []Node, shardCount int) *Cluster {
	cluster := NewDefault()
	cluster.ClusterID = strings.ToLower(rand.Text())
	cluster.ShardCount = shardCount
	cluster.InitialNodeCount = len(nodes)
	cluster.InitialZones = ListZones(nodes)
	cluster.Nodes = nodes
	return cluster
}

// NewNode returns a node whose peer, client and admin ports are consecutive from basePort.
func NewNode(id model.NodeID, host string, basePort int) Node {
	node := Node{ID: id}
	for offset, field := range node.listAddressFields() {
		*field.address = net.JoinHostPort(host, strconv.Itoa(basePort+offset))
	}
	return node
}

// ParseHosts returns one node for each "host" or "host:basePort". A host without
// a port gets the ports after those of its previous node, or DefaultBasePort.
func ParseHosts(entries []string) ([]Node, error) {
	nodes := make([]Node, 0, len(entries))
	nextPorts := map[string]int{}
	for index, entry := range entries {
		entry = strings.TrimSpace(entry)
		host, portText, err := net.SplitHostPort(entry)
		if err != nil {
			host = strings.Trim(entry, "[]")
			portText = strconv.Itoa(cmp.Or(nextPorts[host], DefaultBasePort))
		}
		basePort, err := parsePort(portText)
		if err = errors.Join(validateHost(host), err); err != nil {
			return nil, fmt.Errorf("entry %d: %w", index+1, err)
		}
		nextPorts[host] = basePort + PortsPerNode
		nodes = append(nodes, NewNode(model.NodeID(index+1), host, basePort))
	}
	return nodes, nil
}

// FindNode returns the node with the given id.
func (c *Cluster) FindNode(id model.NodeID) (Node, bool) {
	index := int(id) - 1 // correct unless nodes were removed or reordered
	if index < 0 || index >= len(c.Nodes) || c.Nodes[index].ID != id {
		index = slices.IndexFunc(c.Nodes, func(node Node) bool { return node.ID == id })
		if index < 0 {
			return Node{}, false
		}
	}
	return c.Nodes[index], true
}

// ListClientAddresses returns the ClientAddress of each node.
func (c *Cluster) ListClientAddresses() []string {
	addresses := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		addresses[index] = node.ClientAddress
	}
	return addresses
}

// GetListenAddress returns the address to bind for address, which is one of the node's three.
func (n *Node) GetListenAddress(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && n.ListenHost != "" {
		return net.JoinHostPort(n.ListenHost, port)
	}
	return address
}

type addressField struct {
	name    string
	address *string
}

func (n *Node) listAddressFields() [PortsPerNode]addressField {
	return [...]addressField{
		{"peer_address", &n.PeerAddress}, {"client_address", &n.ClientAddress}, {"admin_address", &n.AdminAddress},
	}
}

// addDefaultHost turns "port" and ":port" into a loopback address.
func addDefaultHost(address string) string {
	portText := strings.TrimPrefix(address, ":")
	if _, err := strconv.Atoi(portText); err == nil {
		return net.JoinHostPort(LoopbackHost, portText)
	}
	return address
}

func parsePort(text string) (int, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("port %q is not a number from 1 to 65535", text)
	}
	return int(port), nil
}

var hostNamePattern = regexp.MustCompile(`^\w[\w.-]{0,252}$`)

// numericHostPattern matches the hosts that the C resolver reads as IPv4 addresses, with zero-padded parts in octal.
var numericHostPattern = regexp.MustCompile(`^[0-9.]+$`)

func validateHost(host string) error {
	if net.ParseIP(host) == nil && numericHostPattern.MatchString(host) {
		return fmt.Errorf("%q is not an IP address; expected four numbers from 0 to 255 without leading zeros", host)
	}
	if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
		return fmt.Errorf("%q is not a host name or an IP address", host)
	}
	return nil
}

// isLoopback does not resolve names: a name can point elsewhere later.
func isLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
