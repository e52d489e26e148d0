package lockreplay

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// minListedMembers is the number of members that always fit in a deadlock error.
const minListedMembers = 1000

// maxUnabbreviatedMembers is the length of the longest cycle whose certificate must have full keys.
// It restates the detector's limit, because the verifier shares only formats with the store.
const maxUnabbreviatedMembers = 2000

// victimIndex holds every victim in the logs, for the comparison with the histories.
type victimIndex map[model.TxnID]*Victim

// Victim is what the logs show of one abort.
type Victim struct {
	Decided   source.Instant
	shard     model.ShardID
	CycleHash uint64
	// longCycle has the members if there are more than minListedMembers.
	longCycle []model.TxnID
	// expectedEdges come from the Wait and Grant records. They are dropped at the first
	// Certify record, and are nil if the cycle was not verified.
	expectedEdges []model.CertificateEdge
	// CertificateHash is 0 until the first Certify record.
	CertificateHash uint64
}

// GetCertificateID returns the ID that the abort record implies.
func (v *Victim) GetCertificateID() model.CertificateID {
	return model.CertificateID{Shard: v.shard, DecidedAt: v.Decided.Timestamp}
}

// HasCycle reports whether the victim's cycle consists of listed and omittedCount further members.
func (v *Victim) HasCycle(listed []model.TxnID, omittedCount int) bool {
	if omittedCount == 0 {
		return HashMembers(listed) == v.CycleHash
	}
	return minListedMembers <= len(listed) && len(listed) < len(v.longCycle) && len(v.longCycle)-len(listed) == omittedCount &&
		slices.Equal(listed, v.longCycle[:len(listed)])
}

// HashMembers returns the CycleHash of a cycle.
func HashMembers(members []model.TxnID) uint64 {
	var data []byte
	for _, txn := range members {
		data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(data, txn.Sequence), txn.Coordinator)
	}
	return xxhash.Sum64(data)
}

func (g *waitGraph) addVictim(abort *abortCase, members []model.TxnID) {
	v := &Victim{Decided: abort.decided, shard: abort.record.Shard, CycleHash: HashMembers(members)}
	if len(members) > minListedMembers {
		v.longCycle = members
	}
	for _, step := range abort.steps {
		wait, hold := step.wait, step.hold
		v.expectedEdges = append(v.expectedEdges, model.CertificateEdge{
			Waiter: model.WaitID{Txn: wait.txn, Request: wait.request},
			Shard:  wait.lock.table.Shard, Epoch: wait.lock.table.Epoch, Key: strings.Clone(wait.lock.key),
			WaitMode: wait.mode, WaitedAt: wait.since,
			GrantRequest: hold.request, GrantMode: hold.mode, GrantedAt: hold.since,
		})
	}
	if g.victims[abort.record.Txn] == nil {
		g.victims[abort.record.Txn] = v
	}
}

// checkCertificate checks P2 for one replica's copy of a certificate.
func (g *waitGraph) checkCertificate(record *eventlog.Record) {
	certificate := record.Certificate
	if certificate == nil || len(certificate.Edges) == 0 {
		g.findings.AddAt(record.Timestamp, findings.NewViolation(report.P2, nil, "shard %d applied an empty certificate at timestamp %d",
			record.Shard, record.Timestamp))
		return
	}
	v := g.victims[certificate.Edges[0].Waiter.Txn]
	if v == nil {
		g.orphanCertificates[certificate.ID] = certificate
		return
	}
	hash := xxhash.Sum64(codec.Marshal(certificate))
	if v.CertificateHash == hash {
		return
	}
	if defect := v.compareCertificate(certificate); defect != "" {
		g.findings.AddAt(v.Decided.Timestamp, findings.NewViolation(report.P2, listWaiters(certificate), "certificate %s %s", certificate.ID, defect))
	}
	v.CertificateHash, v.expectedEdges = hash, nil
}

func listWaiters(certificate *model.Certificate) (members []model.TxnID) {
	for index := range certificate.Edges {
		members = append(members, certificate.Edges[index].Waiter.Txn)
	}
	return members
}

