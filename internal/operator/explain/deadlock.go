package explain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Deadlock is a certificate in readable form.
type Deadlock struct {
	ID string `json:"id"`
	// Time is the cluster time at the decision.
	Time   time.Time   `json:"time"`
	Victim model.TxnID `json:"victim"`
	// Reason says why the victim was chosen.
	Reason string `json:"reason"`
	// AbortRecord is the Timestamp of the abort record on the node of the first member.
	AbortRecord model.Timestamp `json:"abort_record,string"`
	// DecisionSeconds is the time from the cycle's last wait or grant until the decision.
	DecisionSeconds float64 `json:"decision_seconds"`
	// Members start with the victim. Each waits for the next, and the last for the victim.
	Members []Member `json:"members"`

	certificate *model.Certificate
}

// Member is one transaction of a cycle, and its edge to the next.
type Member struct {
	Txn      model.TxnID `json:"txn_id"`
	Label    string      `json:"label"`
	Class    string      `json:"class"`
	Priority uint8       `json:"priority"`
	// FirstAttemptTime determines the transaction's age.
	FirstAttemptTime time.Time `json:"first_attempt_time"`
	Row
	WaitMode   string      `json:"wait_mode"`
	Holder     model.TxnID `json:"holder"`
	HolderMode string      `json:"holder_mode"`
	// The event log of Node has the records with the Timestamps WaitRecord and GrantRecord.
	Node        model.NodeID    `json:"node"`
	Epoch       uint64          `json:"epoch"`
	WaitRecord  model.Timestamp `json:"wait_record,string"`
	GrantRecord model.Timestamp `json:"grant_record,string"`
}

func convertTimestamp(timestamp model.Timestamp) time.Time {
	return time.Unix(0, int64(timestamp)).UTC()
}

// describeCertificate requires a certificate with at least two edges.
func describeCertificate(certificate *model.Certificate) *Deadlock {
	edges := certificate.Edges
	deadlock := &Deadlock{
		ID: certificate.ID.String(), Time: time.Unix(0, certificate.WallTime).UTC(), Victim: edges[0].Waiter.Txn,
		Reason: explainVictim(edges), AbortRecord: certificate.ID.DecidedAt, Members: make([]Member, len(edges)),
		certificate: certificate,
	}
	var closedAt model.Timestamp
	for index, edge := range edges {
		closedAt = max(closedAt, edge.WaitedAt, edge.GrantedAt)
		deadlock.Members[index] = Member{
			Txn: edge.Waiter.Txn, Label: edge.Label, Class: edge.Class, Priority: edge.Priority, FirstAttemptTime: convertTimestamp(edge.Age),
			Row: makeRow(edge.Shard, edge.Key), WaitMode: edge.WaitMode.String(),
			Holder: edges[(index+1)%len(edges)].Waiter.Txn, HolderMode: edge.GrantMode.String(),
			Node: edge.Node, Epoch: edge.Epoch, WaitRecord: edge.WaitedAt, GrantRecord: edge.GrantedAt,
		}
	}
	deadlock.DecisionSeconds = time.Duration(certificate.ID.DecidedAt - closedAt).Seconds()
	return deadlock
}

// explainVictim names the criterion that separates the victim from the next candidate.
func explainVictim(edges []model.CertificateEdge) string {
	victim := edges[0]
	candidate := slices.MinFunc(edges[1:], func(left, right model.CertificateEdge) int {
		return cmp.Or(cmp.Compare(left.Priority, right.Priority), cmp.Compare(right.Age, left.Age))
	})
	switch {
	case victim.Priority < candidate.Priority:
		return fmt.Sprintf("it has the lowest priority: %d, and the next lowest is %d", victim.Priority, candidate.Priority)
	case victim.Age > candidate.Age:
		return fmt.Sprintf("it is the youngest, by %v, of the members with the lowest priority (%d)",
			time.Duration(victim.Age-candidate.Age), victim.Priority)
	default:
		return fmt.Sprintf("it has the largest ID of the youngest members with the lowest priority (%d)", victim.Priority)
	}
}
