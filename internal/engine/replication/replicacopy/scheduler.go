// Package replicacopy transfers a storage.Export from one replica to the storage.Import of another.
//
// The sender's disk, the link and the receiver's disk all work at once. The sender reads ahead, and keeps as many pieces
// in flight as the link has credit for. The receiver acknowledges each on arrival, and grants more as its disk writes them.
//
//	Sender                            Receiver
//	  |--- offer --------------------->| opens the import
//	  |<----------------- open, limit -|
//	  | opens the export               |
//	  |--- metadata, chunks ---------->| writes each complete chunk
//	  |<----- open, sequence, limit ---|
//	  |--- end of the last chunk ----->| installs once all are written
//	  |<------------------- installed -|
//
// Either side answers a message of a transfer that it does not know with the end of that transfer.
// The package knows nothing of Raft: a Source and a Target decide who may copy, and when. See spec/replica_copy.pml.
package replicacopy

import (
	"slices"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	// Concurrent transfers per Scheduler. Each sender holds a sorted copy of the dirty rows.
	maxOutgoingCount = 1
	maxIncomingCount = 16
	// The incoming transfers share maxBufferedBytes for pieces that are in flight or unwritten. One alone takes half.
	maxBufferedBytes = 32 << 20
	maxPieceBytes    = 128 << 10

	// timeoutTicks without progress end a transfer, on either side.
	timeoutTicks = 300
)

// Scheduler limits the concurrent transfers of one event loop.
type Scheduler struct {
	// Context must be set before any other use.
	Context *loop.Context

	outgoing      []*outgoing // the first maxOutgoingCount are in progress
	incomingCount int
}

// CountOutgoing returns the number of transfers that are being sent or queued.
func (s *Scheduler) CountOutgoing() int { return len(s.outgoing) }

// RunTick must run once per heartbeat interval.
func (s *Scheduler) RunTick() {
	for _, transfer := range slices.Clone(s.outgoing) {
		transfer.runTick()
	}
	s.startQueued()
}

func (s *Scheduler) startQueued() {
	for _, transfer := range s.outgoing[:min(len(s.outgoing), maxOutgoingCount)] {
		if transfer.phase == phaseQueued {
			transfer.sendOffer()
		}
	}
}

func (s *Scheduler) computeBufferBytes() int { return maxBufferedBytes / max(s.incomingCount, 2) }
