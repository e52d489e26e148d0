package deadlock

import "github.com/edgechase/edgechase/internal/base/codec"

// RecordExporter is an optional part of Host, for hosts that store each shard's records with the certificate.
type RecordExporter interface {
	// ExportPinRecords encodes the record of the last RecordPin call, and those of its wait and grant.
	// The Detector passes the result to the resolver's host, unread, as CertificateEdge.Records.
	ExportPinRecords() string
}

// MaxUnabbreviatedMembers is the length of the longest cycle for which an EdgeAbbreviator is not used.
const MaxUnabbreviatedMembers = 2000

// EdgeAbbreviator is an optional part of Host, for hosts with long keys or labels. All edges of a cycle must reach
// its resolver before their pins expire, so their total size limits the length of a cycle that can be broken.
type EdgeAbbreviator interface {
	// AbbreviateEdge shortens the Key and the Label of the edge of the last RecordPin call, and sets
	// its Records instead of ExportPinRecords. It is not called for the wait of the victim.
	AbbreviateEdge(edge *CertificateEdge)
}

// completeEdge must directly follow the RecordPin call for edge.
func (p *pinner) completeEdge(edge *CertificateEdge, request *pinRequest) {
	if abbreviator, canAbbreviate := p.env.host.(EdgeAbbreviator); canAbbreviate && request.isAbbreviated && edge.Waiter.Txn != request.victim {
		abbreviator.AbbreviateEdge(edge)
	} else if exporter, isExporter := p.env.host.(RecordExporter); isExporter {
		edge.Records = exporter.ExportPinRecords()
	}
}

func codePinnedEdge(c *codec.Codec, edge *CertificateEdge) {
	edge.Code(c)
	codec.String(c, &edge.Class)
	codec.String(c, &edge.Records)
}