// compareCertificate returns how certificate differs from the records of v, or "".
func (v *Victim) compareCertificate(certificate *model.Certificate) string {
	switch {
	case v.CertificateHash != 0:
		return "differs between replicas"
	case certificate.ID != v.GetCertificateID():
		return fmt.Sprintf("does not name its victim's abort, %s", v.GetCertificateID())
	case HashMembers(listWaiters(certificate)) != v.CycleHash:
		return "has other members than the abort record"
	}
	for index, expected := range v.expectedEdges {
		actual := certificate.Edges[index]
		expected.Label, expected.Class = actual.Label, actual.Class
		expected.Priority = actual.Priority
		expected.Age = actual.Age
		expected.Node = actual.Node
		// Edge 0 is the victim's wait, which is never abbreviated.
		if index > 0 && len(certificate.Edges) > maxUnabbreviatedMembers && model.MatchesCertificateText(actual.Key, expected.Key) {
			expected.Key = actual.Key
		}
		if actual != expected {
			return fmt.Sprintf("has edge %d %s, but the records show %s", index, formatEdge(actual), formatEdge(expected))
		}
	}
	return ""
}

func formatEdge(e model.CertificateEdge) string {
	return fmt.Sprintf("(shard %d, epoch %d, key %q, %s wait %d at %d, %s grant %d at %d)",
		e.Shard, e.Epoch, e.Key, e.WaitMode, e.Waiter.Request, e.WaitedAt, e.GrantMode, e.GrantRequest, e.GrantedAt)
}

// checkOrphanCertificate checks a certificate without an Abort record. The two are written
// in parallel, so a crash may lose the record; the waits and grants were durable before.
func (g *waitGraph) checkOrphanCertificate(certificate *model.Certificate) {
	id, members := certificate.ID, listWaiters(certificate)
	if g.survey.IsRecorded(survey.TableID{Shard: id.Shard, Epoch: certificate.Edges[0].Epoch}, id.DecidedAt) {
		g.findings.AddAt(id.DecidedAt, findings.NewViolation(report.P2, members, "certificate %s has no abort record", id))
		return
	}
	if g.survey.MayLackRecords(id.DecidedAt) {
		return
	}
	g.lostVictims[members[0]] = true
	f := findings.NewViolation(report.P2, members,
		"certificate %s, whose abort record was lost in a crash, has an edge without a wait or grant record", id)
	f.Severity = findings.SeveritySuspect
	f.Review = func(f *findings.Finding, e *findings.Evidence) {
		hasRecord := func(txn model.TxnID, recordType eventlog.Type, key string, timestamp model.Timestamp) bool {
			return e.HasRecord(txn, func(r findings.NodeRecord) bool {
				return r.Type == recordType && model.MatchesCertificateText(key, r.Key) && slices.Contains([]model.Timestamp{r.Timestamp, r.Since}, timestamp)
			})
		}
		for index, edge := range certificate.Edges {
			if !hasRecord(members[index], eventlog.Wait, edge.Key, edge.WaitedAt) ||
				!hasRecord(members[(index+1)%len(members)], eventlog.Grant, edge.Key, edge.GrantedAt) {
				f.Severity = findings.SeverityViolation
			}
		}
	}
	g.findings.AddAt(id.DecidedAt, f)
}

// checkDeadlockRelease checks P8 for a Release record with the outcome DEADLOCK.
func (g *waitGraph) checkDeadlockRelease(c *change) {
	switch txn := c.record.Txn; {
	case g.victims[txn] != nil, g.survey.HasLoss(model.Timestamp(txn.Sequence), c.Timestamp):
	case g.survey.HasTornTail(c.Timestamp):
		g.lostVictims[txn] = true
	default:
		g.findings.AddAt(c.Timestamp, findings.NewViolation(report.P8, []model.TxnID{txn},
			"shard %d released the locks of %s as DEADLOCK at timestamp %d, without an abort", c.record.Shard, txn, c.Timestamp))
	}
}
