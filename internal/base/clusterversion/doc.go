// Package clusterversion decides which formats a cluster may write and send, so that two releases can run side by side.
//
// One number covers the peer protocol and the data directory. A binary reads every format up to its own highest version,
// but writes and sends only those of the active version, so the previous release can replace it at any time.
// Once all nodes support a higher version, an operator raises it in two rounds:
//
//  1. Every node stores it as State.Prepared. From then on, no binary without it opens that directory or connects to that node.
//  2. Every node stores it as State.Activated, and starts to use its formats.
//
// Each handshake passes both numbers on, and each packet the first. So a node with an old or empty disk has stored
// State.Prepared before it receives a message of that version, also through a relay. spec/versions.pml models this.
//
// docs/operations.md#upgrade has the steps of an upgrade.
//
// # Changing a format
//
// A released message, Raft command or file format changes only in a new cluster version.
//
//  1. Raise clusterversion.Highest, once per release. Lowest is the previous release's Highest.
//  2. Make the new format recognizable by itself: a new kind, a trailing field or a version byte. Always read both.
//  3. Write it only if loop.Context.ClusterVersion has reached the new version. Outside the engines, use the node's
//     clusterversion.Tracker.
//  4. Never let that value affect how a command is applied. Replicas activate a version at different times, so the
//     leader decides by the command that it proposes. A checkpoint saves the new state whenever it exists.
//
// The build tag nextversion is an example, which CI runs beside the current binary: next_version.go changes a heartbeat
// in package replication, and adds replicated state in package shard. The simulator activates Highest in the middle of
// each run, on each node at another time.
package clusterversion
