package loop

// SpillFile holds data outside of memory. Its methods do not block.
type SpillFile interface {
	// Read calls done later on the loop. It may precede the end of the write.
	Read(done func(data []byte, err error))
	// ReadRange is Read for byteCount bytes at offset. The caller must detect damage.
	ReadRange(offset, byteCount int, done func(data []byte, err error))
	// Delete must be called exactly once.
	Delete()
}

// SpillWriter starts to write a SpillFile. It retains data until it calls done, later on the loop.
type SpillWriter func(data []byte, done func(error)) SpillFile
