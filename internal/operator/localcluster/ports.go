package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Each node gets one block of ports. The Cluster listens on the block's first port, so that
// no other local cluster takes the rest while the node is down. The blocks lie above the
// default ports and below the usual ephemeral ranges, which start at 16000 or higher.
const (
	firstPort  = 10000
	portLimit  = 16000
	blockSize  = config.PortsPerNode + 1
	blockCount = (portLimit - firstPort) / blockSize
)

// allocatePorts returns node id with the addresses of a newly reserved block.
func (c *Cluster) allocatePorts(id model.NodeID) (_ config.Node, err error) {
	firstBlock := rand.IntN(blockCount)
	for offset := range blockCount {
		blockPort := firstPort + (firstBlock+offset)%blockCount*blockSize
		if err = c.reserveBlock(blockPort); err == nil {
			return config.NewNode(id, config.LoopbackHost, blockPort+1), nil
		}
	}
	return config.Node{}, fmt.Errorf("no free ports from %d to %d for node %d: %w", firstPort, portLimit-1, id, err)
}

// reserveBlock reserves the block that starts at blockPort if all of its ports are free.
func (c *Cluster) reserveBlock(blockPort int) error {
	reservation, err := listenOnLoopback(blockPort)
	if err != nil {
		return err
	}
	for port := blockPort + 1; port < blockPort+blockSize; port++ {
		probe, err := listenOnLoopback(port)
		if err == nil {
			err = probe.Close()
		}
		if err != nil {
			return errors.Join(err, reservation.Close())
		}
	}
	c.resources = append(c.resources, reservation)
	return nil
}

func listenOnLoopback(port int) (net.Listener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(config.LoopbackHost), Port: port})
}

// findBlock returns the first port of the block that allocatePorts gave to node, unless its addresses were edited.
func findBlock(node config.Node) (blockPort int, isAllocated bool) {
	address, err := netip.ParseAddrPort(node.PeerAddress)
	blockPort = int(address.Port()) / blockSize * blockSize
	isInRange := err == nil && blockPort >= firstPort && blockPort < portLimit
	return blockPort, isInRange && node == config.NewNode(node.ID, config.LoopbackHost, blockPort+1)
}

// reserveConfiguredPorts reserves the blocks of a reopened cluster, and replaces those that
// another program has taken meanwhile. It rewrites cluster.yaml only in that case.
func (c *Cluster) reserveConfiguredPorts() (err error) {
	isChanged := false
	for index, node := range c.Config.Nodes {
		blockPort, isAllocated := findBlock(node)
		if !isAllocated || isLocked(c.GetNodeDirectory(node.ID)) || !errors.Is(c.reserveBlock(blockPort), syscall.EADDRINUSE) {
			continue
		}
		if c.Config.Nodes[index], err = c.allocatePorts(node.ID); err != nil {
			return err
		}
		isChanged = true
	}
	if !isChanged {
		return nil
	}
	return c.Config.Save(c.ConfigPath)
}
