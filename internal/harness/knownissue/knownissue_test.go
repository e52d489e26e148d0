package knownissue

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type verdictRecorder struct {
	testing.TB
	verdict string
}

func (r *verdictRecorder) Skipf(string, ...any)  { r.verdict = "skipped" }
func (r *verdictRecorder) Errorf(string, ...any) { r.verdict = "failed" }

func TestVerdicts(t *testing.T) {
	getVerdict := func(expect func(testing.TB, string, func(require.TestingT)), isRight bool) string {
		recorder := &verdictRecorder{TB: t, verdict: "passed"}
		expect(recorder, "title", func(t require.TestingT) { require.True(t, isRight) })
		return recorder.verdict
	}
	assert.Equal(t, "skipped", getVerdict(ExpectFailure, false))
	assert.Equal(t, "failed", getVerdict(ExpectFailure, true))
	assert.Equal(t, "skipped", getVerdict(ExpectIntermittentFailure, false))
	assert.Equal(t, "passed", getVerdict(ExpectIntermittentFailure, true))
}
