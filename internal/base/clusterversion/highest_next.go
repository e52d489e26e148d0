//go:build nextversion

package clusterversion

// Highest is that of a test build of the next release. Each file with the tag "nextversion" changes a format in it.
const Highest Version = 9

// Markers begin the changed formats, so that a test can find them in a frame.
const (
	NextMessageMarker uint64 = 0x9e3779b97f4a7c15
	NextCommandMarker uint64 = 0xc2b2ae3d27d4eb4f
)
