package bench

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func checkExpectExists(t *testing.T, cluster *config.Cluster) {
	const lock, expect = `{"op":"lock","key":"KEY","mode":"exclusive"},`, `{"op":"expect_exists","key":"KEY"},`
	const add, sleep = `{"op":"add","key":"KEY","delta":1},`, `{"op":"sleep","duration_us":1},{"op":"lock","key":"other","mode":"shared"},`
	for _, isPipelined := range []bool{false, true} {
		for index, test := range []struct{ steps, expectedOutcome string }{
			{lock + expect + add, "ROLLED_BACK"},
			{lock + sleep + expect + add, "ROLLED_BACK"},
			{lock + add, "COMMITTED"},
			{lock + expect + add, "COMMITTED"},
			{lock + sleep + expect + add, "COMMITTED"},
		} {
			steps := strings.ReplaceAll(test.steps, "KEY", fmt.Sprint("expected/", isPipelined))
			options := Options{
				Cluster: cluster, Pipeline: isPipelined, ResultsPath: filepath.Join(t.TempDir(), "results.jsonl"),
				Trace: strings.NewReader(`{"id":"t","steps":[` + steps + `{"op":"commit"}]}`),
			}
			summary, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.NoError(t, summary.Err())
			require.Equal(t, []string{test.expectedOutcome}, readOutcomes(t, options.ResultsPath)["t"], "case %d, pipelined: %v", index, isPipelined)
		}
	}
}
