// Package proof checks one certificate against the records that are stored with it.
//
// The records show that each wait and its conflicting grant existed when their shard pinned them,
// and that the decision came within every pin's duration. Only the event logs show that each shard kept its pin.
package proof

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// Result is the verdict on one certificate.
type Result struct {
	ID string `json:"id"`
	// OK means that Defects is empty.
	OK      bool     `json:"ok"`
	Defects []string `json:"defects"`
	// Records has the grant, wait and pin of each edge, and then the abort.
	Records []string `json:"records"`
}

// CheckCertificate checks certificate against its encoded eventlog.Evidence, which is empty if none is stored.
func CheckCertificate(certificate *model.Certificate, encodedEvidence []byte) *Result {
	c := &checker{certificate: certificate, result: Result{ID: certificate.ID.String(), Defects: []string{}, Records: []string{}}}
	if c.decodeEvidence(encodedEvidence) {
		c.checkAbort()
		for index := range c.edges {
			c.checkEdge(index)
		}
	}
	c.result.OK = len(c.result.Defects) == 0
	return &c.result
}

// Err returns nil if the result is OK.
func (r *Result) Err() error {
	if r.OK {
		return nil
	}
	return fmt.Errorf("the records do not support certificate %s: %s", r.ID, r.Defects[0])
}

// WriteText writes the records and the verdict.
func (r *Result) WriteText(output io.Writer) error {
	lines := slices.Clone(r.Records)
	for _, defect := range r.Defects {
		lines = append(lines, "FAIL: "+defect)
	}
	if r.OK {
		lines = append(lines, "PASS: the shards' records support certificate "+r.ID)
	}
	_, err := fmt.Fprintln(output, strings.Join(lines, "\n"))
	return err
}

type checker struct {
	certificate *model.Certificate
	abort       eventlog.Record
	edges       []eventlog.EdgeEvidence
	result      Result
}

// require adds a defect unless condition holds, and returns condition.
func (c *checker) require(condition bool, format string, arguments ...any) bool {
	if !condition {
		c.result.Defects = append(c.result.Defects, fmt.Sprintf(format, arguments...))
	}
	return condition
}

// decodeEvidence reports whether every record exists.
func (c *checker) decodeEvidence(encoded []byte) bool {
	var evidence eventlog.Evidence
	if !c.require(len(encoded) > 0, "no records are stored with it; check a certificate of an earlier release with `verify`") ||
		!c.require(codec.Unmarshal(encoded, &evidence) == nil, "the stored records are malformed") {
		return false
	}
	addRecord := func(node model.NodeID, record *eventlog.Record, expectedType eventlog.Type, owner string) {
		if c.require(record.Type == expectedType, "%s has no %s record", owner, expectedType) {
			c.result.Records = append(c.result.Records, fmt.Sprintf("node=%d %s", node, record))
		}
	}
	c.abort, c.edges = evidence.Abort, make([]eventlog.EdgeEvidence, len(evidence.Edges))
	for index, encodedEdge := range evidence.Edges {
		edge, name := &c.edges[index], fmt.Sprint("edge ", index+1)
		if c.require(codec.Unmarshal([]byte(encodedEdge), edge) == nil, "the records of %s are malformed", name) {
			addRecord(edge.Node, &edge.Grant, eventlog.Grant, name)
			addRecord(edge.Node, &edge.Wait, eventlog.Wait, name)
			addRecord(edge.Node, &edge.Pin, eventlog.Pin, name)
		}
	}
	addRecord(evidence.Node, &c.abort, eventlog.Abort, "the decision")
	c.require(len(c.edges) >= 2 && len(c.edges) == len(c.certificate.Edges),
		"the certificate has %d edges and the records %d; expected the same count, at least 2", len(c.certificate.Edges), len(c.edges))
	return len(c.result.Defects) == 0
}

func getWaitID(record *eventlog.Record) model.WaitID {
	return model.WaitID{Txn: record.Txn, Request: record.Request}
}

func (c *checker) checkAbort() {
	abort, certificate, victimWait := &c.abort, c.certificate, &c.edges[0].Wait
	c.require(certificate.ID == model.CertificateID{Shard: abort.Shard, DecidedAt: abort.Timestamp} &&
		certificate.Attempt == abort.Attempt && certificate.PinnedFor == abort.Duration,
		"the certificate's ID, attempt or decision time differs from the abort record")
	c.require(getWaitID(abort) == getWaitID(victimWait) && abort.Shard == victimWait.Shard,
		"the abort record does not end the wait of edge 1")
	var cycle []model.WaitID
	isMember := make(map[model.TxnID]bool)
	for index := range c.edges {
		wait := &c.edges[index].Wait
		c.require(!isMember[wait.Txn], "%s is a member more than once", wait.Txn)
		order := cmp.Or(cmp.Compare(victimWait.Priority, wait.Priority), cmp.Compare(wait.Age, victimWait.Age), wait.Txn.Compare(victimWait.Txn))
		c.require(order <= 0, "member %s has a lower priority than the victim, or is younger", wait.Txn)
		cycle, isMember[wait.Txn] = append(cycle, getWaitID(wait)), true
	}
	c.require(slices.Equal(cycle, abort.Cycle), "the abort record has other members than the wait records")
}

func (c *checker) checkEdge(index int) {
	edge, number := &c.edges[index], index+1
	wait, grant, pin := &edge.Wait, &edge.Grant, &edge.Pin
	holder := c.edges[number%len(c.edges)].Wait.Txn
	c.require(grant.Txn == holder && grant.Key == wait.Key, "edge %d: the next member, %s, did not hold key %q", number, holder, wait.Key)
	c.require(wait.Mode == model.Exclusive || grant.Mode != wait.Mode, "edge %d: the wait and the grant do not conflict", number)
	c.require(getWaitID(pin) == getWaitID(wait) && pin.Holder == holder && pin.Attempt == c.abort.Attempt,
		"edge %d: the pin is for another wait, holder or attempt", number)
	c.require(max(wait.Since, grant.Since) < pin.Timestamp && pin.Timestamp < c.abort.Timestamp,
		"edge %d: the pin does not follow the wait and the grant and precede the abort", number)
	// The resolver pinned the victim's own wait after it sent the requests, which bounds its claimed delay.
	decisionDelay := max(c.abort.Duration, c.abort.Monotonic-c.edges[0].Pin.Monotonic)
	c.require(decisionDelay <= pin.Duration, "edge %d was pinned for %s, and the decision took %s", number, pin.Duration, decisionDelay)

	claimed := c.certificate.Edges[index]
	recorded := model.CertificateEdge{
		Waiter: getWaitID(wait), Label: claimed.Label, Class: claimed.Class, Priority: wait.Priority, Age: wait.Age,
		Shard: pin.Shard, Epoch: edge.Epoch, Node: edge.Node, Key: wait.Key, WaitMode: wait.Mode, WaitedAt: wait.Since,
		GrantRequest: grant.Request, GrantMode: grant.Mode, GrantedAt: grant.Since,
	}
	c.require(claimed == recorded, "edge %d of the certificate differs from its records", number)
}
