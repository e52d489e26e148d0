package config

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryZeroPaddedIntegerIsDecimal(t *testing.T) {
	expected := New([]Node{NewNode(10, LoopbackHost, 7400), NewNode(19, LoopbackHost, 7500)}, 400)
	expected.Revision, expected.HighestNodeID, expected.InitialNodeCount, expected.Limits.EventLoops = 11, 20, 12, 10
	var content bytes.Buffer
	require.NoError(t, expected.WriteYAML(&content))
	for _, padding := range []string{"0", "000", "+0", "0_"} {
		padded := regexp.MustCompile(`(?m): (\d+)$`).ReplaceAllString(content.String(), ": "+padding+"$1")
		require.Contains(t, padded, "shards: "+padding+"400")
		loaded, err := loadText(t, padded)
		require.NoError(t, err)
		require.Equal(t, expected, loaded)
	}
}

func TestTextKeepsItsLeadingZeros(t *testing.T) {
	cluster, err := loadText(t, editConfig("test\nshards: 8", "&count 0400\nshards: *count"))
	require.NoError(t, err)
	require.Equal(t, "0400", cluster.ClusterID)
	require.Equal(t, 400, cluster.ShardCount)
}

func TestZeroPaddedIPAddressIsRefused(t *testing.T) {
	_, err := loadText(t, editConfig("7404", "010.0.0.1:7404")+"insecure: true\n")
	require.ErrorContains(t, err, "without leading zeros")
}
