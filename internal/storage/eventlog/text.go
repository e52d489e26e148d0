package eventlog

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

var typeNames = [...]string{
	TableOpen: "table_open", TableClose: "table_close", Wait: "wait", Grant: "grant", Withdraw: "withdraw",
	Release: "release", Prepare: "prepare", Pin: "pin", Unpin: "unpin", Abort: "abort", Fence: "fence",
	Unfence: "unfence", Certify: "certify", Promote: "promote", Cancel: "cancel", Resume: "resume",
}

// This fails to compile if a Type does not fit in the first byte of a record.
const _ = uint(typeMask + 2 - len(typeNames))

func (t Type) isDefined() bool { return t != 0 && int(t) < len(typeNames) }

// String returns the name of the type in snake case.
func (t Type) String() string {
	if !t.isDefined() {
		return "undefined"
	}
	return typeNames[t]
}

// String returns the record as one line of name=value pairs. The key is quoted.
func (r *Record) String() string {
	text := fmt.Sprintf("%d %s shard=%d %s %s", r.Timestamp,
		time.Unix(0, r.WallTime).UTC().Format("2006-01-02T15:04:05.000000Z"), r.Shard, r.Type, r.formatFields())
	if r.Class != "" {
		text += fmt.Sprintf(" class=%q", r.Class)
	}
	if r.Carried {
		text += " carried"
	}
	if r.IsReclaim() {
		text += " reclaimed"
	}
	if r.Subtype == GrantPassing {
		text += " passing"
	}
	if r.Subtype == GrantImplied {
		text += " implied"
	}
	if r.Since != 0 {
		text += fmt.Sprintf(" since=%d", r.Since)
	}
	return text
}

func (r *Record) formatFields() string {
	request := fmt.Sprintf("txn=%s request=%d", r.Txn, r.Request)
	attempt := fmt.Sprintf("attempt=%d/%d duration=%s", r.Attempt.Resolver, r.Attempt.Number, r.Duration)
	if r.IsLostRead() {
		return fmt.Sprintf("txn=%s lost_writer=%s shards=%v", r.Txn, r.Holder, r.Shards)
	}
	if r.Subtype == ReleaseReturned {
		return fmt.Sprintf("txn=%s key=%q outcome=%s", r.Txn, model.DescribeKey(r.Key), r.formatResult())
	}
	if r.IsConfirmedCancel() {
		return fmt.Sprintf("txn=%s outcome=%s", r.Txn, r.Outcome)
	}
	switch r.Type {
	case TableOpen:
		return fmt.Sprintf("term=%d epoch=%d voters=%v", r.Term, r.Epoch, r.Voters)
	case TableClose:
		return fmt.Sprintf("term=%d epoch=%d voters=%v outcome=%s", r.Term, r.Epoch, r.Voters, r.formatResult())
	case Wait:
		return fmt.Sprintf("%s key=%q mode=%s priority=%d age=%d", request, model.DescribeKey(r.Key), r.Mode, r.Priority, r.Age)
	case Grant:
		return fmt.Sprintf("%s key=%q mode=%s", request, model.DescribeKey(r.Key), r.Mode)
	case Withdraw:
		return fmt.Sprintf("%s outcome=%s", request, r.formatResult())
	case Release:
		return fmt.Sprintf("txn=%s outcome=%s", r.Txn, r.formatResult())
	case Pin:
		return fmt.Sprintf("%s holder=%s %s", request, r.Holder, attempt)
	case Unpin:
		return fmt.Sprintf("%s expired=%t", attempt, r.Expired)
	case Abort:
		return fmt.Sprintf("%s %s cycle=%v shards=%v", request, attempt, r.Cycle, r.Shards)
	case Fence:
		return fmt.Sprintf("txn=%s shards=%v", r.Txn, r.Shards)
	case Certify:
		if r.Certificate == nil {
			return "certificate=none"
		}
		return fmt.Sprintf("certificate=%s edges=%s", r.Certificate.ID, r.formatEdges())
	case Resume:
		node, _ := model.SplitCoordinatorID(r.Coordinator)
		return fmt.Sprintf("txn=%s coordinator_node=%d", r.Txn, node)
	case Promote:
		return request
	default:
		return "txn=" + r.Txn.String()
	}
}

func (r *Record) formatEdges() (edges []string) {
	for _, edge := range r.Certificate.Edges {
		edges = append(edges, fmt.Sprintf("{txn=%s request=%d shard=%d key=%q wait=%s@%d grant=%s@%d}", edge.Waiter.Txn,
			edge.Waiter.Request, edge.Shard, model.DescribeKey(edge.Key), edge.WaitMode, edge.WaitedAt, edge.GrantMode, edge.GrantedAt))
	}
	return edges
}
