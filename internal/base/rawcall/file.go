package rawcall

import (
	"sync/atomic"
)

var isHandoffEnabled atomic.Bool

// SetProcessorHandoff selects whether WriteAt and SyncData pass their processor on before they block. That shortens the tail
// latency of a busy process without spare processors. In one that is often idle, it wakes more threads and costs 5% of the CPU time.
func SetProcessorHandoff(isEnabled bool) { isHandoffEnabled.Store(isEnabled) }

// File is an open file of the operating system.
type File interface {
	Fd() uintptr
	SyncData() error
}
