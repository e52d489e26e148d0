package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsolationNotifiesOnlyOpenSessions(t *testing.T) {
	c := newTestCoordinator()
	var notifiedSessions []string
	openTxn, orphanedTxn := startTestCommit(c, "{0}a", 1), startTestCommit(c, "{0}b", 1)
	openTxn.session.NotifyOnIsolation(func() { notifiedSessions = append(notifiedSessions, "open") })
	orphanedTxn.session.NotifyOnIsolation(func() { notifiedSessions = append(notifiedSessions, "closed") })
	orphanedTxn.session.Close()

	advanceUntil(c, c.IsIsolated)
	require.False(t, orphanedTxn.hasEnded(), "a commit must outlive its session")
	require.Equal(t, []string{"open"}, notifiedSessions)
}
