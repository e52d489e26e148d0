//go:build seededbugs

package chaos

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/verify/report"
)

func TestVerifyFindsSeededBugsOfTheFeedAndTheArchive(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "edgechase")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-tags=seededbugs", "-o", binary, "github.com/edgechase/edgechase/cmd/edgechase").CombinedOutput()
	require.NoError(t, err, "%s", output)

	const transfers = "--workload uniform --param rows=36"
	// A transfer that exceeds its credit limit can have prepared writes on another shard.
	const failingTransfers = "--workload ledger --pipeline --param rows=40,batch=10,hold=10ms,credit_limit=50"
	for bug, test := range map[seededbug.Bug]struct {
		load          string
		expectedTexts []string
	}{
		"":                             {failingTransfers, nil},
		seededbug.DropFirstChange:      {"--workload uniform", []string{"missed", "in its copy of key"}},
		seededbug.RepeatFirstChange:    {transfers, []string{"twice"}},
		seededbug.SendAbortedPrepare:   {failingTransfers, []string{"whose commit no history has"}},
		seededbug.ReverseChanges:       {transfers, []string{"out of order"}},
		seededbug.ParticipantTimestamp: {transfers, []string{"two commit times"}},
		seededbug.ResolvePastPrepare:   {transfers, []string{"after the resolved time"}},
		seededbug.StopAtLaterChange:    {"--workload uniform", []string{"the commits until then leave"}},
	} {
		t.Run(string(bug), func(t *testing.T) {
			arguments := strings.Fields("chaos --nodes 3 --shards 6 --seed 1 --faults none --json --rate 500 --duration 3s --changes " + test.load)
			command := exec.CommandContext(t.Context(), binary, append(arguments, "--data-dir", t.TempDir())...)
			command.Env = append(os.Environ(), "EDGECHASE_SEEDED_BUG="+string(bug))
			output, runErr := command.Output()
			var result Report
			require.NoError(t, json.Unmarshal(output, &result), "%v", runErr)
			assert.Equal(t, bug == "", result.OK, "%v", result.Failures)
			for _, text := range test.expectedTexts {
				hasText := func(group report.Group) bool { return strings.Contains(group.Example, text) }
				assert.True(t, slices.ContainsFunc(result.ViolationGroups, hasText), "expected %q in %v", text, result.ViolationGroups)
			}
		})
	}
}
