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
	// firstWriteKey selects the primary of a commit.
	firstWriteKey string
}

var requestPool = sync.Pool{New: func() any { return new(request) }}

func newRequest(operation pb.Operation) *request {
	pooled, _ := requestPool.Get().(*request)
	pooled.call.Operation = operation
	return pooled
}

func (r *request) release() {
	r.call.ResetVT()
	r.keyBuffer, r.firstWriteKey = r.keyBuffer[:0], ""
	requestPool.Put(r)
}

// copyKey returns the bytes of key, which are valid until release.
func (r *request) copyKey(key string) []byte {
	start := len(r.keyBuffer)
	r.keyBuffer = append(r.keyBuffer, key...)
	return r.keyBuffer[start:]
}

func newLockRequest(keys []string, mode LockMode) *request {
	request := newRequest(pb.Operation_OPERATION_LOCK_SHARED)
	call := &request.call
	if mode == Exclusive {
		call.Operation = pb.Operation_OPERATION_LOCK_EXCLUSIVE
	}
	for _, key := range keys {
		call.Keys = append(call.Keys, request.copyKey(key))
	}
	return request
}

// addWrite puts the first write of contendedKey first. That makes its shard the primary, which releases its rows first.
// It reuses the Write messages that ResetVT leaves in the slice's capacity.
func (r *request) addWrite(key string, row Row, contendedKey []byte) {
	index := len(r.call.Writes)
	r.call.Writes = slices.Grow(r.call.Writes, 1)[:index+1]
	if r.call.Writes[index] == nil {
		r.call.Writes[index] = new(pb.Write)
	}
	write := r.call.Writes[index]
	write.Key = r.copyKey(key)
	write.Value = row.Value
	write.Delete = !row.Exists
	if index == 0 || key != r.firstWriteKey && key == string(contendedKey) {
		copy(r.call.Writes[1:], r.call.Writes)
		r.call.Writes[0], r.firstWriteKey = write, key
	}
}
