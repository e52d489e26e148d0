//go:build !nextversion

package clusterversion

// Highest is the highest version whose formats this binary can read and write.
const Highest Version = 8
