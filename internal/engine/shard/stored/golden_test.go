package stored

import (
	"encoding/hex"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

var (
	sampleTxn, otherTxn = model.TxnID{Sequence: 1001, Coordinator: 2}, model.TxnID{Sequence: 1002, Coordinator: 3}

	sampleOwner  = model.Owner{Coordinator: 23, Generation: 24}
	sampleShards = []model.ShardID{5, 300}
	sampleGrants = []Grant{{Key: []byte("written"), Since: 2001, Number: 4, Mode: model.Exclusive}}
	sampleWrites = []Write{
		{Key: []byte("written"), Value: model.Value{Data: []byte("value"), Exists: true}},
		{Key: []byte("deleted"), Value: model.Value{Data: []byte{}}},
	}
)

// readGoldenEntry returns the Raft entry called name. Once a release has written an entry, its bytes never change.
func readGoldenEntry(t *testing.T, name string) []byte {
	t.Helper()
	content, err := os.ReadFile("testdata/commands.golden")
	require.NoError(t, err)
	fields := strings.Fields(string(content))
	require.Contains(t, fields, name)
	entry, err := hex.DecodeString(fields[slices.Index(fields, name)+1])
	require.NoError(t, err)
	return entry
}

// decodeEntry fills body from the only command of entry. A nil body requires that the command has none.
func decodeEntry(t *testing.T, entry []byte, expectedKind Kind, body codec.Value) {
	t.Helper()
	require.NoError(t, VisitCommands(entry, func(kind Kind, txn model.TxnID, encoded []byte) error {
		require.Equal(t, expectedKind, kind)
		require.Equal(t, sampleTxn, txn)
		if body == nil {
			require.Empty(t, encoded)
			return nil
		}
		return codec.Unmarshal(encoded, body)
	}))
}

// makeEmptyBody returns a zero value of the type of sample.
func makeEmptyBody(sample codec.Value) codec.Value {
	switch sample := sample.(type) {
	case nil:
		return nil
	case *RetentionBody:
		return &RetentionBody{makeEmptyBody(sample.Retention)}
	default:
		body, _ := reflect.TypeAssert[codec.Value](reflect.New(reflect.TypeOf(sample).Elem()))
		return body
	}
}

func requireEncoding(t *testing.T, expected []byte, kind Kind, body codec.Value) {
	t.Helper()
	require.Equal(t, hex.EncodeToString(expected), hex.EncodeToString(AppendCommand(nil, new(codec.Codec), kind, sampleTxn, body)))
}

func TestCommandsMatchGoldenBytes(t *testing.T) {
	for name, command := range map[string]struct {
		kind Kind
		body codec.Value
	}{
		"Open":                        {Open, &OpenBody{Term: 6}},
		"Commit":                      {Commit, &CommitBody{Participants: sampleShards, Writes: sampleWrites}},
		"Prepare":                     {Prepare, &PrepareBody{Token: 7, Primary: sampleShards[0], Writes: sampleWrites, Grants: sampleGrants}},
		"CommitPrepared":              {CommitPrepared, nil},
		"CommitPreparedWithTimestamp": {CommitPrepared, &CommitPreparedBody{Sums: sampleWrites[:1], Timestamp: 2008}},
		"KeepDecisionWithTimestamp":   {KeepDecision, &CommitBody{Participants: sampleShards, Timestamp: 2009}},
		"RaisePrepare":                {RaisePrepare, &TimestampBody{Timestamp: 2010}},
		"AbortPrepared":               {AbortPrepared, nil},
		"ForgetDecision":              {ForgetDecision, nil},
		"Fence":                       {Fence, &FenceBody{Request: 8, Shards: sampleShards, Grants: sampleGrants}},
		"LiftFence":                   {LiftFence, nil},
		"Certify":                     {Certify, &CertifyBody{Certificate: []byte("certificate")}},
		"KeepDecision":                {KeepDecision, &CommitBody{Participants: sampleShards}},
		"KeepEvidence":                {KeepEvidence, &EvidenceBody{DecidedAt: 2005, Evidence: []byte("evidence")}},
		"Revoke":                      {Revoke, &OwnerBody{}},
		"SetOwner":                    {SetOwner, &OwnerBody{Owner: sampleOwner}},
		"RefuseEarlierOwners":         {RefuseEarlierOwners, &OwnerBody{Owner: sampleOwner}},
		"SetLeaseExtension":           {SetLeaseExtension, &LeaseExtensionBody{Extension: 29}},
		"SetWitnesses":                {SetWitnesses, &WitnessesBody{Witnesses: Witnesses{MaxSequence: 27, IDs: []uint64{28}}}},
		"CommitWithDigest":            {Commit, &CommitBody{CallDigest: 1 << 63, Participants: sampleShards, Writes: sampleWrites}},
		"EndTokens":                   {EndTokens, &TokensBody{Tokens: []uint64{2<<40 | 5, 2<<40 | 3}}},
		"SetEndedTokens":              {SetEndedTokens, &EndedTokensBody{CurrentEpoch: []TokenRange{{30, 31}}, EarlierEpochs: []TokenRange{{3, 4}}}},
		"SetEpoch":                    {SetEpoch, &EpochBody{Epoch: 25}},
		"KeepResumePoint":             {KeepResumePoint, &ResumePointBody{Point: 25}},
		"SetClaimFloor":               {SetClaimFloor, &FloorBody{Sequence: 26}},
		"Cancel":                      {Cancel, &OwnerBody{Owner: sampleOwner}},
		"SetRestrictionArchive": {
			SetRestrictionArchive, &ArchiveBody{Segment: 30, OpenedAt: 31, Floor: 32, PreviousFloor: 33, DeletedBy: 34},
		},
		"SetRetention": {SetRetention, &RetentionBody{&Retention{
			FirstCommitBucket: 22, CommitMarks: []AgeMark{{2006, time.Minute}}, CertificateMarks: []AgeMark{{2007, time.Hour}},
		}}},
	} {
		t.Run(name, func(t *testing.T) {
			entry := readGoldenEntry(t, name)
			decoded := makeEmptyBody(command.body)
			decodeEntry(t, entry, command.kind, decoded)
			require.Equal(t, command.body, decoded)
			requireEncoding(t, entry, command.kind, command.body)
		})
	}
}

func TestArchivedRestrictionMatchesGoldenBytes(t *testing.T) {
	record := &Restriction{Owner: sampleOwner, IsRevoked: true, RestoredEpoch: 35, VotedEpoch: 36, AbortedAt: 37}
	require.Equal(t, readGoldenEntry(t, "Restriction"), codec.Marshal(record))
	decoded := &Restriction{ResumePoint: 38}
	require.NoError(t, codec.Unmarshal(readGoldenEntry(t, "Restriction"), decoded))
	require.Equal(t, record, decoded)
	record.ResumePoint = 38
	require.Equal(t, readGoldenEntry(t, "ResumedRestriction"), codec.Marshal(record))
}

func TestBodiesWithoutTimestampResetAReusedOne(t *testing.T) {
	decision, commit := &CommitBody{Timestamp: 1}, &CommitPreparedBody{Sums: sampleWrites, Timestamp: 1}
	decodeEntry(t, readGoldenEntry(t, "KeepDecision"), KeepDecision, decision)
	decodeEntry(t, readGoldenEntry(t, "CommitPrepared"), CommitPrepared, commit)
	require.Zero(t, decision.Timestamp)
	require.Equal(t, &CommitPreparedBody{Sums: []Write{}}, commit)
}

func TestRetentionVersion1Decodes(t *testing.T) {
	var retention RetentionV1
	decodeEntry(t, readGoldenEntry(t, "SetRetentionV1"), SetRetentionV1, &RetentionBody{&retention})
	require.Equal(t, RetentionV1{FirstCommitBucket: 22}, retention)
}

// makeSampleImage returns the fields of image version 0, except for the detector's opaque state.
func makeSampleImage() *TableImage {
	return &TableImage{
		Epoch: 9, LastToken: 10,
		Txns: []Txn{
			{
				ID: sampleTxn, Token: 11, RankFloor: 12, Request: 13, GrantedCount: 14, Failure: model.OutcomeDeadlock,
				Phase: PhaseFailed, IsReleased: true, Grants: sampleGrants, Certificate: []byte("certificate"),
			},
			{ID: otherTxn, Phase: PhasePrepared, IsEnded: true, Certificate: []byte{}},
		},
		Waits: []Wait{{
			ID: model.WaitID{Txn: otherTxn, Request: 16}, Mode: model.Shared, Priority: 17, Age: 2002, RankFloor: 18,
			Timeout: time.Second, Label: []byte("waiter"), HeldShards: sampleShards, Key: []byte("written"), Since: 2003,
		}},
	}
}

func requireGoldenImage(t *testing.T, name string, expected *TableImage) {
	t.Helper()
	var body HandoverBody
	decodeEntry(t, readGoldenEntry(t, name), Handover, &body)
	image, err := ParseHandoverBody(&body)
	require.NoError(t, err)
	image.Search = deadlock.SearchState{}
	require.Equal(t, expected, image)
}

func TestImageVersion0Decodes(t *testing.T) {
	requireGoldenImage(t, "HandoverVersion0", makeSampleImage())
}

func TestImageVersions1To3MatchGoldenBytes(t *testing.T) {
	image := makeSampleImage()
	image.Watermarks = []Watermark{{LoopID: 19, HighestSerial: 20, HighestRevokedToken: 21}}
	image.Txns[0].Label, image.Txns[0].BlockerID, image.Txns[0].BlockerLabel = "label", otherTxn, "blocker"
	requireGoldenImage(t, "HandoverVersion1", image)
	image.Txns[0].Owner = sampleOwner
	requireGoldenImage(t, "HandoverVersion2", image)
	image.Conflicts = []Conflict{{Txn: sampleTxn, BlockerID: otherTxn, Outcome: model.OutcomeLockTimeout, Key: "written", BlockerLabel: "blocker"}}
	requireEncoding(t, readGoldenEntry(t, "HandoverVersion3"), Handover, &HandoverBody{ImageVersion: 3, Image: image.Encode()})
	requireGoldenImage(t, "HandoverVersion3", image)
}

func TestImageIsCompressed(t *testing.T) {
	image := makeSampleImage()
	image.Waits = slices.Repeat(image.Waits, 100)
	body := MakeHandoverBody(image)
	require.Less(t, len(body.Image), len(image.Encode())/4)
	parsed, err := ParseHandoverBody(body)
	require.NoError(t, err)
	require.Equal(t, image.Encode(), parsed.Encode())

	body.Image = body.Image[:len(body.Image)/2]
	_, err = ParseHandoverBody(body)
	require.ErrorContains(t, err, "decompress table image")
}

func TestLaterVersionsAreRefused(t *testing.T) {
	_, err := ParseHandoverBody(&HandoverBody{ImageVersion: imageVersion + 1})
	require.ErrorContains(t, err, "table image version")
	require.ErrorContains(t, VisitCommands([]byte{commandFormatVersion + 1}, nil), "command format version")
}
