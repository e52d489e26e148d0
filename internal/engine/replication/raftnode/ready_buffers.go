package raftnode

import (
	"fmt"
	"reflect"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// readyBuffers gives a RawNode reusable capacity for the three slices that it sets
// to nil after each Ready and then grows again, which is most of the garbage of an entry
// (journal/raft-cost.md). The library has no option for this, so the fields are found by
// reflection. Only an empty slice is ever replaced, by another, so behavior is unchanged.
type readyBuffers struct {
	messages, responses *[]raftpb.Message
	entries             *[]raftpb.Entry

	messageArray  [6]raftpb.Message
	responseArray [4]raftpb.Message
	entryArray    [4]raftpb.Entry
}

func newReadyBuffers(node *raft.RawNode) *readyBuffers {
	return &readyBuffers{
		messages:  findField[[]raftpb.Message](node, "raft", "msgs"),
		responses: findField[[]raftpb.Message](node, "raft", "msgsAfterAppend"),
		entries:   findField[[]raftpb.Entry](node, "raft", "raftLog", "unstable", "entries"),
	}
}

// findField panics if the library's layout has changed, which fails every test of this package.
func findField[T any](object any, path ...string) *T {
	field := reflect.ValueOf(object)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	if expected := reflect.TypeFor[T](); field.Type() != expected {
		panic(fmt.Sprintf("field %v of %T has type %v, expected %v", path, object, field.Type(), expected))
	}
	return (*T)(field.Addr().UnsafePointer())
}

// recycleArrays must be called only when no Ready is in use.
func (b *readyBuffers) recycleArrays() {
	if *b.messages != nil || *b.responses != nil || len(*b.entries) > 0 {
		return // the next Ready has content, which may refer to entryArray
	}
	b.entryArray = [len(b.entryArray)]raftpb.Entry{} // releases the entries' data
	*b.messages, *b.responses, *b.entries = b.messageArray[:0], b.responseArray[:0], b.entryArray[:0]
}
