package recoveryplan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
)

type nodeList = []model.NodeID

const testHistory = 7

func makePosition(term, index uint64) generation.Position {
	return generation.Position{Term: term, Index: index}
}

func makeMembership(index uint64, voters ...model.NodeID) Membership {
	return Membership{Position: makePosition(2, index), Voters: voters, Desired: nodeList{1, 2, 3}}
}

// makeReplica returns a voter of nodes 1 to 3 whose log ends at lastIndex in term 2, and is committed through index 10.
func makeReplica(node model.NodeID, lastIndex uint64, changes ...func(*ShardReport)) ShardReport {
	report := ShardReport{
		Node: node, History: History{testHistory, testHistory}, Term: 2, Membership: makeMembership(2, 1, 2, 3),
		Log: generation.TermEnds{makePosition(2, lastIndex)}, Commit: makePosition(2, 10), FirstIndex: 5, HasRows: true,
	}
	for _, change := range changes {
		change(&report)
	}
	return report
}

func setVoters(voters ...model.NodeID) func(*ShardReport) {
	return func(r *ShardReport) { r.Membership = makeMembership(3, voters...) }
}

func emptyDisk(r *ShardReport) {
	r.Log, r.Commit, r.Lost, r.IsStopped = generation.TermEnds{makePosition(1, 1)}, makePosition(1, 1), makePosition(99, 99), true
}

func deleteRows(r *ShardReport)   { r.HasRows, r.IsStopped = false, true }
func addSeal(r *ShardReport)      { r.Seal, r.Candidates = minGeneration, nodeList{1, 2, 4} }
func startServing(r *ShardReport) { r.IsServing = true }

// makeSurvey has five nodes, of which those with a report and otherSurvivors answer.
func makeSurvey(shardCount int, reports []ShardReport, otherSurvivors ...model.NodeID) Survey {
	survey := Survey{
		Cluster: config.New([]config.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}, shardCount),
		Reports: map[model.NodeID]*NodeReport{}, UnixMilliseconds: 2 * minGeneration,
	}
	for _, report := range reports {
		otherSurvivors = append(otherSurvivors, report.Node)
	}
	for _, node := range otherSurvivors {
		survey.Reports[node] = &NodeReport{ClusterHistory: testHistory, IsCreated: true}
	}
	for _, report := range reports {
		survey.Reports[report.Node].Shards = append(survey.Reports[report.Node].Shards, report)
	}
	return survey
}

