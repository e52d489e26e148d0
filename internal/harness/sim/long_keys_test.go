package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// The final checks of the script compare the certificate with its stored evidence.
func TestCertificateOfAVeryLongCycleDoesNotGrowWithItsKeys(t *testing.T) {
	t.Parallel()
	const memberCount, maxEdgeBytes = 3 * deadlock.MaxUnabbreviatedMembers, 200
	makeKey := func(index int) string { return fmt.Sprintf("%0*d", model.MaxKeyBytes, index%memberCount) }
	var encoded []byte
	result := collectScriptResult(t, 0, func(s *script) {
		members := make([]*attempt, memberCount)
		for index := range members {
			members[index] = s.beginHolding(uint8(min(index, 1)), exclusive, makeKey(index))
		}
		s.onRecord = func(record *eventlog.Record) {
			if record.Type == eventlog.Certify {
				encoded = slices.Clone(*record.EncodedCertificate)
			}
		}
		for index, member := range members {
			member.lockAndCommit(makeKey(index + 1))
		}
		s.runFor(10 * time.Second)
	})
	require.Empty(t, result.Violations)
	require.Less(t, len(encoded), memberCount*maxEdgeBytes)
	var certificate model.Certificate
	require.NoError(t, codec.Unmarshal(encoded, &certificate))
	require.Equal(t, makeKey(1), certificate.Edges[0].Key)
	require.Equal(t, model.AbbreviateText(makeKey(2)), certificate.Edges[1].Key)
}
