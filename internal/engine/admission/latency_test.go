package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runRound serves a whole window of transactions that each wait for the cluster and for their client, and reports HasInflatedLatency for the next.
func (s *testServer) runRound(clusterTime, clientTime time.Duration, byteCount int) (isInflated bool) {
	var txns []*testTxn
	limiter := s.SelectLimiter("class", nil)
	for limiter.canAdmitArrival() && len(txns) < 100 {
		txns = append(txns, new(testTxn))
		ticket := &txns[len(txns)-1].ticket
		ticket.Open(txns[len(txns)-1], limiter, Request{})
		ticket.Admit()
		isInflated = limiter.HasInflatedLatency()
	}
	s.advance(clusterTime + clientTime)
	for _, txn := range txns {
		txn.ticket.ReportCall(clientTime, byteCount)
		txn.ticket.Close(true)
	}
	return isInflated
}

func TestLatencyIsInflatedOnlyByTheClusterAndOnlyForAWhile(t *testing.T) {
	const roundTrip, slowTime = 100 * time.Millisecond, 3 * maxAddedLatency / 2
	const largeBytes = minInflatedBytes / 10
	s := newTestServer()
	s.lacksCores = true
	for range 10 {
		require.False(t, s.runRound(roundTrip, 0, largeBytes))
		require.False(t, s.runRound(roundTrip, slowTime, largeBytes))
	}
	s.runRound(roundTrip+slowTime, 0, largeBytes)
	require.True(t, s.runRound(roundTrip+slowTime, 0, largeBytes))
	for end := s.now + 3*bestLatencyPeriod; s.now < end; {
		s.runRound(roundTrip+slowTime, 0, largeBytes)
	}
	require.False(t, s.runRound(roundTrip+slowTime, 0, largeBytes))
}

func TestSmallTransactionsMayTakeLonger(t *testing.T) {
	s := newTestServer()
	s.lacksCores = true
	for _, latency := range []time.Duration{time.Millisecond, 2 * maxAddedLatency, 2 * maxAddedLatency, 2 * maxAddedLatency} {
		require.False(t, s.runRound(latency, 0, minInflatedBytes/1000))
	}
}

func TestUnusedWindowOfLargeTransactionsIsSmall(t *testing.T) {
	for lacksCores, maxSize := range map[bool]float64{false: 2 + maxHeadroomBytes/minInflatedBytes, true: 3} {
		s := newTestServer()
		s.lacksCores = lacksCores
		for range 100 {
			s.beginTxn("class", Request{}).ticket.ReportCall(0, minInflatedBytes)
			s.advance(slotTimeout)
		}
		size := s.SelectLimiter("class", nil).window.size
		require.LessOrEqual(t, size, maxSize)
		require.Equal(t, lacksCores, size <= 3)
	}
}
