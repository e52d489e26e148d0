package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const maxRunsPerMessage = 1024

// runGossip tells all nodes which runs belong to their history. Only the Host of gossipShard sends and receives.
type runGossip struct {
	env *environment
	// sentVersions has, for each observer, the version of NodeHistory.ListRuns that it was last sent.
	sentVersions map[model.NodeID]uint64
}

func (g *runGossip) runTick() {
	history := g.env.history
	if history.IsActive() && history.GetCluster() != 0 {
		history.Confirm()
	}
	if !g.env.context.OwnsShard(gossipShard) || !history.IsConfirmed() {
		return
	}
	for _, node := range selectOtherNodes(g.env.cluster, g.env.self, maxObserverCount) {
		var added []model.NodeRun
		added, g.sentVersions[node] = history.ListRuns(g.sentVersions[node])
		for runs := range slices.Chunk(added, maxRunsPerMessage) {
			g.env.sendMessage(node, gossipShard, &historyRuns{History: history.GetCluster(), Runs: runs})
		}
	}
}

func (g *runGossip) handleLinkReset(node model.NodeID) { delete(g.sentVersions, node) }

func (g *runGossip) handleHistoryRuns(_ model.NodeID, message *historyRuns) {
	if history := g.env.history; history.BindCluster(message.History) {
		history.Confirm()
		for _, run := range message.Runs {
			history.AddRun(run)
		}
	}
}

// historyRuns carries runs of the sender's confirmed history.
type historyRuns struct {
	History uint64
	Runs    []model.NodeRun
}

func (*historyRuns) Kind() wire.Kind { return kindHistoryRuns }

func (m *historyRuns) isValid() bool { return m.History != 0 }

func (m *historyRuns) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.History)
	codec.Slice(c, &m.Runs, func(c *codec.Codec, run *model.NodeRun) {
		codec.Int(c, &run.Node)
		codec.Int(c, &run.Incarnation)
		codec.Int(c, &run.Start)
	})
}
