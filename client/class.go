package client

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"path"
	"reflect"
	"runtime"
	"strings"
	"sync"
)

// callSite has the return addresses of a first lock call. Up to five are in this package. The others reach
// from the transaction's body to the callers of RunTransaction, since applications wrap both in helpers of their own.
type callSite [13]uintptr

// classesByCallSite maps each callSite to its class. The program's size bounds it.
var classesByCallSite sync.Map

// setDefaultClass must run in the first call that takes locks.
func (o *TxnOptions) setDefaultClass() {
	if o.Class != "" {
		return
	}
	const skippedFrameCount = 3 // runtime.Callers, this method and its caller
	var site callSite
	runtime.Callers(skippedFrameCount, site[:])
	class, isCached := classesByCallSite.Load(site)
	if !isCached {
		class, _ = classesByCallSite.LoadOrStore(site, site.makeClass())
	}
	o.Class, _ = class.(string)
}

// makeClass returns the innermost function outside this package, and a hash of all source positions
// outside it, such as "main.bookSlot.func1#3fa2". All processes of one program get the same result.
func (s callSite) makeClass() string {
	hash, name := fnv.New32a(), ""
	for _, address := range s {
		frame, _ := runtime.CallersFrames([]uintptr{address}).Next()
		if !strings.HasPrefix(frame.Function, reflect.TypeFor[Txn]().PkgPath()+".") {
			_, _ = fmt.Fprintln(hash, frame.Function, frame.Line)
			name = cmp.Or(name, frame.Function)
		}
	}
	class := fmt.Sprintf("%s#%04x", path.Base(name), uint16(hash.Sum32()))
	return strings.ToValidUTF8(class[max(len(class)-MaxClassBytes, 0):], "")
}
