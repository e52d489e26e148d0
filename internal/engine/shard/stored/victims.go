package stored

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Command kinds of deadlock victims.
const (
	// Fence (FenceBody) and LiftFence add and remove a fence.
	Fence     Kind = 8
	LiftFence Kind = 9
	// Certify (CertifyBody) stores a certificate.
	Certify Kind = 10
	// KeepEvidence (EvidenceBody) stores the records for the next Certify.
	KeepEvidence Kind = 13
)

// FenceBody is the body of Fence.
type FenceBody struct {
	// Request is the WaitID.Request of the victim's wait.
	Request uint32
	Shards  []model.ShardID
	Grants  []Grant
}

// Code implements codec.Value.
func (b *FenceBody) Code(c *codec.Codec) {
	codec.Int(c, &b.Request)
	codec.ReusedSlice(c, &b.Shards, codec.Int)
	skipSlots(c, 1)
	codeGrants(c, &b.Grants)
	skipSlots(c, 1)
}

// CertifyBody is the body of Certify. Certificate is an encoded model.Certificate.
type CertifyBody struct{ Certificate []byte }

// Code implements codec.Value.
func (b *CertifyBody) Code(c *codec.Codec) {
	skipSlots(c, 4)
	codec.Bytes(c, &b.Certificate)
}

// EvidenceBody is the body of KeepEvidence. Evidence is an encoded eventlog.Evidence.
type EvidenceBody struct {
	DecidedAt model.Timestamp
	Evidence  []byte
}

// Code implements codec.Value.
func (b *EvidenceBody) Code(c *codec.Codec) {
	codec.Int(c, &b.DecidedAt)
	skipSlots(c, 3)
	codec.Bytes(c, &b.Evidence)
}
