package raftnode

import (
	"reflect"

	"go.etcd.io/raft/v3/tracker"

	"github.com/edgechase/edgechase/internal/base/prefetch"
)

// AppendWorkingSet appends the objects that an append or its response reads. A new term or membership replaces some.
func (n *Node) AppendWorkingSet(regions []prefetch.Region, isLeader bool) []prefetch.Region {
	if n.raw == nil {
		return regions
	}
	regions = append(regions, prefetch.MakeRegion(n), prefetch.MakeRegion(n.raw))
	raw := reflect.ValueOf(n.raw).Elem()
	core := raw.FieldByName("raft")
	for _, pointer := range [...]reflect.Value{core, core.Elem().FieldByName("raftLog"), raw.FieldByName("prevSoftSt")} {
		regions = append(regions, prefetch.MakeDynamicRegion(pointer))
	}
	regions = append(regions, prefetch.MakeRegion(&n.buffers.messages), prefetch.MakeRegion(&n.buffers.messageArray[0]),
		prefetch.MakeRegion(&n.buffers.responseArray[0]), prefetch.MakeRegion(&n.buffers.entryArray[0]))
	if isLeader {
		members := findField[tracker.ProgressTracker](n.raw, "raft", "trk")
		for _, builtInMap := range [...]any{members.Progress, members.Voters[0]} {
			regions = append(regions, prefetch.MakeDynamicRegion(reflect.ValueOf(builtInMap)))
		}
		members.Visit(func(_ uint64, progress *tracker.Progress) {
			regions = append(regions, prefetch.MakeRegion(progress), prefetch.MakeRegion(progress.Inflights))
		})
	}
	return regions
}
