package manualtest

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const knownIssuesPath = "docs/known-issues.md"

var (
	testReferencePattern   = regexp.MustCompile("`(Test\\w+)`")
	testDeclarationPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

func TestKnownIssuesNameExistingTests(t *testing.T) {
	t.Chdir(moduleRoot)
	isDeclared := map[string]bool{}
	require.NoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range testDeclarationPattern.FindAllSubmatch(source, -1) {
			isDeclared[string(match[1])] = true
		}
		return err
	}))
	references := testReferencePattern.FindAllStringSubmatch(readProse(t, knownIssuesPath), -1)
	require.NotEmpty(t, references)
	for _, match := range references {
		assert.True(t, isDeclared[match[1]], "%s names %s, which no test file declares", knownIssuesPath, match[1])
	}
}