func TestBuildSelectsTheSourceAndTheLoss(t *testing.T) {
	type reports = []ShardReport
	recovered := generation.Generation{Number: minGeneration + 1, ID: minGeneration + 1, Base: generation.TermEnds{makePosition(2, 5)}}
	for name, test := range map[string]struct {
		reports           reports
		others            nodeList
		watermark         uint64
		source            model.NodeID // 0 if the shard needs no recovery
		lastIndex         uint64
		loss              Loss
		desired, replaced nodeList
	}{
		"leader":           {reports: reports{makeReplica(1, 20, startServing), makeReplica(2, 20)}},
		"election":         {reports: reports{makeReplica(1, 20), makeReplica(2, 20), makeReplica(3, 20)}},
		"quorum":           {reports: reports{makeReplica(2, 19), makeReplica(3, 20)}, source: 3, lastIndex: 20, desired: nodeList{3, 2, 1}},
		"one survivor":     {reports: reports{makeReplica(2, 19)}, source: 2, lastIndex: 19, loss: LossPossible},
		"later watermark":  {reports: reports{makeReplica(1, 19), makeReplica(2, 19)}, watermark: 25, source: 1, lastIndex: 19, loss: LossCertain},
		"empty voter":      {reports: reports{makeReplica(1, 0, emptyDisk), makeReplica(2, 19)}, source: 2, lastIndex: 19, loss: LossPossible},
		"damaged rows":     {reports: reports{makeReplica(1, 20, func(r *ShardReport) { r.IsDamaged = true }), makeReplica(2, 20)}, source: 2, lastIndex: 20},
		"learner is ahead": {reports: reports{makeReplica(3, 12), makeReplica(4, 20)}, source: 4, lastIndex: 20, loss: LossPossible, desired: nodeList{4, 3, 1}},
		"one of two voters, and most nodes": {
			reports: reports{makeReplica(2, 20, setVoters(1, 2)), makeReplica(3, 12, setVoters(1, 2))}, others: nodeList{4}, source: 2, lastIndex: 20,
		},
		"one of two voters, and few nodes": {reports: reports{makeReplica(2, 20, setVoters(1, 2))}, source: 2, lastIndex: 20, loss: LossPossible},
		"three of five voters": {
			reports: reports{makeReplica(1, 20, setVoters(1, 2, 3, 4, 5)), makeReplica(2, 20), makeReplica(5, 21)}, source: 5, lastIndex: 21,
		},
		"two of five voters": {reports: reports{makeReplica(1, 20, setVoters(1, 2, 3, 4, 5)), makeReplica(2, 20)}, source: 1, lastIndex: 20, loss: LossPossible},
		"pending membership without a survivor": {
			reports: reports{makeReplica(2, 20, setVoters(1, 2), func(r *ShardReport) { r.Pending = []Membership{makeMembership(20, 1)} })},
			others:  nodeList{4, 5}, source: 2, lastIndex: 20, loss: LossPossible,
		},
		"rows that can catch up": {reports: reports{makeReplica(1, 20, deleteRows), makeReplica(2, 12)}, source: 1, lastIndex: 20},
		"rows behind the retained log": {
			reports: reports{makeReplica(1, 20, deleteRows, func(r *ShardReport) { r.FirstIndex, r.Commit = 15, makePosition(2, 20) }), makeReplica(2, 12)},
			source:  2, lastIndex: 12, loss: LossCertain, replaced: nodeList{1},
		},
		"no rows":    {reports: reports{makeReplica(2, 20, deleteRows)}, source: 2, lastIndex: 1, loss: LossTotal, replaced: nodeList{2}},
		"no replica": {others: nodeList{5}, source: 5, lastIndex: 1, loss: LossTotal},
		"later generation with a shorter log": {
			reports: reports{makeReplica(1, 90), makeReplica(2, 20, setVoters(2), func(r *ShardReport) { r.Generation, r.IsStopped = recovered, true })},
			source:  2, lastIndex: 20, loss: LossCopies, replaced: nodeList{1},
		},
		"later generation without a copy": {
			reports: reports{makeReplica(1, 20), makeReplica(2, 20), makeReplica(4, 0, setVoters(3), func(r *ShardReport) { r.Generation, r.Log = recovered, nil })},
			source:  1, lastIndex: 20, loss: LossCertain,
		},
		"interrupted run": {
			reports: reports{makeReplica(1, 20, startServing), makeReplica(2, 20), makeReplica(3, 19, func(r *ShardReport) { r.Seal, r.Candidates = minGeneration, nodeList{1, 3} })},
			source:  1, lastIndex: 20,
		},
		"interrupted run whose candidate was removed": {
			reports: reports{makeReplica(1, 20, addSeal), makeReplica(2, 20, addSeal), makeReplica(4, 0, addSeal, func(r *ShardReport) { r.Log = nil })},
			source:  1, lastIndex: 20,
		},
		"interrupted run whose candidate is lost": {
			reports: reports{makeReplica(2, 20), makeReplica(3, 19, func(r *ShardReport) { r.Seal, r.Candidates = minGeneration, nodeList{1, 3} })},
			source:  2, lastIndex: 20, loss: LossPossible,
		},
	} {
		t.Run(name, func(t *testing.T) {
			survey := makeSurvey(1, test.reports, test.others...)
			if test.watermark != 0 {
				survey.Reports[1].Watermarks = []model.Watermark{{History: testHistory, Term: 2, Index: test.watermark}, {History: 8, Term: 9, Index: 99}}
			}
			plan, err := Build(survey)
			require.NoError(t, err)
			if test.source == 0 {
				require.Empty(t, plan.Shards)
				return
			}
			actual := plan.Shards[0]
			require.Equal(t, test.source, actual.Source)
			require.Equal(t, test.lastIndex, actual.Generation.Base.GetLast().Index)
			require.Equal(t, test.loss, actual.Loss)
			require.Equal(t, test.loss != LossNone, actual.Generation.AcceptsLoss)
			require.Equal(t, test.replaced, actual.ReplacedNodes)
			require.Equal(t, test.source, actual.Desired[0])
			if test.desired != nil {
				require.Equal(t, test.desired, actual.Desired)
			}
			if test.watermark != 0 {
				require.Equal(t, test.watermark-test.lastIndex, actual.LostEntryCount)
			}
		})
	}
}

