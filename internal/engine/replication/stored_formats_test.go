package replication

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
)

// Existing data directories hold these bytes. Add cases for a new version, and change none.
const (
	goldenMembership = "03ac02" + "03010203" + "0104" + "03040102"
	goldenStateV1    = "01" + "0502ad02" + goldenMembership
	goldenStateV2    = "02" + "0502ad02" + goldenMembership + "02c801" + "01"
	goldenCheckpoint = "01" + "04ad02" + goldenMembership + "057374617465"
	goldenHistory    = "0700000000000000" + "0900000000000000"
	goldenBranches   = "01" + "0d00000000000000" + "03" + "02fa01"
	goldenGeneration = "03" + "0d00000000000000" + "0b00000000000000" + "03" + "0102fa01" + "06" + "01" + "00"
	goldenEntryData  = "080010001800220d" + goldenMembership
)

func newGoldenMembership() membership {
	return membership{
		Position: position{Term: 3, Index: 300},
		Voters:   []model.NodeID{1, 2, 3}, Learners: []model.NodeID{4}, Desired: []model.NodeID{4, 1, 2},
	}
}

func newGoldenGeneration() generation.Generation {
	return generation.Generation{Number: 3, ID: 13, Base: generation.TermEnds{{Term: 2, Index: 250}}, IsUnverified: true}
}

func decodeHex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

func TestStateMatchesGoldenBytes(t *testing.T) {
	expected := durableState{
		hardState:        raftpb.HardState{Term: 5, Vote: 2, Commit: 301},
		newestMembership: newGoldenMembership(), truncated: getInitialPosition(), history: getLegacyHistory(),
		generation: generation.Generation{IsUnverified: true},
	}
	decoded := durableState{lost: getUnknownPosition()}
	require.NoError(t, decodeState(decodeHex(t, goldenStateV1), 0, &decoded))
	require.Equal(t, expected, decoded)

	expected.truncated, expected.lost = position{Term: 2, Index: 200}, getUnknownPosition()
	require.NoError(t, decodeState(decodeHex(t, goldenStateV2), 0, &decoded))
	require.Equal(t, expected, decoded)

	expected.history = historyID{Cluster: 7, Shard: 9}
	goldenStateV3 := "03" + goldenStateV2[2:] + goldenHistory
	require.NoError(t, decodeState(decodeHex(t, goldenStateV3), 0, &decoded))
	require.Equal(t, expected, decoded)

	expected.fingerprints = []upgradeFingerprint{{Node: 2, Hash: 11}}
	goldenStateV4 := "04" + goldenStateV3[2:] + "01" + "02" + "0b00000000000000"
	require.NoError(t, decodeState(decodeHex(t, goldenStateV4), 0, &decoded))
	require.Equal(t, expected, decoded)
	require.Equal(t, goldenStateV4, hex.EncodeToString(encodeStateVersion(&expected, firstFingerprintVersion)))

	expected.generation, expected.termEnds = newGoldenGeneration(), []position{{Term: 2, Index: 250}}
	goldenStateV5 := "05" + goldenStateV4[2:] + goldenBranches + "01" + "02fa01"
	require.NoError(t, decodeState(decodeHex(t, goldenStateV5), 0, &decoded))
	require.Equal(t, expected, decoded)

	expected.generation.FirstTerm = 3
	expected.generation.Parent, expected.generation.HighestNode, expected.generation.AcceptsLoss, expected.generation.IsUnverified = 11, 6, true, false
	expected.seal, expected.candidates = 9, []model.NodeID{4}
	goldenStateV6 := "06" + goldenStateV4[2:] + "00" + "01" + "02fa01" + goldenGeneration + "09" + "0104"
	require.NoError(t, decodeState(decodeHex(t, goldenStateV6), 0, &decoded))
	require.Equal(t, expected, decoded)
	require.Equal(t, goldenStateV6, hex.EncodeToString(encodeState(&expected)))
}

func TestCheckpointMatchesGoldenBytes(t *testing.T) {
	expected := checkpoint{applied: position{Term: 4, Index: 301}, membership: newGoldenMembership(), machineState: []byte("state")}
	expected.history, expected.generation.IsUnverified = getLegacyHistory(), true
	var decoded checkpoint
	require.NoError(t, decodeCheckpoint(decodeHex(t, goldenCheckpoint), &decoded))
	require.Equal(t, expected, decoded)

	expected.history = historyID{Cluster: 7, Shard: 9}
	goldenCheckpointV2 := "02" + goldenCheckpoint[2:] + goldenHistory
	require.NoError(t, decodeCheckpoint(decodeHex(t, goldenCheckpointV2), &decoded))
	require.Equal(t, expected, decoded)

	expected.generation = newGoldenGeneration()
	goldenCheckpointV3 := "03" + goldenCheckpointV2[2:] + goldenBranches
	require.NoError(t, decodeCheckpoint(decodeHex(t, goldenCheckpointV3), &decoded))
	require.Equal(t, expected, decoded)

	expected.generation.FirstTerm = 3
	expected.generation.Parent, expected.generation.HighestNode, expected.generation.AcceptsLoss, expected.generation.IsUnverified = 11, 6, true, false
	goldenCheckpointV4 := "04" + goldenCheckpointV2[2:] + "00" + goldenGeneration
	require.NoError(t, decodeCheckpoint(decodeHex(t, goldenCheckpointV4), &decoded))
	require.Equal(t, expected, decoded)
	require.Equal(t, goldenCheckpointV4, hex.EncodeToString(encodeCheckpoint(&expected)))
}

func TestMembershipEntryMatchesGoldenBytes(t *testing.T) {
	expected := newGoldenMembership()
	entry := raftpb.Entry{Type: raftpb.EntryConfChange, Data: decodeHex(t, goldenEntryData)}
	require.Equal(t, entry, encodeMembershipEntry(&expected))
	entry.Term, entry.Index = expected.Position.Term, expected.Position.Index
	require.Equal(t, &expected, decodeMembershipEntry(&entry))
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	require.ErrorContains(t, decodeState([]byte{stateVersion + 1}, 0, new(durableState)), "format version")
	require.ErrorContains(t, decodeCheckpoint([]byte{checkpointVersion + 1}, new(checkpoint)), "format version")
}
