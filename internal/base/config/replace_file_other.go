//go:build !windows

package config

import (
	"path/filepath"

	"github.com/google/renameio/v2"
)

// replaceFile atomically replaces the content of the file at path.
func replaceFile(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o644, renameio.WithTempDir(filepath.Dir(path)))
}
