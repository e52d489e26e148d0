package storage

// GetDebt returns how far a node's checkpoints and compactions lag behind its log, from 0 while they keep up to 1 when
// the log, the memory of pending checkpoints or the depth of the row store has reached its limit. Writes never fail,
// so the writers must slow down as it rises. It is the same for all handles of a node, and cheap enough to poll.
func GetDebt(log Log, store Store) float64 { return max(log.GetDebt(), store.GetDebt()) }

// ComputeDebt rises linearly from 0 at a usage of normal to 1 at a usage of limit.
func ComputeDebt(usage, normal, limit int64) float64 {
	return min(max(float64(usage-normal)/float64(limit-normal), 0), 1)
}

// ComputeNormalBacklogBytes returns the unwritten checkpoint bytes at which the debt begins. It is 1 at twice that.
//
// The log and memory keep a checkpoint's rows until all of them are written, so they hold up to twice the unwritten
// bytes. That must stay below the size at which the log's own debt begins, which falls only when a checkpoint completes.
func ComputeNormalBacklogBytes(maxLogBytes int64) int64 {
	const minBytes, maxBytes = 8 << 20, 128 << 20 // Below minBytes, a few ordinary checkpoints would be debt.
	return min(max(maxLogBytes/8, minBytes), maxBytes)
}
