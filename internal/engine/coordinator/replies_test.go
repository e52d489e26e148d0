package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestDescriptionOfAnyCycleFitsAMessage(t *testing.T) {
	edge := model.CertificateEdge{Key: strings.Repeat("k", model.MaxKeyBytes), Label: strings.Repeat("l", model.MaxLabelBytes)}
	for memberCount, isComplete := range map[int]bool{10_000: true, 20_000: false} {
		description := describeDeadlock(&model.Certificate{Edges: slices.Repeat([]model.CertificateEdge{edge}, memberCount)})
		require.Less(t, description.SizeVT(), model.MaxMessageBytes-model.MaxValueBytes/2)
		require.Equal(t, memberCount, len(description.Members)+int(description.OmittedMemberCount))
		require.Equal(t, isComplete, description.OmittedMemberCount == 0)
	}
}
