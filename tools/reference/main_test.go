package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommittedPagesAreCurrent(t *testing.T) {
	t.Chdir("../..")
	for path := range pageWriters {
		expected, err := generatePage(path)
		require.NoError(t, err)
		committed, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.Equal(t, string(expected), string(committed), `%s is stale; run "go run ./tools/reference"`, path)
	}
}
