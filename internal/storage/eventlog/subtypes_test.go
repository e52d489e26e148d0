package eventlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestResultCodesAreThoseOfReleasedSegments(t *testing.T) {
	for code, records := range map[uint8][]Record{
		0:  {{Type: Release, Subtype: ReleaseValidated}, {Type: TableClose, Subtype: TableCloseHandedOver}, {Type: Grant}, {Type: Cancel}},
		1:  {{Type: Grant, Subtype: GrantReclaimed}, {Type: Release, Outcome: model.OutcomeCommitted}},
		2:  {{Type: Grant, Subtype: GrantPassing}},
		32: {{Type: Release, Subtype: ReleaseReturned}},
		5:  {{Type: Release, Outcome: model.OutcomeLockNotAvailable}},
		8:  {{Type: Cancel, Subtype: CancelLostRead}, {Type: TableClose, Outcome: model.OutcomeLockLost}},
		10: {{Type: Release, Subtype: ReleaseProposed}},
	} {
		for _, expected := range records {
			actual := Record{Type: expected.Type}
			actual.decodeResult(code)
			require.Equal(t, expected, actual)
			require.Equal(t, code, expected.encodeResult())
		}
	}
}
