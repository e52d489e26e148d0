package serializability

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubsetSumsEqualAnEnumeration(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		writes := make([]*unorderedWrite, random.IntN(8))
		for index := range writes {
			writes[index] = &unorderedWrite{operand: addOperand{random.Int64N(21) - 10, true}, isAdd: random.IntN(3) > 0}
		}
		target, addVerdict, putVerdict := random.Int64N(41)-20, gapUnexplained, gapUnexplained
		var usedMask int
		for mask := range 1 << len(writes) {
			sum, hasPut := int64(0), false
			for index, w := range writes {
				if mask&(1<<index) != 0 {
					sum, hasPut = sum+w.operand.number, hasPut || !w.isAdd
				}
			}
			if sum == target {
				usedMask, addVerdict = usedMask|mask, gapExplained
			}
			if sum == target && hasPut {
				putVerdict = gapExplained
			}
		}
		summands, verdict := selectSummands(writes, target)
		require.Equal(t, addVerdict, verdict)
		require.Equal(t, putVerdict, judgePutAndAdds(writes, target))
		for index, w := range writes {
			require.Equal(t, usedMask&(1<<index) != 0, slices.Contains(summands, w))
		}
	}
}
