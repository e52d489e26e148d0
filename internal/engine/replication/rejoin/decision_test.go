package rejoin

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// input is that of node 1 in the second round, with an old log and the reports of all other voters, which have recovered.
type input struct {
	State
	Survey
}

type edit func(*input)

func newInput(voterCount model.NodeID) *input {
	in := &input{State{Phase: PhaseCollecting, MaySkipVoter: true, MayStartEmpty: true, HasHistory: true}, Survey{IsCreated: true}}
	in.Self, in.Voters = Report{Node: 1, Term: 2, Last: Position{Term: 2, Index: 5}}, []model.NodeID{1}
	for node := model.NodeID(2); node <= voterCount; node++ {
		in.Voters = append(in.Voters, node)
		in.Reports = append(in.Reports, Report{Node: node, Term: 3, Last: Position{Term: 3, Index: 9}, IsRecovered: true, HasRevoked: true})
	}
	return in
}

// silence removes the report of node, whose absence the queries have named.
func silence(node model.NodeID) edit {
	return func(in *input) {
		in.Reports = slices.DeleteFunc(in.Reports, func(report Report) bool { return report.Node == node })
		in.AwaitedNodes, in.UnheardVoters = append(in.AwaitedNodes, node), append(in.UnheardVoters, node)
		for index := range in.Reports {
			in.Reports[index].RelayTargets = in.UnheardVoters
		}
	}
}

func restart(node model.NodeID) edit {
	return func(in *input) { in.findReport(node).IsRecovered = false }
}

func wipe(nodes ...model.NodeID) edit {
	return func(in *input) {
		for _, node := range nodes {
			*in.findReport(node) = Report{Node: node, Last: getInitialPosition(), Lost: Position{Term: math.MaxUint64}, HasRevoked: true}
		}
	}
}

func addPending(voters ...model.NodeID) edit {
	return func(in *input) { in.PendingVoters = append(in.PendingVoters, voters) }
}

func TestDecide(t *testing.T) {
	var (
		revoking      edit = func(in *input) { in.Phase = PhaseRevoking }
		settled       edit = func(in *input) { in.IsSettled = true }
		demoted       edit = func(in *input) { in.Voters, in.Learners = in.Voters[1:], in.Voters[:1] }
		newShard      edit = func(in *input) { in.IsCreated, in.HasHistory = false, false }
		noRelay       edit = func(in *input) { in.Reports[0].RelayTargets = nil }
		observer      edit = func(in *input) { in.AwaitsObserver = true }
		highWatermark edit = func(in *input) { in.Watermark = Position{Term: 4, Index: 20} }
		knownBefore   edit = func(in *input) { in.CommitBeforeRound = in.GetKnownCommit() }
	)
	for name, test := range map[string]struct {
		voterCount model.NodeID
		edits      []edit
		expected   Action
		isRefused  bool
	}{
		"first round":                        {3, []edit{revoking}, StartCollecting, false},
		"second round":                       {3, nil, Join, false},
		"later survey":                       {3, []edit{func(in *input) { in.Phase = PhaseCatchingUp }}, LowerTarget, false},
		"suspended node":                     {3, []edit{func(in *input) { in.IsSuspended = true }}, Wait, false},
		"one of three is silent":             {3, []edit{silence(3)}, AwaitReports, false},
		"token beside a silent voter":        {3, []edit{silence(3), func(in *input) { in.HasToken = true }}, Join, false},
		"silent observer":                    {3, []edit{silence(9)}, AwaitReports, false},
		"two voters":                         {2, nil, Join, false},
		"two voters and a pending promotion": {2, []edit{addPending(1, 2, 3), silence(3)}, AwaitReports, false},
		"pending demotion of three":          {3, []edit{addPending(1, 2), silence(3)}, AwaitReports, false},

		"one of five is silent":             {5, []edit{silence(5)}, Join, false},
		"one of five is briefly silent":     {5, []edit{silence(5), func(in *input) { in.MaySkipVoter = false }}, AwaitLastVoter, false},
		"two of five are silent":            {5, []edit{silence(4), silence(5)}, AwaitReports, false},
		"one silent and one restarted":      {5, []edit{silence(5), restart(2)}, AwaitReports, false},
		"all five have restarted":           {5, []edit{restart(2), restart(3), restart(4), restart(5)}, Join, false},
		"a witness does not relay":          {5, []edit{silence(5), noRelay}, AwaitReports, false},
		"the first round needs no relay":    {5, []edit{silence(5), noRelay, revoking}, StartCollecting, false},
		"the silent voter has revoked":      {5, []edit{silence(5), noRelay, func(in *input) { in.UnheardVoters = nil }}, Join, false},
		"pending demotion of five":          {5, []edit{addPending(1, 2, 3, 4), silence(5)}, Join, false},
		"one of four after a demotion":      {4, []edit{silence(4), settled}, Join, false},
		"one of four after a promotion":     {4, []edit{silence(4)}, AwaitReports, false},
		"one of four and a pending removal": {4, []edit{addPending(1, 2, 4), silence(4), settled}, AwaitReports, false},

		"learner with a recovered quorum": {4, []edit{demoted, silence(4)}, Join, false},
		"learner with a restarted quorum": {4, []edit{demoted, silence(4), restart(2)}, AwaitReports, false},
		"learner that may be promoted":    {4, []edit{demoted, addPending(1, 2, 3, 4), silence(4)}, AwaitReports, false},

		"one empty disk":             {3, []edit{wipe(1)}, Join, false},
		"two empty disks of three":   {3, []edit{wipe(1, 2)}, Wait, true},
		"two empty disks of five":    {5, []edit{wipe(1, 2)}, Join, false},
		"three empty disks of five":  {5, []edit{wipe(1, 2, 3)}, Wait, true},
		"all disks are empty":        {3, []edit{wipe(1, 2, 3)}, Wait, true},
		"a peer has not yet revoked": {3, []edit{revoking, wipe(1), func(in *input) { in.Reports[0].HasRevoked = false }}, AwaitReports, false},

		"new shard":             {3, []edit{wipe(1, 2, 3), newShard}, AwaitCreation, false},
		"permitted shard":       {3, []edit{wipe(1, 2, 3), newShard, func(in *input) { in.MayCreate = true }}, ProposeHistory, false},
		"new shard, too early":  {3, []edit{wipe(1, 2, 3), newShard, func(in *input) { in.MayStartEmpty = false }}, Wait, false},
		"restarted minority":    {3, []edit{observer}, Join, false},
		"restarted majority":    {3, []edit{observer, restart(2)}, PollObservers, false},
		"new watermark":         {3, []edit{highWatermark}, RepeatCollecting, false},
		"watermark, old report": {3, []edit{highWatermark, knownBefore, func(in *input) { in.Reports[0].IsEarlier = true }}, Wait, false},
		"watermark, new report": {3, []edit{highWatermark, knownBefore}, Wait, true},
	} {
		in := newInput(test.voterCount)
		for _, apply := range test.edits {
			apply(in)
		}
		action, isRefused := Decide(&in.State, &in.Survey)
		require.Equal(t, test.expected, action, name)
		require.Equal(t, test.isRefused, isRefused, name)
	}
}

func TestBestLogIsNotThatOfALearner(t *testing.T) {
	in := newInput(3)
	in.Voters, in.Learners, in.Reports[1].Last = in.Voters[:2], in.Voters[2:], Position{Term: 4, Index: 10}
	require.Equal(t, Position{Term: 3, Index: 9}, in.FindBestLog())
}
