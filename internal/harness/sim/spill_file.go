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

func (f spillFile) Read(done func([]byte, error)) {
	f.loop.transferBytes(int64(len(f.data)), 0, func() { done(f.data, nil) })
}

func (spillFile) Delete() {}
