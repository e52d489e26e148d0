// Package version identifies the running build.
package version

import (
	"cmp"
	"runtime/debug"
)

// release is set by scripts/build-release.sh through the linker.
var release string

// Get returns the release name, or else the module version that the Go toolchain recorded.
func Get() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		return cmp.Or(release, info.Main.Version)
	}
	return release
}
