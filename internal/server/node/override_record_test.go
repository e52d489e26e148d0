package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

func TestOverrideActsOnlyInTheStartThatAddsIt(t *testing.T) {
	type override = replication.Override
	directory := &dataDirectory{path: t.TempDir()}
	one, two := []model.NodeID{3}, []model.NodeID{2, 3}
	forced, all := override{LostNodes: two, ForceQuorum: true}, override{LostNodes: two, ForceQuorum: true, AcceptDataLoss: true}
	for index, start := range []struct{ requested, expected override }{
		{all, override{}}, // an empty directory
		{all, override{}},
		{override{}, override{}},
		{override{LostNodes: one}, override{LostNodes: one}},
		{override{LostNodes: one}, override{}},
		{override{LostNodes: two}, override{LostNodes: two}},
		{forced, forced},
		{forced, override{}},
		{all, override{LostNodes: two, AcceptDataLoss: true}},
		{all, override{}},
		{override{LostNodes: one, ForceQuorum: true}, override{}},
		{override{}, override{}},
		{all, all},
	} {
		actual, err := consumeOverride(directory, start.requested, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.Equal(t, start.expected, actual, "start %d", index)
	}
}
