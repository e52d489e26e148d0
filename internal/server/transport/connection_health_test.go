package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissingReceiptStallsAConnectionUnlessItsLinkIsOnlyFull(t *testing.T) {
	for name, test := range map[string]struct {
		hasControl, hasControlReceipts, hasInput bool
		expectedTicks                            int64
	}{
		"cut":                                {hasControl: true, expectedTicks: rerouteTicks},
		"lost packets":                       {hasControl: true, hasControlReceipts: true, expectedTicks: lossTicks + rerouteTicks},
		"receipts behind a queue":            {hasControl: true, hasInput: true, expectedTicks: closeTicks},
		"one-way cut of a shared connection": {hasInput: true, expectedTicks: rerouteTicks},
	} {
		t.Run(name, func(t *testing.T) {
			const startTick = toleranceDecayTicks
			var main connectionHealth
			var control *connectionHealth
			if test.hasControl {
				control = new(connectionHealth)
			}
			main.recordWrite(kindFrames)
			tick := int64(startTick)
			for ; !main.isStalled.Load() && tick < startTick+closeTicks; tick++ {
				if test.hasControlReceipts {
					control.recordWrite(kindFrames)
					control.recordRead(&packet{kind: kindReceipt, receiptCount: control.writtenCount.Load()})
					control.advanceTimeouts(tick, nil)
				}
				if test.hasInput {
					main.recordRead(&packet{kind: kindFrames})
				}
				main.advanceTimeouts(tick, control)
				main.takeDuePacket(false)
			}
			require.Equal(t, test.expectedTicks, tick-startTick)
		})
	}
}
