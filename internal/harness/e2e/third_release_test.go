package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// thirdReleaseArchive is a cluster directory of commit f518601, made like secondReleaseArchive. Never regenerate it.
// Its released binary also stored the rows of appendValueFileRows, and checkpointed all shards.
const thirdReleaseArchive = "testdata/unfinished-f518601.zip"

// appendValueFileRows appends rows whose values are in value files, and rows whose values are escaped.
func appendValueFileRows(keys, values []string) (allKeys, allValues []string) {
	const marker = "\xf7\x1c\x8e\xd3\x5a\xc0\x29\xb6"
	for index := range 40 {
		keys, values = append(keys, fmt.Sprint("large", index)), append(values, strings.Repeat(fmt.Sprint(index, ","), 100*(index+1)))
	}
	for shard := range 6 {
		keys, values = append(keys, fmt.Sprintf("{%d}marker", shard)), append(values, marker+"\x00"+marker)
	}
	return keys, values
}

func TestUnfinishedWorkOfFormat3DirectoryIsHonored(t *testing.T) {
	t.Parallel()
	keys, expected := appendValueFileRows(listSecondReleaseRows())
	requireUnfinishedWorkHonored(t, thirdReleaseArchive, keys, expected, "0-18f93f2a45ceb38f", "3-18f93f2a5fc1a5ed")
}

func TestBackupOfThirdReleaseRestores(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5)
	f.requireCommand(t, 0, "restored", "restore", "--input-dir", filepath.Join(extractArchive(t, thirdReleaseArchive), "backup"))
	keys, expected := appendValueFileRows(listLoadedRows())
	require.Equal(t, expected, f.readValues(t, keys...))
	f.requireCommand(t, 0, "exported 446 rows with checksum 7ebb27a1bbdd5edd", "export", "--output", filepath.Join(t.TempDir(), "rows.jsonl"))
}
