package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// MaxCertificateScanCount is the largest CertificateQuery.ScanCount.
	MaxCertificateScanCount = 256

	certificatesPath = "/api/v2/certificates/scan"
	// maxQueriesPerRequest keeps a request under maxRequestBytes.
	maxQueriesPerRequest = 128
	// maxScannedBytes is the size of the examined certificates at which a request's remaining queries are skipped.
	maxScannedBytes = 2 << 20
	// maxCertificatesPerSecond keeps all scans on a node to a fraction of one core.
	maxCertificatesPerSecond = 50_000
)

// CertificateFilter selects the certificates decided in [Start, End) that match every other field that is set.
type CertificateFilter struct {
	Start model.Timestamp `json:"start"`
	End   model.Timestamp `json:"end"`
	Key   []byte          `json:"key,omitempty"`
	// Label, Class and Txn must match the same member, which must be the victim if IsVictimOnly is set.
	Label        string       `json:"label,omitempty"`
	IsLabelExact bool         `json:"label_exact,omitempty"`
	Class        *string      `json:"class,omitempty"`
	Txn          *model.TxnID `json:"txn_id,omitempty"`
	IsVictimOnly bool         `json:"victim_only,omitempty"`
	// TextSearch must match some key or label.
	model.TextSearch
}

// listRequiredBytes returns byte strings that occur in the encoding of every matching certificate.
func (f *CertificateFilter) listRequiredBytes() [][]byte {
	required := [][]byte{[]byte(model.GetTextPrefix(string(f.Key)))}
	if f.IsLabelExact {
		required = append(required, []byte(model.GetTextPrefix(f.Label)))
	}
	if f.IsTextExact {
		required = append(required, f.Text)
	}
	if f.Txn != nil {
		required = append(required, codec.Marshal(f.Txn))
	}
	return required
}

func (f *CertificateFilter) matchesKeyOrLabel(edge model.CertificateEdge) bool {
	return f.MatchesText(edge.Key) || f.MatchesText(edge.Label)
}

func (f *CertificateFilter) matchesEdges(edges []model.CertificateEdge) bool {
	if !slices.ContainsFunc(edges, f.matchesKeyOrLabel) {
		return false
	}
	if len(f.Key) > 0 && !slices.ContainsFunc(edges, func(edge model.CertificateEdge) bool { return model.MatchesCertificateText(edge.Key, string(f.Key)) }) {
		return false
	}
	label := model.TextSearch{Text: []byte(f.Label), IsTextExact: f.IsLabelExact}
	index := slices.IndexFunc(edges, func(edge model.CertificateEdge) bool {
		hasLabel := label.MatchesText(edge.Label) || model.MatchesCertificateText(edge.Label, f.Label)
		return hasLabel && (f.Class == nil || edge.Class == *f.Class) && (f.Txn == nil || edge.Waiter.Txn == *f.Txn)
	})
	return index == 0 || index > 0 && !f.IsVictimOnly
}

// CertificateQuery asks one replica to examine its newest ScanCount certificates in the filter's time range.
type CertificateQuery struct {
	CertificateFilter
	Shard     model.ShardID `json:"shard"`
	ScanCount int           `json:"scan_count"`
	// IsForEvidence selects the evidence of the certificate that was decided at Start instead.
	IsForEvidence bool `json:"evidence,omitempty"`
}

// CertificatePage answers a CertificateQuery.
type CertificatePage struct {
	// Matches are encoded certificates, newest first.
	Matches [][]byte `json:"matches"`
	// NextEnd is the End of the next query, or 0 if no certificate remains.
	NextEnd model.Timestamp `json:"next_end"`
	// Error is set, instead of the other fields, if the replica could not be read.
	Error string `json:"error,omitempty"`
}

