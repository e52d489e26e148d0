package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowStartWaitsForAnswers(t *testing.T) {
	f := newFixture()
	f.startTxns(3000, func(*Ticket) {})
	f.runFor(500 * time.Millisecond)
	require.NotEmpty(t, f.admittedAges)
	require.Less(t, len(f.admittedAges), 50)
}