func TestBuildRefusesToChooseBetweenHistories(t *testing.T) {
	survey := makeSurvey(1, []ShardReport{makeReplica(1, 20), makeReplica(2, 20, func(r *ShardReport) { r.History.Shard = 8 })})
	_, err := Build(survey)
	require.ErrorContains(t, err, "[[1] [2]] hold different histories of shard 0")
	survey.Reports[2].ClusterHistory = 9
	_, err = Build(survey)
	require.ErrorContains(t, err, "different histories of the cluster")
	survey.Reports = map[model.NodeID]*NodeReport{1: {}}
	_, err = Build(survey)
	require.ErrorIs(t, err, ErrNotCreated)
}

func TestGenerationExceedsThatOfARunWithALaterClock(t *testing.T) {
	const seal = 3 * minGeneration
	plan, err := Build(makeSurvey(1, []ShardReport{makeReplica(1, 20, func(r *ShardReport) { r.Seal = seal })}))
	require.NoError(t, err)
	require.Greater(t, plan.Generation, uint64(seal))
}

// Shard 0 can lose entries, and shard 1 serves.
func TestBuildComparesTheShardWithTheOthers(t *testing.T) {
	makeTxn := func(sequence uint64) model.TxnID { return model.TxnID{Sequence: sequence} }
	loading := model.RestoreState{Run: 2, Source: 5, Phase: model.RestoreLoading}
	plan, err := Build(makeSurvey(3, []ShardReport{
		makeReplica(1, 20, func(r *ShardReport) {
			r.State = ShardState{Prepares: []Prepare{{makeTxn(1), 1}, {makeTxn(2), 1}}, Decisions: []Decision{{makeTxn(3), []model.ShardID{1, 2}}}}
		}),
		makeReplica(4, 20, startServing, func(r *ShardReport) {
			r.Shard, r.State = 1, ShardState{
				Prepares:  []Prepare{{makeTxn(3), 0}, {makeTxn(4), 0}, {makeTxn(6), 2}},
				Decisions: []Decision{{makeTxn(1), []model.ShardID{0}}, {makeTxn(5), []model.ShardID{0}}}, Restore: loading,
			}
		}),
		makeReplica(5, 20, startServing, func(r *ShardReport) { r.Shard, r.State.Restore = 2, loading.WithPhase(model.RestoreEnded) }),
	}))
	require.NoError(t, err)
	require.Equal(t, []model.ShardID{0}, plan.ListShards())
	require.Equal(t, loading, plan.Shards[0].Restore)
	require.Equal(t, []TxnPlan{
		{makeTxn(1), 1, 0, TxnCommitted}, {makeTxn(2), 1, 0, TxnLookedUp}, {makeTxn(3), 0, 1, TxnCommitted},
		{makeTxn(4), 0, 1, TxnAborted}, {makeTxn(5), 1, 0, TxnPartial},
	}, plan.Txns)
}
