package stored

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// Command kinds of epochs, moves and leases.
const (
	// Open (OpenBody) precedes all of a leader's other commands, and consumes a handover.
	Open Kind = 1
	// Handover (HandoverBody) offers the lock table to the next leader.
	Handover Kind = 2
	// KeepHandoverPart (EncodedBody) has bytes that precede HandoverBody.Image of the next Handover. An Open discards them.
	KeepHandoverPart Kind = 84
	// SetEpoch (EpochBody) occurs only in saved states.
	SetEpoch Kind = 17
	// AdvanceClock has no body. Its TxnID.Sequence is a Timestamp that those of all later epochs exceed.
	AdvanceClock Kind = 51
	// SetLeaseExtension (LeaseExtensionBody) adds to the wait of every later leader for the leases of its predecessors.
	SetLeaseExtension Kind = 60
	// RaiseLease (LeaseBody) precedes each Open, and has that leader's timers.lease. Later leaders wait for the highest one.
	RaiseLease Kind = 101
	// SetLease (LeaseBody) replaces that highest one, once the longer leases have ended.
	SetLease Kind = 102
)

// OpenBody is the body of Open.
type OpenBody struct{ Term uint64 }

// Code implements codec.Value.
func (b *OpenBody) Code(c *codec.Codec) { codeIntegerBody(c, &b.Term) }

// EpochBody is the body of SetEpoch.
type EpochBody struct{ Epoch uint64 }

// Code implements codec.Value.
func (b *EpochBody) Code(c *codec.Codec) { codeIntegerBody(c, &b.Epoch) }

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

// LeaseBody is the body of RaiseLease and SetLease.
type LeaseBody struct{ Lease time.Duration }

// Code implements codec.Value.
func (b *LeaseBody) Code(c *codec.Codec) { codec.Int(c, &b.Lease) }

// LeaseExtensionBody is the body of SetLeaseExtension.
type LeaseExtensionBody struct {
	Extension time.Duration
}

// Code implements codec.Value.
func (b *LeaseExtensionBody) Code(c *codec.Codec) { codec.Int(c, &b.Extension) }
