package node

import (
	"net"
	"sync"
	"sync/atomic"
)

// clockGate leaves client connections in the listen backlog until every
// event loop has the cluster time, as engine.Options.OnClusterTime requires.
type clockGate struct {
	pendingLoopCount atomic.Int64
	opened           chan struct{}
	open             func()
}

func newClockGate(loopCount int) *clockGate {
	g := &clockGate{opened: make(chan struct{})}
	g.open = sync.OnceFunc(func() { close(g.opened) })
	g.pendingLoopCount.Store(int64(loopCount))
	return g
}

func (g *clockGate) markLoopReady() {
	if g.pendingLoopCount.Add(-1) == 0 {
		g.open()
	}
}

// delayServe returns a function that calls serve once the gate is open.
func (g *clockGate) delayServe(serve func(net.Listener) error) func(net.Listener) error {
	return func(listener net.Listener) error {
		<-g.opened
		return serve(listener)
	}
}
