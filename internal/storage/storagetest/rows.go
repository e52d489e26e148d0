package storagetest

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// ReadRow returns a copy of a row.
func (l *Loop) ReadRow(rows storage.Rows, key string) (row model.Value) {
	l.AwaitCallback(func(done func()) {
		rows.Read(key, func(value model.Value, err error) {
			require.NoError(l.test, err)
			row = model.Value{Data: bytes.Clone(value.Data), Exists: value.Exists}
			done()
		})
	})
	return row
}

// CopyChunks writes all chunks of source to target, and closes source.
func (l *Loop) CopyChunks(source storage.Export, target storage.Import) {
	defer source.Close()
	for isComplete := false; !isComplete; {
		l.AwaitCallback(func(done func()) {
			source.ReadChunk(func(chunk []byte, isLast bool, err error) {
				require.NoError(l.test, err)
				isComplete = isLast
				target.WriteChunk(chunk, func(err error) {
					require.NoError(l.test, err)
					done()
				})
			})
		})
	}
}

// MakeIncompressible returns size bytes that depend only on seed. They appear unchanged in a node's files, at their full size.
func MakeIncompressible(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data) // It has no failure.
	return data
}

// MakeHalfCompressible returns twice compressedBytes, which compress to about compressedBytes.
func MakeHalfCompressible(seed string, compressedBytes int) []byte {
	return append(MakeIncompressible(seed, compressedBytes), make([]byte, compressedBytes)...)
}
