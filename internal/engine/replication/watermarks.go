package replication

import (
	"slices"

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

// getWatermark returns the highest position that this node knows to be committed, or zero.
func (r *recovery) getWatermark() position {
	mark := r.env.history.GetWatermark(r.log.state.shard, r.log.state.computeWatermarkKey())
	return position{Term: mark.Term, Index: mark.Index}
}

// knownCommit is the evidence of a shard's commits at one time.
type knownCommit struct {
	watermark position
	index     uint64 // see survey.commitIndex
}

// isMissingFrom reports whether the best log in reports lacks a committed entry.
// A leader of the watermark's term holds that entry, but may have appended it after its report.
func (k knownCommit) isMissingFrom(reports *survey) bool {
	best := reports.findBestLog().last
	return isBehind(best, k.watermark) && (!reports.hasLeader || best.Term < k.watermark.Term) || best.Index < k.index
}

func (r *recovery) getKnownCommit(reports *survey) knownCommit {
	return knownCommit{selectLaterPosition(r.getWatermark(), reports.learnerCommit), reports.commitIndex}
}

// awaitsLaterReports reports whether lacksCommit would stop the replica, although the commit may have followed the reports.
// Only the answers to queries that were sent after the commit was known can show its loss, so it starts a round of those.
func (r *recovery) awaitsLaterReports(reports *survey) bool {
	isDecisive := r.lacksCommit(reports)
	if !isDecisive || r.witnesses.hasEarlierReport(reports) {
		return isDecisive
	}
	if r.commitBeforeRound.isMissingFrom(reports) {
		return false
	}
	r.commitBeforeRound = r.getKnownCommit(reports)
	r.witnesses.startCollectRound()
	return true
}

// lacksCommit reports whether this replica may be a voter, and the best log lacks an entry that is known to be committed.
func (r *recovery) lacksCommit(reports *survey) bool {
	return r.getKnownCommit(reports).isMissingFrom(reports) && !r.witnesses.isOnlyLearner()
}

// pollObservers asks for the observers' watermarks if a quorum of voters has restarted, and so may have lost a commit.
// It reports whether to wait for an answer. A silent observer delays the replica by creationDelayTicks only.
func (r *recovery) pollObservers(reports *survey) (isPending bool) {
	peers := r.witnesses.peers
	isRestarted := func(node model.NodeID) bool {
		return node == r.env.self || !r.witnesses.hasReported(node) || !peers.get(node).report.IsRecovered
	}
	if reports.isEmpty() || r.witnesses.findMatchingToken() != nil || !hasQuorum(reports.voters, isRestarted) {
		return false
	}
	if r.observerTimeoutTick == 0 {
		r.observerTimeoutTick = r.env.tickCount + creationDelayTicks
	}
	for _, node := range slices.DeleteFunc(selectOtherNodes(r.env.cluster, r.env.self, maxObserverCount), r.witnesses.hasReported) {
		peers.sendQueryOncePerTick(peers.get(node))
		isPending = true
	}
	return isPending && r.env.tickCount < r.observerTimeoutTick
}
