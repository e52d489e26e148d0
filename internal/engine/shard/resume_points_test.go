package shard

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestResumeMustContinueTheStateOfTheLastOne(t *testing.T) {
	const lastChecksum, otherChecksum = 5, 6
	for name, test := range map[string]struct {
		checksum uint32
		points   []wire.ResumePoint
		isForked bool
	}{
		"same state":                   {checksum: lastChecksum},
		"replies of the last owner":    {checksum: otherChecksum, points: []wire.ResumePoint{{Generation: 1}, {Generation: 2, Checksum: lastChecksum}}},
		"replies of an unknown owner":  {checksum: otherChecksum, points: []wire.ResumePoint{{Generation: 3, Checksum: lastChecksum}}},
		"other replies of the first":   {checksum: otherChecksum, isForked: true},
		"replies of an earlier resume": {checksum: otherChecksum, points: []wire.ResumePoint{{Generation: 1, Checksum: lastChecksum}}, isForked: true},
		"replies after another state":  {checksum: otherChecksum, points: []wire.ResumePoint{{Generation: 3, Checksum: 7}}, isForked: true},
	} {
		for _, isArchived := range []bool{false, true} {
			h := newProtocolHarness(t)
			txn := h.lockRow()
			sendClaim := func(generation uint8, checksum uint32, points []wire.ResumePoint) (reply wire.ClaimReply) {
				h.exchangeMessage(&wire.Claim{
					Txn: txn.id, Owner: model.Owner{Generation: generation, Coordinator: resumedOwner.Coordinator}, Epoch: h.replica.table.epoch,
					Token: txn.grant.Token, IsResume: true, Primary: absentPrimary, StateChecksum: checksum, ResumePoints: points,
				}, &reply)
				return reply
			}
			require.Equal(t, wire.ClaimAccepted, sendClaim(2, lastChecksum, nil).Status)
			if isArchived {
				h.archiveRestrictions()
			}
			h.restartReplica()
			assert.Equal(t, test.isForked, sendClaim(4, test.checksum, test.points).Status == wire.ClaimCallMismatch, name)
			if test.isForked {
				assert.Equal(t, wire.ClaimCallMismatch, sendClaim(5, test.checksum, test.points).Status, "%s has become the last state", name)
			}
		}
	}
}
