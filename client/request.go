package client

import (
	"slices"
	"sync"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// request is a pooled call. It is released once it is encoded, before the wait for
// its reply, so that it stays in the CPU cache.
type request struct {
	call      pb.Call
	keyBuffer []byte
}

var requestPool = sync.Pool{New: func() any { return new(request) }}

func newRequest(operation pb.Operation) *request {
	pooled, _ := requestPool.Get().(*request)
	pooled.call.Operation = operation
	return pooled
}

func (r *request) release() {
	r.call.ResetVT()
	r.keyBuffer = r.keyBuffer[:0]
	requestPool.Put(r)
}

// copyKey returns the bytes of key, which are valid until release.
func (r *request) copyKey(key string) []byte {
	start := len(r.keyBuffer)
	r.keyBuffer = append(r.keyBuffer, key...)
	return r.keyBuffer[start:]
}

// moveLastWriteToFront makes the shard of the last write the primary, which releases its rows first.
func (r *request) moveLastWriteToFront() {
	writes := r.call.Writes
	last := writes[len(writes)-1]
	copy(writes[1:], writes)
	writes[0] = last
}

// addCommitWrite is addWrite that puts the first write of contendedKey first. It returns the key of the first write.
func (r *request) addCommitWrite(key string, row Row, firstKey string, contendedKey []byte) string {
	r.addWrite(key, row)
	if firstKey == "" || key != firstKey && key == string(contendedKey) {
		r.moveLastWriteToFront()
		return key
	}
	return firstKey
}

// addWrite reuses the Write messages that ResetVT leaves in the slice's capacity.
func (r *request) addWrite(key string, row Row) {
	index := len(r.call.Writes)
	r.call.Writes = slices.Grow(r.call.Writes, 1)[:index+1]
	if r.call.Writes[index] == nil {
		r.call.Writes[index] = new(pb.Write)
	}
	write := r.call.Writes[index]
	write.Key = r.copyKey(key)
	write.Value = row.Value
	write.Delete = !row.Exists
}
