package sim

import "github.com/edgechase/edgechase/internal/engine/loop"

// spillFile implements loop.SpillFile with the delays of the node's disk.
type spillFile struct {
	loop *eventLoop
	data []byte
}

func (l *eventLoop) writeSpillFile(data []byte, done func(error)) loop.SpillFile {
	l.transferBytes(int64(len(data)), 0, func() { done(nil) })
	return spillFile{l, data}
}

func (f spillFile) Read(done func([]byte, error)) { f.ReadRange(0, len(f.data), done) }

func (f spillFile) ReadRange(offset, byteCount int, done func([]byte, error)) {
	f.loop.transferBytes(int64(byteCount), 0, func() { done(f.data[offset:][:byteCount], nil) })
}

func (spillFile) Delete() {}