// ScanCertificates reads from the replicas on node, which need not be leaders. It returns
// one page for each query in a non-empty prefix of queries.
func (c *Client) ScanCertificates(ctx context.Context, node model.NodeID, queries []CertificateQuery) ([]CertificatePage, error) {
	queries = queries[:min(len(queries), maxQueriesPerRequest)]
	pages, err := postQuery[[]CertificatePage](ctx, c, node, certificatesPath, queries)
	if err == nil && (len(pages) == 0 || len(pages) > len(queries)) {
		err = fmt.Errorf("node %d answered %d certificate queries with %d pages", node, len(queries), len(pages))
	}
	return pages, err
}

// ReadEvidence returns the encoded eventlog.Evidence of a certificate, or nil if the replica on node has none.
func (c *Client) ReadEvidence(ctx context.Context, node model.NodeID, id model.CertificateID) ([]byte, error) {
	pages, err := c.ScanCertificates(ctx, node, []CertificateQuery{{
		CertificateFilter: CertificateFilter{Start: id.DecidedAt, End: id.DecidedAt + 1}, Shard: id.Shard, ScanCount: 1, IsForEvidence: true,
	}})
	switch {
	case err != nil:
		return nil, err
	case pages[0].Error != "":
		return nil, fmt.Errorf("node %d: %q", node, pages[0].Error)
	case len(pages[0].Matches) == 0:
		return nil, nil
	default:
		return pages[0].Matches[0], nil
	}
}

func (s *Server) scanCertificates(ctx context.Context, queries []CertificateQuery) (pages []CertificatePage, _ error) {
	scannedBytes := 0
	for _, query := range queries {
		query.ScanCount = min(max(query.ScanCount, 1), MaxCertificateScanCount)
		var page CertificatePage
		records, err := s.readCertificateRecords(ctx, query)
		if err == nil {
			page, err = query.filterRecords(records)
		}
		if err != nil {
			page = CertificatePage{Error: err.Error()}
		}
		if err := s.certificateRate.WaitN(ctx, len(records)); err != nil {
			return nil, err
		}
		pages = append(pages, page)
		for _, record := range records {
			scannedBytes += len(record.Value)
		}
		if scannedBytes >= maxScannedBytes {
			break
		}
	}
	return pages, nil
}

// filterRecords decodes only the records that can match, and the last one of a full page.
func (q *CertificateQuery) filterRecords(records []storage.Record) (page CertificatePage, _ error) {
	required := q.listRequiredBytes()
	var certificate model.Certificate
	for index, record := range records {
		if q.IsForEvidence {
			page.Matches = append(page.Matches, record.Value)
			continue
		}
		if index+1 < q.ScanCount &&
			slices.ContainsFunc(required, func(part []byte) bool { return !bytes.Contains(record.Value, part) }) {
			continue
		}
		if err := codec.Unmarshal(record.Value, &certificate); err != nil {
			return page, fmt.Errorf("decode record %x of shard %d: %w", record.Key, q.Shard, err)
		}
		if q.matchesEdges(certificate.Edges) {
			page.Matches = append(page.Matches, record.Value)
		}
	}
	if len(records) == q.ScanCount {
		page.NextEnd = certificate.ID.DecidedAt
	}
	return page, nil
}

func (s *Server) readCertificateRecords(ctx context.Context, query CertificateQuery) ([]storage.Record, error) {
	results, isStarted := make(chan []storage.Record, 1), false
	var scanError error // set before the send on results
	err := s.node.VisitEngine(ctx, uint32(query.Shard), func(loopEngine *engine.Engine) {
		done := func(records []storage.Record, err error) {
			scanError = err
			results <- records
		}
		switch {
		case !loopEngine.Replication().CanReadRows(query.Shard):
		case query.IsForEvidence:
			isStarted = loopEngine.Shards().ReadEvidence(model.CertificateID{Shard: query.Shard, DecidedAt: query.Start}, done)
		default:
			isStarted = loopEngine.Shards().ScanCertificates(query.Shard, query.Start, query.End, query.ScanCount, done)
		}
	})
	if err != nil {
		return nil, err
	}
	if !isStarted {
		return nil, fmt.Errorf("shard %d has no readable replica on this node", query.Shard)
	}
	select {
	case records := <-results:
		return records, scanError
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
