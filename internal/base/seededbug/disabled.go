//go:build !seededbugs

package seededbug

// IsActive is always false in this build.
func IsActive(Bug) bool { return false }
