//go:build seededbugs

package seededbug

import "os"

var activeBug = Bug(os.Getenv("EDGECHASE_SEEDED_BUG"))

// IsActive reports whether EDGECHASE_SEEDED_BUG or SetActive has selected bug.
func IsActive(bug Bug) bool { return bug == activeBug }

// SetActive selects bug, or none if it is empty. No engine may run meanwhile.
func SetActive(bug Bug) { activeBug = bug }
