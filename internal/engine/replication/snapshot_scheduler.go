package replication

import (
	"slices"
)

const (
	// Concurrent transfers per Host. Each has one chunk in flight, and its sender also holds a sorted copy of the dirty rows.
	maxOutgoingSnapshots = 1
	maxIncomingSnapshots = 16
	// snapshotTimeoutTicks without a new chunk end a transfer, on either side.
	snapshotTimeoutTicks = 300
)

// snapshotScheduler limits the concurrent snapshot transfers of a Host.
type snapshotScheduler struct {
	outgoing      []*outgoingSnapshot // the first maxOutgoingSnapshots are in progress
	incomingCount int
}

func (s *snapshotScheduler) add(transfer *outgoingSnapshot) {
	s.outgoing = append(s.outgoing, transfer)
	s.startQueued()
}

func (s *snapshotScheduler) startQueued() {
	for _, transfer := range s.outgoing[:min(len(s.outgoing), maxOutgoingSnapshots)] {
		if transfer.phase == snapshotQueued {
			transfer.sendOffer()
		}
	}
}

func (s *snapshotScheduler) runTick() {
	for _, transfer := range slices.Clone(s.outgoing) {
		transfer.runTick()
	}
	s.startQueued()
}

func (s *snapshotScheduler) handleReply(sender *peer, reply *snapshotReply) {
	for _, transfer := range s.outgoing {
		if transfer.receiver == sender {
			transfer.handleReply(reply)
			s.startQueued()
			return
		}
	}
}
