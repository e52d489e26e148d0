package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// startShell runs script, and returns the process and its combined output.
func (f *fixture) startShell(t *testing.T, script string) (*exec.Cmd, *strings.Builder) {
	output := new(strings.Builder)
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "shell", "--config", f.ConfigPath)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(script), output, output
	require.NoError(t, command.Start())
	return command, output
}

func testShellScripts(t *testing.T, f *fixture) {
	holder := beginWriter(t, f.store, "holder", "held")
	conflict := `key "held" is locked by transaction ` + holder.ID() + ` with label "holder"`
	for _, test := range []struct {
		script, expectedOutput string
		expectedStatus         int
	}{
		{"begin shell 1\nput a \"x\\x1b\"\ncommit\nget a b\n", "OK\nOK\nCOMMITTED\n\"a\" = \"x\\x1b\"\n\"b\" does not exist\n", 0},
		{"delete\ta\r\n# comment\r\n\r\nlock a", "OK\n\"a\" does not exist\n", 0},
		{"begin\r\nput a 1\r\nput a\r\ncommit\r\n", "OK\nOK\nROLLED_BACK\nedgechase: line 3: invalid command: expected \"put KEY VALUE\"\n", 2},
		{
			"add n 1\npipeline\nexpect m\nput m x\nadd n -1 0\ncommit\nadd n -1 0\n",
			"\"n\" = \"1\"\nCOMMITTED\nOK\nQUEUED\nQUEUED\nQUEUED\n\"n\" = \"0\"\nCOMMITTED\n" +
				"edgechase: line 7: CONDITION_FAILED: steps[0]: key \"n\" would be -1, below the minimum of 0\n", 1,
		},
		{"expect-exists m\nexpect-exists absent\n", "COMMITTED\nedgechase: line 2: CONDITION_FAILED: steps[0]: key \"absent\" does not exist\n", 1},
		{"timeout nowait\nget held\n", "OK\nedgechase: line 2: LOCK_NOT_AVAILABLE: " + conflict + "\n", 1},
	} {
		command, output := f.startShell(t, test.script)
		_ = startCall(t, command.Wait)()
		require.Equal(t, test.expectedOutput, output.String())
		require.Equal(t, test.expectedStatus, command.ProcessState.ExitCode())
	}
}

func testShellInterrupt(t *testing.T, f *fixture) {
	beginWriter(t, f.store, "holder", "held")
	command, output := f.startShell(t, "get held\n")
	f.waitForWaiters(t, 1)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.Error(t, startCall(t, command.Wait)())
	require.Contains(t, output.String(), "line 1: CANCELED")
}
