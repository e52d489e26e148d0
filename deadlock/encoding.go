package deadlock

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
)

type messageBody interface {
	getKind() messageKind
	code(c *codec.Codec)
}

// messageKind is the first byte of an encoded message. A changed layout needs a new version of the host's protocol.
type messageKind uint8

const (
	kindProbe messageKind = iota
	kindWaitLocation
	kindTrace
	kindCandidate
	kindRejection
	kindPinRequest
	kindPinReply
	kindShortcut
	kindUnpin
	kindFenceRequest
	kindFenceReply
	kindReleaseRequest
	kindReleaseNotice
	kindLockLoss
	kindJump
	kindSweepRequest
	kindSweepReport
	kindSweepEnd
	kindRoutedProbe
	kindPlannedGrants
	kindSweepOffer
	kindSweepOfferReply
	kindClaimRenewal
	kindSuspectedCycle
	kindAbbreviatedPinRequest
)

var bodyConstructors = [...]func() messageBody{
	kindProbe:           func() messageBody { return new(probe) },
	kindWaitLocation:    func() messageBody { return new(waitLocation) },
	kindTrace:           func() messageBody { return new(trace) },
	kindCandidate:       func() messageBody { return new(candidate) },
	kindRejection:       func() messageBody { return new(rejection) },
	kindPinRequest:      func() messageBody { return new(pinRequest) },
	kindPinReply:        func() messageBody { return new(pinReply) },
	kindShortcut:        func() messageBody { return new(shortcut) },
	kindUnpin:           func() messageBody { return new(unpin) },
	kindFenceRequest:    func() messageBody { return new(fenceRequest) },
	kindFenceReply:      func() messageBody { return new(fenceReply) },
	kindReleaseRequest:  func() messageBody { return new(releaseRequest) },
	kindReleaseNotice:   func() messageBody { return new(releaseNotice) },
	kindLockLoss:        func() messageBody { return new(lockLoss) },
	kindJump:            func() messageBody { return new(jump) },
	kindSweepRequest:    func() messageBody { return new(sweepRequest) },
	kindSweepReport:     func() messageBody { return new(sweepReport) },
	kindSweepEnd:        func() messageBody { return new(sweepEnd) },
	kindRoutedProbe:     func() messageBody { return new(routedProbe) },
	kindPlannedGrants:   func() messageBody { return new(plannedGrants) },
	kindSweepOffer:      func() messageBody { return new(sweepOffer) },
	kindSweepOfferReply: func() messageBody { return new(sweepOfferReply) },
	kindClaimRenewal:    func() messageBody { return new(claimRenewal) },
	kindSuspectedCycle:  func() messageBody { return new(suspectedCycle) },

	kindAbbreviatedPinRequest: func() messageBody { return &pinRequest{isAbbreviated: true} },
}

func (*probe) getKind() messageKind           { return kindProbe }
func (*waitLocation) getKind() messageKind    { return kindWaitLocation }
func (*trace) getKind() messageKind           { return kindTrace }
func (*candidate) getKind() messageKind       { return kindCandidate }
func (*rejection) getKind() messageKind       { return kindRejection }
func (*pinReply) getKind() messageKind        { return kindPinReply }
func (*shortcut) getKind() messageKind        { return kindShortcut }
func (*unpin) getKind() messageKind           { return kindUnpin }
func (*fenceRequest) getKind() messageKind    { return kindFenceRequest }
func (*fenceReply) getKind() messageKind      { return kindFenceReply }
func (*releaseRequest) getKind() messageKind  { return kindReleaseRequest }
func (*releaseNotice) getKind() messageKind   { return kindReleaseNotice }
func (*lockLoss) getKind() messageKind        { return kindLockLoss }
func (*jump) getKind() messageKind            { return kindJump }
func (*sweepRequest) getKind() messageKind    { return kindSweepRequest }
func (*sweepReport) getKind() messageKind     { return kindSweepReport }
func (*sweepEnd) getKind() messageKind        { return kindSweepEnd }
func (*routedProbe) getKind() messageKind     { return kindRoutedProbe }
func (*plannedGrants) getKind() messageKind   { return kindPlannedGrants }
func (*sweepOffer) getKind() messageKind      { return kindSweepOffer }
func (*sweepOfferReply) getKind() messageKind { return kindSweepOfferReply }
func (*claimRenewal) getKind() messageKind    { return kindClaimRenewal }
func (*suspectedCycle) getKind() messageKind  { return kindSuspectedCycle }

// AppendBinary appends the encoding of the message to buffer.
func (m *Message) AppendBinary(buffer []byte) ([]byte, error) {
	return new(codec.Codec).Append(buffer, m), nil
}

// UnmarshalBinary decodes the output of AppendBinary. It does not retain data.
func (m *Message) UnmarshalBinary(data []byte) error { return codec.Unmarshal(data, m) }

// String describes the message for debugging.
func (m *Message) String() string { return fmt.Sprintf("%T%+v", m.body, m.body) }

// String includes the hint's fields instead of its address, which differs between runs.
func (p *probe) String() string {
	fields := *p
	fields.hint = nil
	return fmt.Sprintf("&%+v %+v", fields, p.hint)
}

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (m *Message) Code(c *codec.Codec) {
	var kind messageKind
	if !c.IsDecoding() {
		kind = m.body.getKind()
	}
	codec.Int(c, &kind)
	if c.IsDecoding() {
		if int(kind) >= len(bodyConstructors) {
			c.Fail()
			return
		}
		m.body = bodyConstructors[kind]()
	}
	m.body.code(c)
	if body, hasFlag := m.body.(flaggedBody); hasFlag {
		codec.Bool(c, &body.getBulkFlag().isBulk)
	}
}

