package proof

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// ring is a certificate of three members, and its records.
type ring struct {
	certificate model.Certificate
	abort       eventlog.Record
	edges       []eventlog.EdgeEvidence
}

func newRing() *ring {
	const memberCount = 3
	getTxn := func(index int) model.TxnID { return model.TxnID{Sequence: uint64(9 - index%memberCount)} }
	attempt := model.AttemptID{Number: 7}
	r := &ring{
		certificate: model.Certificate{ID: model.CertificateID{DecidedAt: 40}, Attempt: attempt, PinnedFor: time.Millisecond},
		abort:       eventlog.Record{Type: eventlog.Abort, Timestamp: 40, Txn: getTxn(0), Request: 2, Attempt: attempt, Duration: time.Millisecond},
	}
	for index := range memberCount {
		waiter, holder, shard, key := getTxn(index), getTxn(index+1), model.ShardID(index), fmt.Sprint("key", index)
		r.abort.Cycle = append(r.abort.Cycle, model.WaitID{Txn: waiter, Request: 2})
		r.certificate.Edges = append(r.certificate.Edges, model.CertificateEdge{
			Waiter: r.abort.Cycle[index], Priority: 1, Age: 5, Shard: shard, Epoch: 3, Node: 4, Key: key,
			WaitMode: model.Shared, WaitedAt: 20, GrantRequest: 1, GrantMode: model.Exclusive, GrantedAt: 10,
		})
		r.edges = append(r.edges, eventlog.EdgeEvidence{
			Node: 4, Epoch: 3,
			Grant: eventlog.Record{Type: eventlog.Grant, Since: 10, Txn: holder, Request: 1, Key: key, Mode: model.Exclusive},
			Wait:  eventlog.Record{Type: eventlog.Wait, Since: 20, Txn: waiter, Request: 2, Key: key, Mode: model.Shared, Priority: 1, Age: 5},
			Pin: eventlog.Record{
				Type: eventlog.Pin, Shard: shard, Timestamp: 30, Txn: waiter, Request: 2, Holder: holder, Attempt: attempt, Duration: time.Second,
			},
		})
	}
	return r
}

func (r *ring) encodeEvidence() []byte {
	evidence := eventlog.Evidence{Node: 4, Abort: r.abort}
	for index := range r.edges {
		evidence.Edges = append(evidence.Edges, string(codec.Marshal(&r.edges[index])))
	}
	return codec.Marshal(&evidence)
}

// Never regenerate testdata/evidence-1.hex: clusters store these bytes.
func TestFormat1EvidenceSupportsItsCertificate(t *testing.T) {
	text, err := os.ReadFile("testdata/evidence-1.hex")
	require.NoError(t, err)
	encoded, err := hex.DecodeString(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	r := newRing()
	require.Equal(t, encoded, r.encodeEvidence())
	result := CheckCertificate(&r.certificate, encoded)
	require.NoError(t, result.Err())
	require.Len(t, result.Records, 10)
	for size := range encoded {
		require.Error(t, CheckCertificate(&r.certificate, encoded[:size]).Err(), "size is %d", size)
	}
}

func TestUnsupportedCertificateFails(t *testing.T) {
	for _, test := range []struct {
		expectedDefect string
		falsify        func(*ring)
	}{
		{"edge 2 has no wait record", func(r *ring) { r.edges[1].Wait = eventlog.Record{} }},
		{"edge 3 has no grant record", func(r *ring) { r.edges[2].Grant = eventlog.Record{} }},
		{"3 edges and the records 2", func(r *ring) { r.edges = r.edges[:2] }},
		{"0 edges and the records 0", func(r *ring) { r.edges, r.certificate.Edges = nil, nil }},
		{"edge 2 of the certificate differs", func(r *ring) { r.certificate.Edges[1].Key = "other" }},
		{"differs from the abort record", func(r *ring) { r.certificate.ID.DecidedAt++ }},
		{"does not end the wait", func(r *ring) { r.abort.Request++ }},
		{"other members", func(r *ring) { r.abort.Cycle = r.abort.Cycle[:2] }},
		{"more than once", func(r *ring) { r.edges[2] = r.edges[1] }},
		{"lower priority", func(r *ring) { r.edges[1].Wait.Priority, r.certificate.Edges[1].Priority = 0, 0 }},
		{"did not hold key", func(r *ring) { r.edges[2].Grant.Txn.Sequence = 1 }},
		{"did not hold key", func(r *ring) { r.edges[2].Grant.Key = "other" }},
		{"do not conflict", func(r *ring) { r.edges[1].Grant.Mode, r.certificate.Edges[1].GrantMode = model.Shared, model.Shared }},
		{"another wait, holder or attempt", func(r *ring) { r.edges[1].Pin.Attempt.Number-- }},
		{"precede the abort", func(r *ring) { r.edges[1].Pin.Timestamp = 41 }},
		{"pinned for 1µs", func(r *ring) { r.edges[1].Pin.Duration = time.Microsecond }},
		{"the decision took 2s", func(r *ring) { r.abort.Monotonic = 2 * time.Second }},
	} {
		r := newRing()
		test.falsify(r)
		require.ErrorContains(t, CheckCertificate(&r.certificate, r.encodeEvidence()).Err(), test.expectedDefect)
	}
}
