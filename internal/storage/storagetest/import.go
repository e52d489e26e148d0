package storagetest

import "github.com/edgechase/edgechase/internal/storage"

// CommitImport commits target, and panics if that fails.
func CommitImport(target storage.Import, metadata []byte, done func()) {
	target.Commit(metadata, func(err error) {
		if err != nil {
			panic(err)
		}
		done()
	})
}
