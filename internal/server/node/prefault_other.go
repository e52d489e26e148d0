//go:build linux && (race || !(amd64 || arm64))

package node

// heapPrefaulter does nothing where an atomic addition is a function call.
type heapPrefaulter struct{}

func newHeapPrefaulter([]byte) heapPrefaulter { return heapPrefaulter{} }

func (heapPrefaulter) run() {}
