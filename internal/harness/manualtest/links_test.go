package manualtest

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	moduleRoot       = "../../.."
	journalIndexPath = "journal/README.md"
	manualIndexPath  = "docs/README.md"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	// relativeLinkPattern matches no URL with a scheme, because it excludes colons.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^():\s]+)\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func listFiles(t *testing.T, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches, "no file matches %s", pattern)
		paths = append(paths, matches...)
	}
	return paths
}

// readProse returns the Markdown file at path without its fenced code blocks.
func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listLinks returns the targets of the relative links in the Markdown file at path.
func listLinks(t *testing.T, path string) (targets []string) {
	prose := codeSpanPattern.ReplaceAllString(readProse(t, path), "")
	for _, match := range relativeLinkPattern.FindAllStringSubmatch(prose, -1) {
		targets = append(targets, match[1])
	}
	return targets
}

// listAnchors returns the anchors that GitHub derives from the headings of the Markdown file at path.
func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		heading := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(heading, " ", "-"))
	}
	return anchors
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	t.Chdir(moduleRoot)
	targets := listLinks(t, journalIndexPath)
	for _, path := range listFiles(t, "journal/*.md") {
		if name := filepath.Base(path); path != journalIndexPath && !slices.Contains(targets, name) {
			t.Errorf("%s lacks the line \"- [TITLE](%s)\"", journalIndexPath, name)
		}
	}
}

func TestManualIndexListsEveryPage(t *testing.T) {
	t.Chdir(moduleRoot)
	targets := listLinks(t, manualIndexPath)
	for _, path := range listFiles(t, "docs/*.md", "docs/reference/*.md") {
		if name := strings.TrimPrefix(path, "docs/"); path != manualIndexPath && !slices.Contains(targets, name) {
			t.Errorf("%s has no link to %s", manualIndexPath, name)
		}
	}
}

// The journal's entries are exempt, because they refer to the manual and the code of their time.
func TestLinksOfTheManualResolve(t *testing.T) {
	t.Chdir(moduleRoot)
	for _, sourcePath := range listFiles(t, "*.md", "docs/*.md", "docs/*/*.md", "spec/*.md", journalIndexPath) {
		for _, target := range listLinks(t, sourcePath) {
			relativePath, anchor, hasAnchor := strings.Cut(target, "#")
			targetPath := sourcePath
			if relativePath != "" {
				targetPath = filepath.Join(filepath.Dir(sourcePath), relativePath)
			}
			_, err := os.Stat(targetPath)
			if assert.NoError(t, err, "%s links to %s", sourcePath, target) && hasAnchor {
				assert.Contains(t, listAnchors(t, targetPath), anchor, "%s links to %s", sourcePath, target)
			}
		}
	}
}
