package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsolationNotifiesOnlyOpenSessions(t *testing.T) {
	c := newTestCoordinator()
	var notifiedSessions []string
	openTxn, orphanedTxn := startTestCommit(c, "{0}a", 1), startTestCommit(c, "{0}b", 1)
	openTxn.client.session.NotifyOnIsolation(func() { notifiedSessions = append(notifiedSessions, "open") })
	orphanedTxn.client.session.NotifyOnIsolation(func() { notifiedSessions = append(notifiedSessions, "closed") })
	orphanedTxn.client.session.Close()

	advanceUntil(c, c.IsIsolated)
	require.False(t, orphanedTxn.lifecycle.hasEnded(), "a commit must outlive its session")
	require.Equal(t, []string{"open"}, notifiedSessions)
}
