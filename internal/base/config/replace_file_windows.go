package config

import (
	"errors"
	"fmt"
)

// replaceFile fails, because Windows has no atomic replacement. Only the client runs there, and it only reads.
func replaceFile(path string, _ []byte) error {
	return fmt.Errorf("replace %s atomically: %w", path, errors.ErrUnsupported)
}
