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

func TestMainConnectionSharesAStallOfItsControlConnectionUntilItsNextReceipt(t *testing.T) {
	var main, control connectionHealth
	tick := int64(toleranceDecayTicks)
	runTicks := func(count int) {
		for range count {
			tick++
			main.recordRead(&packet{kind: kindFrames, receiptCount: main.confirmedCount.Load()})
			main.advanceTimeouts(tick, &control)
			main.takeDuePacket(false)
			control.advanceTimeouts(tick, nil)
		}
	}
	main.recordWrite(kindFrames)
	control.recordWrite(kindFrames)
	runTicks(rerouteTicks - 1)
	require.False(t, main.sharesStall(tick, &control))
	runTicks(1)
	require.True(t, main.sharesStall(tick, &control))
	require.False(t, main.isStalled.Load(), "a full link keeps its own frames")

	main.recordRead(&packet{kind: kindReceipt, receiptCount: 1})
	runTicks(lossTicks)
	require.False(t, main.sharesStall(tick, &control))
}
