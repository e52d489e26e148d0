package clusterversion

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeersConnectOnlyWithCommonFormats(t *testing.T) {
	for name, test := range map[string]struct {
		first, second State
		expectedError string
	}{
		"during a rolling upgrade":            {State{8, 8, Progress{8, 8}}, State{8, 9, Progress{8, 8}}, ""},
		"between the two rounds":              {State{8, 9, Progress{9, 9}}, State{8, 9, Progress{9, 8}}, ""},
		"an empty disk after the upgrade":     {State{8, 9, Progress{9, 9}}, State{8, 9, Progress{}}, ""},
		"the next upgrade":                    {State{8, 9, Progress{9, 9}}, State{9, 10, Progress{}}, ""},
		"an old binary after the first round": {State{8, 9, Progress{9, 8}}, State{8, 8, Progress{}}, "upgrade"},
		"a skipped release":                   {State{8, 8, Progress{8, 8}}, State{9, 10, Progress{}}, "upgrade"},
		"a skipped finalization":              {State{8, 9, Progress{8, 8}}, State{9, 10, Progress{8, 8}}, "finalize-upgrade"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, err := range []error{test.first.CheckPeer(test.second), test.second.CheckPeer(test.first)} {
				if test.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.expectedError)
				}
			}
		})
	}
}

func TestVersionRisesOnlyAfterItIsStored(t *testing.T) {
	var saved []Progress
	saveError := error(syscall.ENOSPC)
	tracker := NewTracker(State{8, 9, Progress{8, 8}}, func(state State) error {
		if saveError == nil {
			saved = append(saved, state.Progress)
		}
		return saveError
	})
	require.NoError(t, tracker.Raise(Progress{}), "a full disk must not keep a node from its peers")
	require.ErrorIs(t, tracker.Raise(Progress{Activated: 9}), syscall.ENOSPC)
	require.EqualValues(t, 8, tracker.GetState().GetRequired())

	saveError = nil
	require.ErrorContains(t, tracker.Raise(Progress{Activated: 10}), "supports up to 9")
	require.NoError(t, tracker.Raise(Progress{Prepared: 9}))
	require.EqualValues(t, 8, tracker.GetState().GetActive())
	require.NoError(t, tracker.Raise(Progress{Activated: 9}))
	require.NoError(t, tracker.Raise(Progress{8, 8}))
	require.EqualValues(t, 9, tracker.GetState().GetActive())
	require.Equal(t, []Progress{{9, 8}, {9, 9}}, saved)
}
