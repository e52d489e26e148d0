package feed

import "github.com/edgechase/edgechase/internal/base/bufferpool"

// minSharedBodyBytes is the size below which a copy costs less than an element of prepareBodies.
const minSharedBodyBytes = 256

// prepareBodies lets the readers of one log share their copies of open prepares, so that more consumers need no more memory for them.
type prepareBodies map[commandID]sharedBody

// commandID identifies a command by the index of its entry, and the number of commands before it there.
type commandID struct {
	index  uint64
	offset uint32
}

type sharedBody struct {
	body        []byte
	readerCount int
}

// acquire returns a copy of body, which is that of the command id. The caller must not change it, and must pass it to release.
func (b prepareBodies) acquire(id commandID, body []byte) []byte {
	if len(body) < minSharedBodyBytes {
		return bufferpool.Clone(body)
	}
	shared := b[id]
	if shared.readerCount++; shared.body == nil {
		shared.body = bufferpool.Clone(body)
	}
	b[id] = shared
	return shared.body
}

func (b prepareBodies) release(id commandID, body []byte) {
	if len(body) >= minSharedBodyBytes {
		if shared := b[id]; shared.readerCount > 1 {
			b[id] = sharedBody{body, shared.readerCount - 1}
			return
		}
		delete(b, id)
	}
	bufferpool.Release(body)
}
