package coordinator

// lockRequests is the history of a transaction's lock requests, which outlasts each lockCall.
type lockRequests struct {
	// nextNumber numbers the pending lock request, or the next one. It never decreases, so
	// a late reply cannot match a later request.
	nextNumber uint32
	// lockCount is the number of keys in all lock calls so far.
	lockCount int32
	// acceptsProvisional is pb.Call.AcceptsProvisional.
	acceptsProvisional bool
	// mayHaveLostWait is set until the next grant if an earlier request for the pending key may have been queued.
	mayHaveLostWait bool
}
