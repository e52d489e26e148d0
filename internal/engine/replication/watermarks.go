package replication

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// watermarks carries the committed positions of the sender's replicas to its observers. They
// outlast the sender's disk, and so reveal a rollback of several replicas at once.
type watermarks struct{ Marks []model.Watermark }

func (*watermarks) Kind() wire.Kind { return kindWatermarks }

func (*watermarks) isValid() bool { return true }

func (m *watermarks) Code(c *codec.Codec) { codec.Slice(c, &m.Marks, codeWatermark) }

func codeWatermark(c *codec.Codec, mark *model.Watermark) {
	codec.Int(c, &mark.Shard)
	codec.Fixed64(c, &mark.History)
	codec.Int(c, &mark.Term)
	codec.Int(c, &mark.Index)
}

// computeWatermarkKey returns model.Watermark.History. Each generation has its own watermarks, so undone commits stop no recovered shard.
func computeWatermarkKey(history historyID, current *generation.Generation) uint64 {
	return history.Shard + current.ID
}

func (s *durableState) computeWatermarkKey() uint64 {
	return computeWatermarkKey(s.history, &s.generation)
}

// publishWatermarks runs on each tick. It omits a recovering replica, whose generation may not be durable yet.
func (h *Host) publishWatermarks() {
	var message watermarks
	for _, r := range h.replicas.open {
		if state, applied := r.log.state, r.log.applied; r.recovery.isDurablyComplete() && applied != getInitialPosition() {
			mark := model.Watermark{Shard: state.shard, History: state.computeWatermarkKey(), Term: applied.Term, Index: applied.Index}
			h.env.history.RaiseWatermark(mark)
			if h.env.tickCount%gossipRepeatTicks == 0 {
				message.Marks = append(message.Marks, mark)
			}
		}
	}
	if message.Marks != nil {
		for _, node := range selectOtherNodes(h.env.cluster, h.env.self, maxObserverCount) {
			h.env.sendMessage(node, gossipShard, &message)
		}
	}
}

func (h *Host) handleWatermarks(_ model.NodeID, message *watermarks) {
	for _, mark := range message.Marks {
		h.env.history.RaiseWatermark(mark)
	}
}
