// Package waitgraph generates wait-for graphs that are expensive for a deadlock detector.
// The simulator and the conformance suite of package deadlock run them.
package waitgraph

import (
	"math/rand/v2"
	"slices"
)

// NoRow is the RequestedRow of a member that waits for nothing.
const NoRow = -1

// Member is one transaction. Rows are numbered from 0.
type Member struct {
	// SharedRows are locked before any member makes its request. They never conflict.
	SharedRows []int
	// RequestedRow is requested exclusively, unless IsRequestShared is set.
	RequestedRow    int
	IsRequestShared bool
}

// Build returns the members of a valid Spec, in the direction of their waits.
func (s Spec) Build(random *rand.Rand) []Member {
	members := make([]Member, s.Size)
	for index := range members {
		member := &members[index]
		member.SharedRows, member.RequestedRow = shapeFunctions[s.Shape](s, index, random)
		switch {
		case random.IntN(100) < s.UpgradePercent:
			member.RequestedRow = member.SharedRows[0]
		case s.IsAcyclic && member.RequestedRow < slices.Max(member.SharedRows):
			member.RequestedRow = NoRow
		default:
			member.IsRequestShared = random.IntN(100) < s.SharedPercent
		}
	}
	return s.attachChain(members)
}

// attachChain appends members that each hold a new row and wait for the next one's.
func (s Spec) attachChain(members []Member) []Member {
	if s.Chain == ChainNone {
		return members
	}
	firstRow := 0
	for _, member := range members {
		firstRow = max(firstRow, member.RequestedRow+1, slices.Max(member.SharedRows)+1)
	}
	if s.Chain != ChainUpstream {
		// The entrance shares the rows of the group's last member, so the group waits for it.
		members = append(members, Member{SharedRows: members[len(members)-1].SharedRows, RequestedRow: firstRow})
	}
	for row := firstRow; row < firstRow+s.ChainLength; row++ {
		members = append(members, Member{SharedRows: []int{row}, RequestedRow: row + 1})
	}
	members[len(members)-1].RequestedRow = members[0].SharedRows[0]
	if s.Chain == ChainDownstream {
		members[len(members)-1].RequestedRow = NoRow
	}
	return members
}
