package deadlock

import "github.com/edgechase/edgechase/internal/base/codec"

// RecordExporter is an optional part of Host, for hosts that store each shard's records with the certificate.
type RecordExporter interface {
	// ExportPinRecords encodes the record of the last RecordPin call, and those of its wait and grant.
	// The Detector passes the result to the resolver's host, unread, as CertificateEdge.Records.
	ExportPinRecords() string
}

func (p *pinner) exportPinRecords() string {
	if exporter, isExporter := p.env.host.(RecordExporter); isExporter {
		return exporter.ExportPinRecords()
	}
	return ""
}

func codePinnedEdge(c *codec.Codec, edge *CertificateEdge) {
	edge.Code(c)
	codec.String(c, &edge.Records)
}
