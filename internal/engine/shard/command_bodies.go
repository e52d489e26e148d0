package shard

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// reusedBodies has one body of each frequent command, so that encoding and decoding do not allocate.
type reusedBodies struct {
	commit         stored.CommitBody
	prepare        stored.PrepareBody
	commitPrepared stored.CommitPreparedBody
	fence          stored.FenceBody
	certify        stored.CertifyBody
	evidence       stored.EvidenceBody
	owner          stored.OwnerBody
	tokens         stored.TokensBody
}

// setBody copies body into target, a field of reusedBodies, and returns target.
func setBody[T any](target *T, body T) *T {
	*target = body
	return target
}

// decodeBody fills target from a replicated command body, and returns target. The body is checksummed
// and was written by this code, so failure means that the replica cannot continue correctly.
func decodeBody[T codec.Value](b *buffers, body []byte, target T) T {
	if err := b.codec.Decode(body, target); err != nil {
		panic(fmt.Errorf("replicated command body: %w", err))
	}
	return target
}

// Each of the following functions overwrites the previous result for its command.
func (b *buffers) decodeCommit(body []byte) *stored.CommitBody {
	return decodeBody(b, body, &b.decoded.commit)
}

func (b *buffers) decodePrepare(body []byte) *stored.PrepareBody {
	return decodeBody(b, body, &b.decoded.prepare)
}

func (b *buffers) decodePreparePrefix(body []byte) *stored.PrepareBodyPrefix {
	return decodeBody(b, body, (*stored.PrepareBodyPrefix)(&b.decoded.prepare))
}

func (b *buffers) decodePreparedWrites(body []byte) []stored.Write {
	return b.decodePreparePrefix(body).Writes
}

func (b *buffers) decodeFence(body []byte) *stored.FenceBody {
	return decodeBody(b, body, &b.decoded.fence)
}
