package replicacopy

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/storage"
)

// Source is the replica from which a Sender copies.
type Source interface {
	GetAppliedIndex() uint64
	// OpenExport returns the state as of GetAppliedIndex.
	OpenExport() (metadata []byte, rows storage.Export)
	// SendPiece sets the Cookie of piece. It must not retain piece.
	SendPiece(node model.NodeID, piece *Piece)
	// ShouldAbandon is polled at each tick. node has sent no reply for silentTicks.
	// isComplete means that node may be installing the copy, during which it answers no heartbeats.
	ShouldAbandon(node model.NodeID, silentTicks int, isComplete bool) bool
	// FinishCopy reports the end of a transfer. If isInstalled, node durably holds all entries through index.
	FinishCopy(node model.NodeID, index uint64, isInstalled bool)
}

// Sender has the outgoing transfers of one replica.
type Sender struct {
	scheduler *Scheduler
	source    Source
	// transfers has at most one element per node. Each is also in scheduler.outgoing.
	transfers []*outgoing
}

// MakeSender returns a Sender without transfers, which must not be copied after its first use.
func MakeSender(scheduler *Scheduler, source Source) Sender {
	return Sender{scheduler: scheduler, source: source}
}

func (s *Sender) findTransfer(node model.NodeID) *outgoing {
	for _, transfer := range s.transfers {
		if transfer.node == node {
			return transfer
		}
	}
	return nil
}

// HasTransfer reports whether a transfer to node is queued or in progress.
func (s *Sender) HasTransfer(node model.NodeID) bool { return s.findTransfer(node) != nil }

// FindIndex returns Progress.Index of the transfer to node, or 0 if none has started.
func (s *Sender) FindIndex(node model.NodeID) uint64 {
	if transfer := s.findTransfer(node); transfer != nil {
		return transfer.offeredIndex
	}
	return 0
}

// Enqueue adds a transfer to node, which must have none. id must differ from that of all earlier transfers.
func (s *Sender) Enqueue(node model.NodeID, id uint64) {
	transfer := &outgoing{sender: s, node: node, id: id, credit: credit.NewBulk(s.scheduler.Context, node)}
	s.transfers, s.scheduler.outgoing = append(s.transfers, transfer), append(s.scheduler.outgoing, transfer)
	s.scheduler.startQueued()
}

// HandleReply takes a valid message from node.
func (s *Sender) HandleReply(node model.NodeID, reply *Reply) {
	if transfer := s.findTransfer(node); transfer != nil && transfer.id == reply.Transfer {
		transfer.handleReply(reply)
		s.scheduler.startQueued()
	} else if reply.Status == statusOpen {
		s.source.SendPiece(node, &Piece{Transfer: reply.Transfer, Type: pieceCancel})
	}
}

// Cancel ends the transfer to node, if there is one.
func (s *Sender) Cancel(node model.NodeID) {
	if transfer := s.findTransfer(node); transfer != nil {
		s.finish(transfer, false)
	}
}

// CancelOffers ends the transfers that have no export yet.
func (s *Sender) CancelOffers() {
	for _, transfer := range slices.Clone(s.transfers) {
		if transfer.export == nil {
			s.finish(transfer, false)
		}
	}
}

// CancelAll ends all transfers, and closes their exports.
func (s *Sender) CancelAll() {
	for len(s.transfers) > 0 {
		s.finish(s.transfers[0], false)
	}
}

func (s *Sender) finish(transfer *outgoing, isInstalled bool) {
	transfer.nextPieceTimer.Stop()
	if transfer.phase = phaseClosed; transfer.export != nil {
		transfer.export.Close()
	}
	isFinished := func(other *outgoing) bool { return other == transfer }
	s.transfers, s.scheduler.outgoing = slices.DeleteFunc(s.transfers, isFinished), slices.DeleteFunc(s.scheduler.outgoing, isFinished)
	s.source.FinishCopy(transfer.node, transfer.exportedIndex, isInstalled)
}
