package stored

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// The bodies in this file share one layout of five slots: an integer, a list of shards, a list of writes,
// a list of grants and a byte string. A slot that a body does not use is a zero byte. New kinds need not follow it.

// OpenBody is the body of Open.
type OpenBody struct{ Term uint64 }

// Code implements codec.Value.
func (b *OpenBody) Code(c *codec.Codec) { codeIntegerBody(c, &b.Term) }

// EpochBody is the body of SetEpoch.
type EpochBody struct{ Epoch uint64 }

// Code implements codec.Value.
func (b *EpochBody) Code(c *codec.Codec) { codeIntegerBody(c, &b.Epoch) }

// FloorBody is the body of SetClaimFloor and SettleIntents. Sequence is a TxnID.Sequence.
type FloorBody struct{ Sequence uint64 }

// Code implements codec.Value.
func (b *FloorBody) Code(c *codec.Codec) { codeIntegerBody(c, &b.Sequence) }

// LastCommitBody is the body of SetLastCommit.
type LastCommitBody struct{ CommitNumber uint64 }

// Code implements codec.Value.
func (b *LastCommitBody) Code(c *codec.Codec) { codeIntegerBody(c, &b.CommitNumber) }

// HandoverBody is the body of Handover. Image is an encoded TableImage.
type HandoverBody struct {
	ImageVersion uint64
	Image        []byte
}

// Code implements codec.Value.
func (b *HandoverBody) Code(c *codec.Codec) {
	codec.Int(c, &b.ImageVersion)
	skipSlots(c, 3)
	codec.Bytes(c, &b.Image)
}

// CommitBody is the body of Commit and KeepDecision.
type CommitBody struct {
	// CallDigest identifies the client's call. It is 0 if the client cannot resume, and in data of earlier releases.
	CallDigest uint64
	// Participants are the shards that have prepared.
	Participants []model.ShardID
	Writes       []Write
}

// Code implements codec.Value.
func (b *CommitBody) Code(c *codec.Codec) {
	codec.Int(c, &b.CallDigest)
	codec.ReusedSlice(c, &b.Participants, codec.Int)
	codec.ReusedSlice(c, &b.Writes, codec.Struct)
	skipSlots(c, 2)
}

// PrepareBody is the body of Prepare.
type PrepareBody struct {
	Token   uint64
	Primary model.ShardID
	Writes  []Write
	Grants  []Grant
	Owner   model.Owner
}

// Code implements codec.Value.
func (b *PrepareBody) Code(c *codec.Codec) {
	codec.Int(c, &b.Token)
	codeConstant(c, 1) // the length of the list of shards
	codec.Int(c, &b.Primary)
	codec.ReusedSlice(c, &b.Writes, codec.Struct)
	codeGrants(c, &b.Grants)
	codeOwner(c, &b.Owner)
}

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

// OwnerBody is the body of Revoke and SetOwner.
type OwnerBody struct {
	// RestoredEpoch is the epoch that restored the transaction's locks, or 0.
	RestoredEpoch uint64
	Owner         model.Owner
}

// Code implements codec.Value.
func (b *OwnerBody) Code(c *codec.Codec) {
	codec.Int(c, &b.RestoredEpoch)
	skipSlots(c, 3)
	codeOwner(c, &b.Owner)
}

// LeaseExtensionBody is the body of SetLeaseExtension.
type LeaseExtensionBody struct {
	Extension time.Duration
}

// Code implements codec.Value.
func (b *LeaseExtensionBody) Code(c *codec.Codec) { codec.Int(c, &b.Extension) }

// WitnessesBody is the body of SetWitnesses.
type WitnessesBody struct {
	// UnsettledFloor, in a saved state, is the highest TxnID.Sequence whose intent the replica may have missed.
	UnsettledFloor uint64
	Witnesses      Witnesses
}

// Code implements codec.Value.
func (b *WitnessesBody) Code(c *codec.Codec) {
	codec.Int(c, &b.UnsettledFloor)
	skipSlots(c, 3)
	codeNestedValue(c, &b.Witnesses)
}

// RetentionBody is the body of SetRetention, with a *Retention, and of SetRetentionV1, with a *RetentionV1.
type RetentionBody struct{ Retention codec.Value }

// Code implements codec.Value.
func (b *RetentionBody) Code(c *codec.Codec) {
	skipSlots(c, 4)
	codeNestedValue(c, b.Retention)
}

func codeIntegerBody(c *codec.Codec, value *uint64) {
	codec.Int(c, value)
	skipSlots(c, 4)
}

func skipSlots(c *codec.Codec, slotCount int) {
	for range slotCount {
		codeConstant(c, 0)
	}
}

func codeConstant(c *codec.Codec, expected uint8) {
	actual := expected
	if codec.Int(c, &actual); actual != expected {
		c.Fail()
	}
}

// codeNestedValue codes value as a length-prefixed byte string.
func codeNestedValue(c *codec.Codec, value codec.Value) {
	var encoded []byte
	if !c.IsDecoding() {
		encoded = codec.Marshal(value)
	}
	if codec.Bytes(c, &encoded); c.IsDecoding() && codec.Unmarshal(encoded, value) != nil {
		c.Fail()
	}
}

// codeOwner codes owner as a byte string, which is empty for the coordinator that began the transaction.
func codeOwner(c *codec.Codec, owner *model.Owner) {
	var encoded []byte
	if c.IsDecoding() {
		*owner = model.Owner{}
	} else if owner.Generation != 0 {
		encoded = codec.Marshal(owner)
	}
	if codec.Bytes(c, &encoded); c.IsDecoding() && len(encoded) > 0 && codec.Unmarshal(encoded, owner) != nil {
		c.Fail()
	}
}

// minPresizedGrants or more grants are encoded into one allocation. They can have 10 MiB
// of keys, and growing the buffer key by key would allocate and copy five times that.
const minPresizedGrants = 64

func codeGrants(c *codec.Codec, grants *[]Grant) {
	if len(*grants) >= minPresizedGrants && !c.IsDecoding() {
		const maxOverheadBytes = 20
		byteCount := 0
		for index := range *grants {
			byteCount += len((*grants)[index].Key) + maxOverheadBytes
		}
		c.Grow(byteCount)
	}
	codec.ReusedSlice(c, grants, codec.Struct)
}
