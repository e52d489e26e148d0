package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindShard(t *testing.T) {
	require.EqualValues(t, 17, FindShard("{17}account/9", 400))
	require.EqualValues(t, 17, FindShard("{100000000000000000000000417}", 400))
	require.Equal(t, FindShard("{lane}a", 400), FindShard("{lane}b", 400))
	// Stored rows depend on the hash: XXH64("a") is 0xd24ec4f1a98c6e5b.
	require.EqualValues(t, 0xd24ec4f1a98c6e5b%400, FindShard("a", 400))
}

func TestCoordinatorIDRoundTrip(t *testing.T) {
	node, loopIndex := SplitCoordinatorID(MakeCoordinatorID(MaxNodeID, 3, 0xFFFFFFFF))
	require.EqualValues(t, MaxNodeID, node)
	require.EqualValues(t, 3, loopIndex)
}

func TestParseCertificateID(t *testing.T) {
	expected := CertificateID{Shard: 203, DecidedAt: 0xabc}
	parsed, err := ParseCertificateID(expected.String())
	require.NoError(t, err)
	require.Equal(t, expected, parsed)
	_, err = ParseCertificateID("203-abc!")
	require.ErrorContains(t, err, "203-abc!")
}
