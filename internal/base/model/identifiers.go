// Package model defines the identifiers, limits and values that all layers share.
package model

import "github.com/edgechase/edgechase/deadlock"

type (
	// ShardID numbers shards from 0.
	ShardID = deadlock.ShardID
	// TxnID names one transaction attempt. Its Sequence is the coordinator's
	// Timestamp at begin, and its Coordinator comes from MakeCoordinatorID.
	TxnID = deadlock.TxnID
	// WaitID names one lock request.
	WaitID = deadlock.WaitID
	// AttemptID names one round of pins. The successful one names the certificate.
	AttemptID = deadlock.AttemptID
)

// NodeID numbers nodes from 1. Zero means no node.
type NodeID = deadlock.NodeID

// Timestamp is a hybrid logical clock reading in Unix nanoseconds. If one event
// causally precedes another, its Timestamp is smaller.
type Timestamp = deadlock.Timestamp

const (
	incarnationBits = 15
	loopIndexBits   = 5

	// MaxNodeID is the largest node ID that fits in a coordinator ID.
	MaxNodeID = 1<<(32-incarnationBits-loopIndexBits) - 1
	// MaxLoopCount is the largest number of event loops on one node.
	MaxLoopCount = 1 << loopIndexBits
	// MaxIncarnation is the largest incarnation that fits in a coordinator ID, of which it is the low bits.
	MaxIncarnation = 1<<incarnationBits - 1
)

// MakeCoordinatorID packs a node, one of its event loops and the low bits of a
// random incarnation, which keeps IDs distinct if the clock steps back over a restart.
func MakeCoordinatorID(node NodeID, loopIndex int, incarnation uint32) uint32 {
	return (uint32(node)<<loopIndexBits|uint32(loopIndex))<<incarnationBits | incarnation&(1<<incarnationBits-1)
}

// SplitCoordinatorID returns the node and event loop that run the coordinator.
func SplitCoordinatorID(coordinator uint32) (node NodeID, loopIndex uint32) {
	return NodeID(coordinator >> (incarnationBits + loopIndexBits)), coordinator >> incarnationBits & (MaxLoopCount - 1)
}

// NodeRun is one process of a node, which every ID of its transactions names. It belongs to one history.
type NodeRun struct {
	Node        NodeID    `json:"node"`
	Incarnation uint32    `json:"incarnation"`
	Start       Timestamp `json:"start"`
}
