package manualtest

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/cli"
)

const settingsReferencePath = "docs/reference/settings.md"

var (
	// commandLinePattern matches the arguments of edgechase at the start of a line or code span, or after a pipe.
	commandLinePattern = regexp.MustCompile("(?m)(?:^|`|\\$ |\\| )(?:\\./)?edgechase ([a-z][^`|#\n]*)")
	flagPattern        = regexp.MustCompile(` --([a-z-]+)`)
	settingPattern     = regexp.MustCompile("`(?:timers|limits|detector)\\.[a-z_]+`")
)

// The changelog is exempt, because it names flags and settings that have been removed.
func listManualPages(t *testing.T) []string {
	return listFiles(t, "README.md", "docs/*.md")
}

func TestCommandsOfTheManualExist(t *testing.T) {
	t.Chdir(moduleRoot)
	rootCommand, commandCount := cli.NewRootCommand(), 0
	for _, path := range listManualPages(t) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		code := append(codeBlockPattern.FindAllString(string(content), -1), codeSpanPattern.FindAllString(readProse(t, path), -1)...)
		for _, match := range commandLinePattern.FindAllStringSubmatch(strings.Join(code, "\n"), -1) {
			commandCount++
			command, arguments, err := rootCommand.Find(strings.Fields(match[1]))
			if !assert.NoError(t, err, "%s: edgechase %s", path, match[1]) {
				continue
			}
			if command.HasSubCommands() && len(arguments) > 0 {
				assert.True(t, strings.HasPrefix(arguments[0], "--"), "%s: %s has no command %s", path, command.CommandPath(), arguments[0])
			}
			for _, flag := range flagPattern.FindAllStringSubmatch(match[1], -1) {
				assert.NotNil(t, command.Flag(flag[1]), "%s: %s has no flag --%s", path, command.CommandPath(), flag[1])
			}
		}
	}
	require.NotZero(t, commandCount)
}

func TestSettingsOfTheManualExist(t *testing.T) {
	t.Chdir(moduleRoot)
	settings := settingPattern.FindAllString(readProse(t, settingsReferencePath), -1)
	require.NotEmpty(t, settings)
	for _, path := range listManualPages(t) {
		for _, setting := range settingPattern.FindAllString(readProse(t, path), -1) {
			assert.Contains(t, settings, setting, "%s names a setting that %s lacks", path, settingsReferencePath)
		}
	}
}
