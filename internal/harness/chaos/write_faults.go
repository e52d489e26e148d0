package chaos

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/node"
)

// slowWriteDelay is added to each write and sync during SlowDisk.
const slowWriteDelay = 450 * time.Millisecond

// writeHandler delays a write or sync until it returns. A result other than 0 makes the call fail.
type writeHandler func(call writeCall) syscall.Errno

// writeCall is a pending system call of a node.
type writeCall struct {
	isSync bool
	// descriptorLink is the symbolic link to its file under /proc.
	descriptorLink string
}

// isInRowsDirectory reports whether the call is for that directory of node id, or for a file in it.
func (c writeCall) isInRowsDirectory(id model.NodeID) bool {
	path, _ := os.Readlink(c.descriptorLink) // A process that has ended has no file.
	return strings.Contains(path+"/", fmt.Sprintf("%d/%s/", id, node.RowsDirectoryName))
}

// writeFaults decides what happens to the nodes' writes and syncs. At most one node is affected at a time.
type writeFaults struct {
	active atomic.Pointer[writeFault]
}

type writeFault struct {
	kind   Kind
	node   model.NodeID
	healed chan struct{}
}

func (w *writeFaults) prepareNodeThread(id model.NodeID) error {
	return installWriteFilter(func(call writeCall) syscall.Errno {
		if fault := w.active.Load(); fault != nil && fault.node == id {
			return fault.handleWrite(call)
		}
		return 0
	})
}

func (f *writeFault) handleWrite(call writeCall) syscall.Errno {
	switch {
	case f.kind == SlowDisk:
		select {
		case <-f.healed:
		case <-time.After(slowWriteDelay):
		}
	case f.kind == StalledDisk, (f.kind == StalledRows || f.kind == StalledRowSyncs && call.isSync) && call.isInRowsDirectory(f.node):
		<-f.healed
	case f.kind == FullDisk && !call.isSync:
		return syscall.ENOSPC
	}
	return 0
}

func (w *writeFaults) startFault(kind Kind, id model.NodeID) {
	w.active.Store(&writeFault{kind: kind, node: id, healed: make(chan struct{})})
}

func (w *writeFaults) healFault() { close(w.active.Swap(nil).healed) }

func (i *injector) injectWriteFault(ctx context.Context, fault plannedFault) error {
	return i.runFault(ctx, fault,
		func() error { i.writes.startFault(fault.kind, fault.nodes[0]); return nil },
		func() error { i.writes.healFault(); return nil })
}
