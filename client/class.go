package client

import (
	"fmt"
	"hash/fnv"
	"path"
	"reflect"
	"runtime"
	"strings"
	"sync"
)

// callSite is the entry of a transaction's body, or 0, and then the return addresses of the innermost callers.
// It has several, because applications wrap RunTransaction in helpers of their own.
type callSite [5]uintptr

// classesByCallSite maps each callSite to its class. The program's size bounds it.
var classesByCallSite sync.Map

// setDefaultClass must be called directly by the exported method that begins the transaction. body may be nil.
func (o *TxnOptions) setDefaultClass(body func(*Txn) error) {
	if o.Class != "" {
		return
	}
	const skippedFrameCount = 3 // runtime.Callers, this method and the exported one
	site := callSite{reflect.ValueOf(body).Pointer()}
	runtime.Callers(skippedFrameCount, site[1:])
	class, isCached := classesByCallSite.Load(site)
	if !isCached {
		class, _ = classesByCallSite.LoadOrStore(site, site.makeClass())
	}
	o.Class, _ = class.(string)
}

// makeClass returns the first function outside this package, and a hash of all source positions,
// such as "main.bookSlot.func1#3fa2". All processes of one program get the same result.
func (s callSite) makeClass() string {
	hash, name := fnv.New32a(), ""
	for _, address := range s {
		frame, _ := runtime.CallersFrames([]uintptr{address}).Next()
		_, _ = fmt.Fprintln(hash, frame.Function, frame.Line)
		if name == "" && !strings.HasPrefix(frame.Function, reflect.TypeFor[Txn]().PkgPath()+".") {
			name = frame.Function
		}
	}
	class := fmt.Sprintf("%s#%04x", path.Base(name), uint16(hash.Sum32()))
	return strings.ToValidUTF8(class[max(len(class)-MaxClassBytes, 0):], "")
}
