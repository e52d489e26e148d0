package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The tests of whole sessions run against real nodes, in package e2e.

func TestRegistryGivesEachConnectionEveryLoop(t *testing.T) {
	sessions := newRegistry(2)
	loopIndexes := map[string][]int{}
	for _, address := range []string{"a", "b", "a", "b", "c", "d"} {
		sessions.add(address, func(loopIndex int) *session {
			loopIndexes[address] = append(loopIndexes[address], loopIndex)
			return new(session)
		})
	}
	require.Equal(t, map[string][]int{"a": {0, 1}, "b": {1, 0}, "c": {0}, "d": {1}}, loopIndexes)
	for session := range sessions.sessions {
		sessions.remove(session)
	}
	require.Equal(t, newRegistry(2), sessions)
}
