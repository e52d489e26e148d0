package coordinator

import (
	"cmp"
	"strings"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// txnProfile describes a transaction to shards, which use it to order waits and to choose and report victims.
type txnProfile struct {
	label string
	// class is pb.Call.Class. Admission may merge it with others.
	class string
	age   model.Timestamp
	// begin is the time of the first call, which a reserved ID predates. After a resume it is a lower bound.
	begin    model.Timestamp
	priority uint8
	// previousIDs is pb.Call.PreviousTxnIds.
	previousIDs []model.TxnID
}

func makeTxnProfile(call *pb.Call) txnProfile {
	return txnProfile{label: call.GetLabel(), priority: uint8(call.GetPriority()), age: model.Timestamp(call.GetAge())}
}

// setClass does not retain class. It rarely needs a copy, because admittingClass is usually equal.
func (p *txnProfile) setClass(class, admittingClass string) {
	if p.class = admittingClass; class != admittingClass {
		p.class = strings.Clone(class)
	}
}

func (p *txnProfile) setPreviousIDs(ids []model.TxnID) { p.previousIDs = ids }

// setBegin also sets the age of a first attempt. A retry keeps the age that its client has sent.
func (p *txnProfile) setBegin(now model.Timestamp) { p.begin, p.age = now, cmp.Or(p.age, now) }

// estimateBegin sets begin after a resume. The age of a first attempt is its begin, and that of a retry is earlier.
func (p *txnProfile) estimateBegin(id model.TxnID, now model.Timestamp) {
	p.begin = min(max(model.Timestamp(id.Sequence), p.age), now)
}
