// Package knownissue runs the tests of the bugs that docs/known-issues.md lists.
package knownissue

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectFailure runs check, which asserts the right result of a deterministic case. If check fails, ExpectFailure
// skips the rest of t and logs the failures. If it passes, t fails, so that a fix also removes the known issue.
// Set-up must assert on t, where a failure is a real one.
// title is the name in docs/known-issues.md.
func ExpectFailure(t testing.TB, title string, check func(t require.TestingT)) {
	t.Helper()
	if !skipOnFailure(t, title, check) {
		t.Errorf("known issue %q did not occur: if it is fixed, make this a plain test and remove it from docs/known-issues.md", title)
	}
}

// ExpectIntermittentFailure is ExpectFailure for a case that depends on timing: t passes if check does.
func ExpectIntermittentFailure(t testing.TB, title string, check func(t require.TestingT)) {
	t.Helper()
	skipOnFailure(t, title, check)
}

func skipOnFailure(t testing.TB, title string, check func(t require.TestingT)) (hasFailed bool) {
	t.Helper()
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { check(&recorder) })
	group.Wait()
	if len(recorder.messages) > 0 {
		t.Skipf("expected failure of known issue %q:\n%s", title, strings.Join(recorder.messages, "\n"))
	}
	return len(recorder.messages) > 0
}

// failureRecorder collects the failures of testify's assertions.
type failureRecorder struct {
	mutex    sync.Mutex
	messages []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (*failureRecorder) FailNow() { runtime.Goexit() }
