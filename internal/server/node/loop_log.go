package node

import (
	"github.com/edgechase/edgechase/internal/server/eventloop"
	"github.com/edgechase/edgechase/internal/storage"
)

// loopLog is a handle of the Raft log whose expedited syncs also end its loop's wait for a tick.
type loopLog struct {
	storage.Log
	loop *eventloop.Loop
}

func (l loopLog) ExpediteSync() {
	l.Log.ExpediteSync()
	l.loop.ExpectSync()
}
