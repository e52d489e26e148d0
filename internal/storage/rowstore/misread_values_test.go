package rowstore

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// The third release took the first 9 bytes of an older value for an escape, and sent the rest to a new replica.
func TestValueThatTheThirdReleaseCopiedKeepsItsMarker(t *testing.T) {
	t.Parallel()
	const escape = testMarker + "\x00"
	const original = escape + "payload"
	rows := openLargeRows(t, vfs.Default)
	rows.storeUnescaped(mixedVersion, map[string]string{"copied": strings.TrimPrefix(original, escape)})
	rows.restartStore()
	actual := string(rows.ReadRow(rows.replica, "copied").Data)
	knownissue.ExpectFailure(t, "A value that begins with the value-file marker", func(t require.TestingT) { require.Equal(t, original, actual) })
}
