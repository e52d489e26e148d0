//go:build !linux

package chaos

import "fmt"

func installWriteFilter(writeHandler) error {
	return fmt.Errorf("faults %v require Linux", WriteKinds)
}