func (id *vertexID) code(c *codec.Codec) {
	codec.Int(c, &id.shard)
	codec.Fixed32(c, &id.number)
}

func (p *probePath) code(c *codec.Codec) {
	codeMembers(c, &p.members)
	codec.Bool(c, &p.hasPrevious)
	if p.hasPrevious {
		p.previous.code(c)
	}
}

func codeMember(c *codec.Codec, m *member) {
	m.code(c)
	m.codeVictimOrder(c)
}

// codeVictimOrder takes two bytes for a first attempt, if the host's TxnID.Sequence is its begin time.
func (m *member) codeVictimOrder(c *codec.Codec) {
	codec.Int(c, &m.priority)
	codeDifference(c, &m.age, Timestamp(m.wait.Txn.Sequence))
}

func codeMembers(c *codec.Codec, members *[]member) {
	var previous TxnID
	codec.Slice(c, members, func(c *codec.Codec, m *member) {
		codeDifference(c, &m.wait.Txn.Sequence, previous.Sequence)
		codeDifference(c, &m.wait.Txn.Coordinator, previous.Coordinator)
		codec.Int(c, &m.wait.Request)
		codec.Int(c, &m.shard)
		m.codeVictimOrder(c)
		previous = m.wait.Txn
	})
}

// codeDifference omits the high bits that value shares with base.
func codeDifference[T ~uint32 | ~uint64](c *codec.Codec, value *T, base T) {
	difference := *value ^ base
	if codec.Int(c, &difference); c.IsDecoding() {
		*value = difference ^ base
	}
}

// codeFlags codes up to seven booleans as one byte.
func codeFlags(c *codec.Codec, flags ...*bool) {
	var bits uint8
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if codec.Int(c, &bits); c.IsDecoding() {
		for index, flag := range flags {
			*flag = bits&(1<<index) != 0
		}
	}
}

func codeEdgeClaim(c *codec.Codec, claim *edgeClaim) {
	claim.waiter.Code(c)
	claim.holder.Code(c)
}

func (p *probe) code(c *codec.Codec) {
	isAtOrigin := p.source == p.origin
	codeFlags(c, &isAtOrigin, &p.isBranched, &p.needsLocation)
	p.origin.code(c)
	if !isAtOrigin {
		p.source.code(c)
	} else if c.IsDecoding() {
		p.source = p.origin
	}
	codec.Fixed64(c, &p.originRank)
	p.target.Code(c)
	p.path.code(c)
	codec.Int(c, &p.hopCount)
	codec.Int(c, &p.route)
	codec.Int(c, &p.role)
	codec.Optional(c, &p.hint)
}

func (l *waitLocation) code(c *codec.Codec) {
	l.wait.Code(c)
	codec.Int(c, &l.shard)
}

func (t *trace) code(c *codec.Codec) {
	codec.Fixed64(c, &t.originRank)
	t.path.code(c)
	hasEncodedParts := len(t.encodedParts) > 0
	if codeFlags(c, &t.isForJump, &hasEncodedParts); hasEncodedParts {
		codec.Slice(c, &t.encodedParts, codec.String)
	}
}

func (n *candidate) code(c *codec.Codec) {
	codeMembers(c, &n.members)
	n.fencedWait.Code(c)
}

func (r *rejection) code(c *codec.Codec) {
	r.wait.Code(c)
}

func (p *pinRequest) getKind() messageKind {
	if p.isAbbreviated {
		return kindAbbreviatedPinRequest
	}
	return kindPinRequest
}

func (p *pinRequest) code(c *codec.Codec) {
	p.attempt.Code(c)
	p.victim.Code(c)
	codec.Int(c, &p.duration)
	codec.Slice(c, &p.edges, codeEdgeClaim)
	codec.Slice(c, &p.members, codec.Struct)
}

func (p *pinReply) code(c *codec.Codec) {
	p.attempt.Code(c)
	codec.Int(c, &p.shard)
	codec.Int(c, &p.duration)
	codec.Slice(c, &p.edges, codePinnedEdge)
}

func (s *shortcut) code(c *codec.Codec) {
	s.attempt.Code(c)
	codeEdgeClaim(c, &s.edge)
}

func (u *unpin) code(c *codec.Codec) {
	u.attempt.Code(c)
	codec.Bool(c, &u.isBroken)
}

func (r *fenceRequest) code(c *codec.Codec) {
	r.victim.code(c)
	codec.Slice(c, &r.shards, codec.Int)
}

func (r *releaseRequest) code(c *codec.Codec) {
	r.Victim.Code(c)
	r.Survivor.Code(c)
	codec.Fixed64(c, &r.ClosedAt)
}

func (n *releaseNotice) code(c *codec.Codec) {
	n.txn.Code(c)
	codec.Int(c, &n.shard)
	codec.Int(c, &n.purpose)
	codec.Bool(c, &n.isFenced)
}

func (l *lockLoss) code(c *codec.Codec) {
	l.txn.Code(c)
}

func (j *jump) code(c *codec.Codec) {
	j.wait.Code(c)
	codeMembers(c, &j.members)
}
