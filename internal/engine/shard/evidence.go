package shard

import (
	"slices"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// evidenceEncoder reuses its memory, because a dense graph has thousands of pinned edges at once.
type evidenceEncoder struct {
	edge   eventlog.EdgeEvidence
	abort  eventlog.Evidence
	codec  codec.Codec
	buffer []byte
}

// encodeValue returns bytes that are valid until the next call.
func (e *evidenceEncoder) encodeValue(value codec.Value) []byte {
	e.buffer = e.codec.Append(e.buffer[:0], value)
	return e.buffer
}

// maxEvidencePartBytes bounds each Raft entry with evidence.
const maxEvidencePartBytes = 4 << 20

var (
	_ deadlock.RecordExporter  = detectorHost{}
	_ deadlock.EdgeAbbreviator = detectorHost{}
)

func (h detectorHost) ExportPinRecords() string {
	return string(h.table.env.buffers.evidence.encodeValue(h.restatePinnedEdge()))
}

func (h detectorHost) AbbreviateEdge(edge *model.CertificateEdge) {
	records := h.restatePinnedEdge()
	records.Wait.Key, records.Grant.Key = model.AbbreviateText(records.Wait.Key), model.AbbreviateText(records.Grant.Key)
	edge.Key, edge.Label = model.AbbreviateText(edge.Key), model.AbbreviateText(edge.Label)
	edge.Records = string(h.table.env.buffers.evidence.encodeValue(records))
}

// restatePinnedEdge restates whatever wait and grant the lock table has for the pinned transactions.
// It must not use DescribeEdge, which builds the certificate: one defect would then confirm itself.
func (h detectorHost) restatePinnedEdge() *eventlog.EdgeEvidence {
	t, edge := h.table, &h.table.env.buffers.evidence.edge
	*edge = eventlog.EdgeEvidence{Node: t.env.context.Node, Epoch: t.epoch, Pin: t.env.recorder.lastRecord}
	if waiter := t.txns.find(edge.Pin.Txn); waiter != nil && waiter.Wait != nil {
		description, _ := t.detector.GetWait(waiter.ID)
		edge.Wait = makeWaitRecord(waiter.Wait, description.Priority, description.Age)
		edge.Wait.Since = waiter.Wait.Since
	}
	if holder := t.txns.find(edge.Pin.Holder); holdsLocks(holder) {
		if grant := t.locks.FindGrant(holder, []byte(edge.Wait.Key)); grant != nil {
			edge.Grant = makeRequestRecord(eventlog.Grant, grant)
			edge.Grant.Since = grant.Since
		}
	}
	return edge
}

// proposeEvidence must directly follow the abort record, and precede the stored.Certify
// command in the Raft log. No replica then has a certificate without its evidence.
func (k *victimKeeper) proposeEvidence(certificate *model.Certificate) {
	encoder := &k.env.buffers.evidence
	evidence := &encoder.abort
	*evidence = eventlog.Evidence{Node: k.env.context.Node, Abort: k.env.recorder.lastRecord, Edges: evidence.Edges[:0]}
	for index := range certificate.Edges {
		evidence.Edges = append(evidence.Edges, certificate.Edges[index].Records)
	}
	// Each part but the last exceeds maxBatchBytes, and so ends its entry. storeEvidence relies on that.
	for part := range slices.Chunk(encoder.encodeValue(evidence), maxEvidencePartBytes) {
		k.proposer.proposeLazily(stored.KeepEvidence, evidence.Abort.Txn,
			setBody(&k.env.buffers.proposed.evidence, stored.EvidenceBody{DecidedAt: certificate.ID.DecidedAt, Evidence: part}))
	}
}
