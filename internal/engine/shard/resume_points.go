package shard

import (
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// resumePointGenerationShift is the position of the generation in restriction.resumePoint, above the checksum. A later resume has a higher value.
const resumePointGenerationShift = 32

// hasForkedState reports whether the state of claim is not that of the last resume, followed by replies of that owner or of later ones.
// That owner keeps, reclaims and commits only the locks of its own state, so its token and its votes prove nothing about another (P5).
func (s *restrictionSet) hasForkedState(claim *wire.Claim) bool {
	last := s.byTxn.Get(claim.Txn).resumePoint
	if !claim.IsResume || last == 0 {
		return false
	}
	for _, point := range claim.ResumePoints {
		if uint64(point.Generation) >= last>>resumePointGenerationShift {
			return point.Checksum != uint32(last)
		}
	}
	return claim.StateChecksum != uint32(last)
}

// recordResumePoint must precede the command that makes the claimant the owner.
func (r *restrictor) recordResumePoint(claim *wire.Claim) {
	if claim.IsResume && claim.Owner.Generation > r.set.byTxn.Get(claim.Txn).owner.Generation {
		point := uint64(claim.Owner.Generation)<<resumePointGenerationShift | uint64(claim.StateChecksum)
		r.set.add(claim.Txn, restriction{resumePoint: point})
		r.proposer.proposeLazily(stored.KeepResumePoint, claim.Txn, &stored.ResumePointBody{Point: point})
	}
}
