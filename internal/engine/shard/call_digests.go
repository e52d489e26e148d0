package shard

import "slices"

// maxCallDigests is the number of resumable commits for which a replica remembers the call.
const maxCallDigests = 4096

// callDigests has the stored.CommitBody.CallDigest of the last commits. Checkpoints omit it.
// A resume whose digest is absent gets an unknown outcome, because its writes may differ from those that were committed.
type callDigests struct {
	digests   []uint64
	nextIndex int
}

// addDigest ignores 0.
func (d *callDigests) addDigest(digest uint64) {
	switch {
	case digest == 0:
	case len(d.digests) < maxCallDigests:
		d.digests = append(d.digests, digest)
	default:
		d.digests[d.nextIndex], d.nextIndex = digest, (d.nextIndex+1)%maxCallDigests
	}
}

func (d *callDigests) contains(digest uint64) bool { return slices.Contains(d.digests, digest) }
